#include "trigger/sequencer/admission/claim_lag.h"

namespace pluck {
namespace {

/// Two answers that are further apart had a silence between them, of the node or of the leader.
constexpr Duration longest_pause = 1s;
/// A claim may wait a round for its node's turn.
constexpr Duration slack = 200ms;
/// Kept::through stays behind a late claim that has arrived, for its grace and until the next turn.
constexpr Duration longest_grace = 500ms;

}  // namespace

ClaimLag::ClaimLag(const Config& config, std::span<const ReadoutState> readouts)
    : config_(config),
      readouts_(readouts),
      nodes_(readouts.size()),
      reach_(config.detector.modules, unlimited) {
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    parts_.push_back(parts_of<ModulePart>(runs));
  }
}

void ClaimLag::note_answer(Node& node, const ReadoutState& readout) const {
  const Kept& kept = readout.last;
  const Instant now = readout.answered_at;
  if (node.answers == 0 || now - node.answered_at > longest_pause || kept.lacks_base ||
      readout.work.failing_since) {
    node.steady_since = now;
  }
  node.answers = readout.answers;
  node.answered_at = now;
  const auto next =
      std::ranges::upper_bound(marks_, kept.in_force.value_or(kept.through), {}, &Mark::numbered);
  const Instant since = std::max(next == marks_.end() ? now : next->at, node.steady_since);
  const Duration shown = now - since - (kept.in_force ? 0ns : longest_grace);
  node.lag = std::min(shown, std::exchange(node.shown, shown));
}

/// A lag that grows is longer by the time that the next claim arrives.
Duration ClaimLag::reach_of(uint32_t readout) const {
  const Duration reach = config_.ring_length() - nodes_[readout].lag * 3 / 2 - slack;
  return reach >= config_.buffer || readouts_[readout].silent_since ? unlimited : reach;
}

void ClaimLag::review(Instant now, const RangeSet<LinkId>& excluded) {
  if (marks_.empty() || marks_.back().numbered != numbered_) {
    marks_.push_back({numbered_, now});
  }
  // Any lag beyond the rings' length refuses all.
  while (marks_.size() > 1 && marks_[1].at < now - config_.ring_length()) {
    marks_.pop_front();
  }
  bool any_lags = false;
  for (uint32_t readout = 0; readout < nodes_.size(); ++readout) {
    if (nodes_[readout].answers != readouts_[readout].answers) {
      note_answer(nodes_[readout], readouts_[readout]);
    }
    any_lags = any_lags || reach_of(readout) != unlimited;
  }
  if (!any_lags && least_reach_ == unlimited) {
    return;
  }
  least_reach_ = unlimited;
  for (size_t module = 0; module < parts_.size(); ++module) {
    Duration& reach = reach_[module] = unlimited;
    for (const ModulePart& part : parts_[module]) {
      if (reach_of(part.readout) < reach && !(part.links - excluded).empty()) {
        reach = reach_of(part.readout);
      }
    }
    least_reach_ = std::min(least_reach_, reach);
  }
}

}  // namespace pluck
