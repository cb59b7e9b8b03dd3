#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "core/config.h"
#include "trigger/readouts/module_watch.h"

namespace pluck {

/// How long a claim takes from its trigger's number to each readout node, and so how old a window may be if
/// its claim is to arrive before the rings overwrite it (A1).
///
/// Each answer of a node says up to which trigger it has the claims. The age of the next trigger is then a
/// measure of all that lies between: the shard's queue, the network, and the node's own work. A lag counts
/// once two answers in a row have shown it, and nothing from before a silence does. So a stall that is over
/// refuses nobody. A node that is silent, fails or is excluded has no lag, since one dead host would then
/// make its modules `busy` for good.
///
/// The rings are longer than the buffer, so the usual lag costs no window anything.
class ClaimLag {
 public:
  /// `readouts` must outlive it.
  ClaimLag(const Config& config, std::span<const ReadoutState> readouts);

  /// In ascending order.
  void note_numbered(TriggerId id) { numbered_ = id; }
  /// Call it every few milliseconds.
  void review(Instant now, const RangeSet<LinkId>& excluded);

  /// Whether a window that began so long ago can be claimed in time on any module. If so, a younger one can.
  bool is_in_reach(Duration age) const { return age <= least_reach_; }
  Duration least_reach() const { return least_reach_; }
  bool is_in_reach(Duration age, ModuleId module) const { return age <= reach_[module.value]; }
  bool shortens_buffer(ModuleId module) const { return reach_[module.value] != unlimited; }

 private:
  static constexpr Duration unlimited = Duration::max();

  /// The triggers up to this one had their numbers by then.
  struct Mark {
    TriggerId numbered;
    Instant at;
  };
  struct Node {
    uint64_t answers = 0;  ///< This and the next are as in ReadoutState, at the last review.
    Instant answered_at;
    Instant steady_since;
    Duration shown{};  ///< By its last answer.
    Duration lag{};
  };

  void note_answer(Node& node, const ReadoutState& readout) const;
  Duration reach_of(uint32_t readout) const;

  const Config& config_;
  std::span<const ReadoutState> readouts_;
  std::vector<std::vector<ModulePart>> parts_;  ///< By module.
  std::vector<Node> nodes_;
  TriggerId numbered_;
  std::deque<Mark> marks_;
  std::vector<Duration> reach_;  ///< By module.
  Duration least_reach_ = unlimited;
};

}  // namespace pluck
