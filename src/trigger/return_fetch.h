#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>

#include "trigger/peers/readout_watch.h"

namespace pluck {

/// Keeps a record from listing as unreachable a readout node that is back (R4).
///
/// A builder gives samples up on the leader's word, which is as old as its job. The record may be made much
/// later, and by then the node may have acknowledged the claim, so that the client has heard `accepted`. Such
/// a record is put aside, and the links of that node alone are planned again.
class ReturnFetch {
 public:
  struct Hooks {
    std::function<void(TriggerId, SharedLinks only)> plan;
    std::function<void(TriggerId, RecordPacks, std::vector<Gap>)> record;
  };

  ReturnFetch(const Config& config, const ReadoutWatch& readouts, Hooks hooks);

  /// Whether some of the gaps blame a node that is no longer given up.
  bool is_outdated(const std::vector<Gap>& missing) const { return !nodes_back(missing).empty(); }
  /// Passes the planner's final record on, unless it has some links planned again.
  void on_record(TriggerId id, RecordPacks packs, std::vector<Gap> missing);

 private:
  struct PutAside {
    SharedLinks planned_again;
    std::vector<ListedPacks> lists;
    std::vector<Gap> missing;
  };

  std::set<uint32_t> nodes_back(const std::vector<Gap>& missing) const;
  SharedLinks links_of(const std::set<uint32_t>& nodes);
  void pass_on_or_put_aside(TriggerId id, RecordPacks packs, std::vector<Gap> missing);

  const Config& config_;
  const ReadoutWatch& readouts_;
  Hooks hooks_;
  absl::flat_hash_map<TriggerId, PutAside> put_aside_;
  /// Triggers share jobs if they want the same object's links.
  std::map<std::set<uint32_t>, SharedLinks> links_by_nodes_;
};

}  // namespace pluck
