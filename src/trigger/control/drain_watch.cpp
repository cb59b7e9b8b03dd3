#include "trigger/control/drain_watch.h"

#include <algorithm>

#include "client/single_copies.h"

namespace pluck {
namespace {

/// A node that takes longer counts as silent, which can only put a verdict off.
constexpr Duration round_length = 500ms;

}  // namespace

DrainWatch::DrainWatch(const TriggerContext& context, LogWriter& log)
    : world_(context.world), config_(context.config), log_(log) {}

void DrainWatch::on_report(const Node& storage, Report report) {
  if (!round_.reports.empty()) {
    round_.reports[storage.id.value] = std::move(report);
  }
}

Instant DrainWatch::step() {
  const LogState& state = log_.state();
  PLUCK_CHECK(state.drained.size() <= state.retired.size());
  // Another page would undo a clean end.
  if (state.retired.empty() || state.ending != LogEnding::none) {
    round_.reports.clear();
    return never;
  }
  if (world_.now() < round_ends_) {
    return round_ends_;
  }
  std::vector<NodeId> retired;
  retired.reserve(state.retired.size());
  for (const StorageId node : state.retired) {
    retired.push_back(config_.nodes_of(Role::storage)[node.value].id);
  }
  if (!round_.reports.empty() && round_.retired == retired) {
    judge_round();
  }
  begin_round(std::move(retired));
  return round_ends_;
}

void DrainWatch::judge_round() {
  for (const StorageId node : newly_drained(config_, round_, log_.state())) {
    log_.change_state().drained.push_back(node);
  }
  // One that was given up may come back with copies that no other node has.
  for (const StorageId node : std::vector(log_.state().drained)) {
    const Node& storage = config_.nodes_of(Role::storage)[node.value];
    if (!is_absent(round_, storage) &&
        find_metric(*round_.reports[storage.id.value], "single_copy_blobs") > 0) {
      std::erase(log_.change_state().drained, node);
    }
  }
}

void DrainWatch::begin_round(std::vector<NodeId> retired) {
  const bool asks_all = !round_.reports.empty() && is_any_draining(config_, round_, log_.state());
  round_.reports.assign(config_.nodes.size(), std::nullopt);
  round_.retired = std::move(retired);
  round_ends_ = world_.now() + round_length;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    if (asks_all || round_.is_retired(node.id)) {
      world_.send(peer_of(node), AskReport{});
    }
  }
}

}  // namespace pluck
