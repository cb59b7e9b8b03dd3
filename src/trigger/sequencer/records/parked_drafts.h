#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "trigger/readouts/readout_promises.h"
#include "trigger/sequencer/records/draft.h"

namespace pluck {

/// The drafts that lack only what unreachable nodes have promised to keep (R4). They may wait for hours, so
/// they cost nothing until one of those nodes returns, is excluded or is written off.
class ParkedDrafts {
 public:
  struct Nodes {
    std::set<uint32_t> blamed;   ///< By its gaps.
    std::set<uint32_t> awaited;  ///< Those of them that it waits for.

    friend auto operator<=>(const Nodes&, const Nodes&) = default;
  };

  ParkedDrafts(const LogWriter& log, const ReadoutWatch& readouts, const ReadoutPromises& promises)
      : log_(log), readouts_(readouts), promises_(promises) {}

  void add(Draft&& draft, Nodes nodes);
  const Draft* find(TriggerId id) const;
  size_t size() const { return drafts_.size(); }
  std::set<uint32_t> awaited() const;

  /// Whether some are due for another look. Call it in every step.
  bool review();
  /// The caller adds it again if it goes on waiting.
  std::optional<Draft> take_due();

 private:
  using Counts = std::map<Nodes, size_t>;
  struct Parked {
    Draft draft;
    Counts::iterator nodes;
  };

  const LogWriter& log_;
  const ReadoutWatch& readouts_;
  const ReadoutPromises& promises_;
  absl::btree_map<TriggerId, Parked> drafts_;
  Counts counts_;
  std::optional<TriggerId> due_from_;
  // As when the last look at all of them began.
  RangeSet<LinkId> excluded_;
  uint64_t write_offs_ = 0;
};

}  // namespace pluck
