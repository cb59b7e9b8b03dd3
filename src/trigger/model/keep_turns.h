#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>

#include "core/units.h"

namespace pluck {

/// Whose turn it is for a Keep. Each readout node has one turn in a round, and the turns are evenly spread.
///
/// A short round makes `accepted` prompt and live time exact. But each turn costs the leader two messages and
/// a list of claims, so the round is longer with very many nodes, and with many under heavy load.
class KeepTurns {
 public:
  static constexpr Duration least_turn = 150us;

  explicit KeepTurns(int64_t nodes)
      : nodes_(nodes),
        round_(std::max(shortest_round, least_turn * nodes)),
        loaded_round_(std::max(round_, std::min(longest_loaded_round, loaded_turn * nodes))) {}

  /// `windows` are those of the unsaved triggers, once for each of their modules.
  Duration round(int64_t windows) const { return windows < many_windows ? round_ : loaded_round_; }

  /// Returns whether a round has ended.
  bool advance(Duration elapsed, int64_t windows, absl::FunctionRef<void(uint32_t node)> on_turn) {
    const Duration length = round(windows);
    const Duration end = progress_ + std::min(elapsed, length) * round_.count() / length.count();
    for (int64_t turn = progress_ * nodes_ / round_; turn < end * nodes_ / round_; ++turn) {
      on_turn(turn % nodes_);
    }
    progress_ = end % round_;
    return end >= round_;
  }

 private:
  static constexpr Duration shortest_round = 100ms;
  static constexpr Duration loaded_turn = 1500us;
  /// A readout node gives a late claim 250 ms to end before it copies the samples.
  static constexpr Duration longest_loaded_round = 200ms;
  /// About 40 kHz of triggers on a few modules each.
  static constexpr int64_t many_windows = 8192;

  int64_t nodes_;
  Duration round_;
  Duration loaded_round_;
  Duration progress_{};  ///< Within `round_`, and slower than time under load.
};

}  // namespace pluck
