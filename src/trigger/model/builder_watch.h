#pragma once

#include <optional>
#include <vector>

#include "core/silence.h"
#include "format/builder_messages.h"
#include "net/world.h"

namespace pluck {

/// After a cut, some connections come back this much later than others.
inline constexpr Duration time_to_reconnect = 3s;

/// Knows which builders answer, which of those can take a job, and which readout nodes they reach. Many
/// builders are asked in turn, so that the packets of a trigger node do not grow with their number.
///
/// A builder connects only to the readout nodes that it uses. So when one misses a node, the others are asked
/// to try it. When very many are missed, as at a start, each builder tries only a share of them, and is taken
/// not to reach the rest. Every node is still tried by its neighbours and by about 16 others.
class BuilderWatch {
 public:
  BuilderWatch(World& world, const Config& config);

  std::span<const Node> nodes() const { return nodes_; }
  bool any_answers() const;
  bool is_usable(uint32_t builder) const {
    return builders_[builder].answers && builders_[builder].can_store;
  }

  bool has_answered_for(uint32_t builder, Duration length) const;
  /// Those that do not answer.
  RangeSet<uint32_t> silent() const;
  /// Whether there is one of these readout nodes that it has not failed to reach.
  bool reaches_any(uint32_t builder, Range<uint32_t> readouts) const;

  /// Whether its jobs would fare better elsewhere. When storage holds up all builders, they would not.
  bool has_better_than(uint32_t builder) const;

  /// The first builder from this one on, going round, that answers and has not failed to reach the node.
  std::optional<uint32_t> next_that_reaches(uint32_t readout, uint32_t first) const;
  /// For how long it is sure that no builder that answers has reached the readout node.
  Duration unreached_for(uint32_t readout) const;
  /// The readout nodes that the job needs, ascending. None while every builder reaches all.
  std::vector<uint32_t> sources_in_doubt(const Job& job) const;
  size_t count_unreached(uint32_t builder, std::span<const uint32_t> readouts) const;

  /// Asks it in the next round, and not only in its turn.
  void ask_soon(uint32_t builder) { builders_[builder].is_due = true; }

  /// While all is well it loses its turns, since it is needed only if others fail.
  void keep_in_reserve(uint32_t builder) { reserve_.add({builder, builder + 1}); }

  /// Has the builders try these readout nodes too, in the next round.
  void ask_about(std::span<const Unreached> readouts);

  void on_state(uint32_t builder, BuilderState state);
  void on_open(uint32_t builder);
  void on_close(uint32_t builder) { builders_[builder] = {}; }
  Instant step();

 private:
  struct Builder {
    bool answers = false;
    bool can_store = false;
    bool is_due = false;
    Silence silence;
    Instant answers_since;
    RangeSet<uint32_t> spared;  ///< The nodes in doubt that its latest question left out, but for neighbours.
    RangeSet<uint32_t> missed;  ///< Those that it has tried in vain.
    std::vector<Unreached> unreached;  ///< Those, and the ones that it was spared.
  };

  RangeSet<uint32_t> share_of_doubts(uint32_t builder) const;

  World& world_;
  std::span<const Node> nodes_;
  std::vector<RangeSet<uint32_t>> readouts_by_module_;
  std::vector<Builder> builders_;
  std::vector<RangeSet<uint32_t>> neighbours_;  ///< By builder: the readout nodes that it always dials.
  RangeSet<uint32_t> in_doubt_;
  RangeSet<uint32_t> asked_about_;
  RangeSet<uint32_t> reserve_;
  Instant next_round_;
  size_t next_turn_ = 0;
};

}  // namespace pluck
