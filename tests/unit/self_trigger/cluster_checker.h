// Checks what real finders, self-triggers and leaders make of simulated tracks (H4, H5).
//
// It takes the slices off the network and the terms from the ledger, and works out the clusters by the plain
// rule. Each of the log's decisions must be one of those, and each of those that has no decision must lie in
// dead time.
#pragma once

#include "records/livetime.h"
#include "self_trigger/clusterer.h"
#include "sim/trial.h"

namespace pluck::sim {

/// Six modules with tracks, three finders and two self-triggers. The buffer is 4 s.
Config self_triggered_config(LinkLayout layout = LinkLayout::by_module);

class ClusterChecker {
 public:
  /// Before the trial begins.
  explicit ClusterChecker(Trial& trial);

  /// Ends all faults, stops the run, and notes what it finds in the trial's findings.
  void settle();

  /// Of the self-trigger's type.
  TypeLivetime livetime(RunNumber run) const;
  /// The time that counts as unsearched, without the last 0.6 s of the run.
  Duration unsearched(uint32_t module, RunNumber run = RunNumber{1}) const;
  std::vector<Decision> decisions(std::string_view type) const;
  /// Of the clusters that had to get a record.
  size_t required() const { return required_; }

 private:
  struct Slice {
    uint32_t finder = 0;
    uint64_t series = 0;
    HitSlice content;
  };

  void on_transmit(NodeId from, const Message& message);
  Livetime whole_livetime(RunNumber run) const;
  void gather_terms();
  const SearchTerms* terms_at(DetectorTime time) const;
  std::vector<Pulse> pulses();
  bool is_live(TimeRange during, Range<ModuleId> modules) const;

  Trial& trial_;
  std::map<std::tuple<uint32_t, DetectorTime, SliceName>, Slice> slices_;
  std::map<DetectorTime, SearchTerms> terms_;
  std::map<ModuleId, TimeSet> live_;
  size_t required_ = 0;
};

}  // namespace pluck::sim
