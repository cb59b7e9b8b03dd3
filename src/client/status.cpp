#include "client/status.h"

#include <algorithm>
#include <set>

#include "client/single_copies.h"
#include "format/etcd_messages.h"
#include "log/retirement.h"
#include "log/spares.h"

namespace pluck {
namespace {

/// A round ends when nobody has answered for this long, so a large cluster on few cores gets more time.
constexpr Duration quiet_limit = 750ms;
constexpr Duration round_limit = 10s;
/// By then a leader has missed a readout node that is silent.
constexpr Duration leader_notices = 1500ms;

/// Committed counts only grow, so the highest are the latest.
auto knowledge(const TriggerStatus& status) {
  const LogState& state = status.state.value_or(LogState{});
  return std::tuple(status.state.has_value(), state.run, state.counts.accepted, state.counts.saved,
                    state.counts.refused);
}

}  // namespace

const LogState* log_state(const ClusterStatus& status) {
  return status.trigger && status.trigger->state ? &*status.trigger->state : nullptr;
}

/// A standby is ready only while it follows a leader and could take over at once.
bool has_leader(const Config& config, const ClusterStatus& status) {
  return status.leader || std::ranges::any_of(config.nodes_of(Role::trigger), [&](const Node& node) {
           const std::optional<Report>& report = status.reports.at(node.id.value);
           return report && report->ready;
         });
}

std::optional<double> find_metric(const Report& report, std::string_view name) {
  const auto found = std::ranges::find(report.metrics, name, &Metric::name);
  return found != report.metrics.end() ? std::optional(found->value) : std::nullopt;
}

bool is_absent(const ClusterStatus& status, const Node& node) {
  const std::optional<Report>& report = status.reports.at(node.id.value);
  return !report || find_metric(*report, "disk_out");
}

StatusPoll::StatusPoll(World& world, const Config& config) : world_(world), config_(config) {}

void StatusPoll::start(StatusDetail detail, NodeFilter filter) {
  filter_ = std::move(filter);
  detail_ = detail;
  stages_.reset();
  network_.assign(config_.nodes.size(), std::nullopt);
  reports_.assign(config_.nodes.size(), std::nullopt);
  triggers_.assign(config_.nodes_of(Role::trigger).size(), std::nullopt);
  links_.assign(config_.nodes_of(Role::readout).size(), {});
  retired_etcd_.reset();
  asked_again_.reset();
  started_at_ = heard_at_ = world_.now();
  during_.begin = during_.end = world_.clock();
  finished_ = false;
  awaited_ = 0;
  for (const Node& node : config_.nodes) {
    if (is_asked(node)) {
      ++awaited_;
      world_.dial(node.id);
      on_open(peer_of(node));
    }
  }
}

void StatusPoll::on_open(Peer peer) {
  if (finished_ || !world_.is_open(peer) || !is_asked(config_.node(dialled_node(peer)))) {
    return;
  }
  // The answers come in order, and that to AskReport ends the wait for a node.
  if (detail_ >= StatusDetail::counts) {
    world_.send(peer, AskNetworkCounts{.wants_threads = detail_ == StatusDetail::threads});
  }
  if (index_of(peer, config_.nodes_of(Role::trigger))) {
    if (detail_ >= StatusDetail::counts) {
      world_.send(peer, AskStages{});
    }
    world_.send(peer, AskStatus{});
  } else if (index_of(peer, config_.nodes_of(Role::etcd))) {
    world_.send(peer, AskEtcdState{});
  } else if (index_of(peer, config_.nodes_of(Role::readout)) && !config_.links.are_simulated()) {
    world_.send(peer, AskLinks{});
  }
  world_.send(peer, AskReport{});
}

bool StatusPoll::on_message(Peer peer, const Message& message) {
  if (peer.value >= reports_.size()) {
    return false;
  }
  const Node& node = config_.nodes[peer.value];
  const bool had_answered = has_answered(node);
  const bool understood =
      dispatch<Report>(message, [&](Report report) { reports_[node.id.value] = std::move(report); }) ||
      dispatch<NetworkCounts>(message,
                              [&](NetworkCounts counts) { network_[node.id.value] = std::move(counts); }) ||
      dispatch<StageTimes>(message,
                           [&](StageTimes times) {
                             if (times.epoch > (stages_ ? stages_->epoch : Epoch{})) {
                               stages_ = std::move(times);
                             }
                           }) ||
      dispatch<EtcdState>(
          message, [&](const EtcdState& state) { retired_etcd_ = std::max(retired_etcd_, state.retired); }) ||
      (node.role == Role::readout &&
       dispatch<LinkReports>(message,
                             [&](LinkReports reports) { links_[node.index] = std::move(reports.links); })) ||
      (node.role == Role::trigger && dispatch<TriggerStatus>(message, [&](TriggerStatus status) {
         triggers_[node.index] = std::move(status);
       }));
  during_.end = world_.clock();  // The wait for silent nodes would hide a clock that is ahead.
  if (!had_answered && has_answered(node) && asked_again_.value_or(node.id) == node.id) {
    --awaited_;
    heard_at_ = world_.now();
  }
  return understood;
}

bool StatusPoll::has_answered(const Node& node) const {
  return reports_[node.id.value] && (node.role != Role::trigger || triggers_[node.index]);
}

/// The readout nodes that do not answer, though the leader calls all their modules reachable.
std::vector<NodeId> StatusPoll::disputed(const ClusterStatus& status) const {
  if (!status.leader || !status.trigger || status.trigger->modules.size() != config_.detector.modules) {
    return {};
  }
  std::set<uint32_t> missed;
  for (LinkId link; link.value < config_.detector.links(); ++link) {
    if (!status.trigger->modules[config_.detector.module_of(link).value].reachable) {
      missed.insert(config_.readout_of(link));
    }
  }
  std::vector<NodeId> nodes;
  for (const Node& node : config_.nodes_of(Role::readout)) {
    if (is_asked(node) && !has_answered(node) && !missed.contains(node.index)) {
      nodes.push_back(node.id);
    }
  }
  return nodes;
}

/// The leader may have answered before it missed them, so it is asked once more. `never` once that is
/// settled.
Instant StatusPoll::settle_dispute() {
  ClusterStatus status;
  find_best_trigger(status);
  if (asked_again_ || !status.leader || disputed(status).empty()) {
    return never;
  }
  if (world_.now() < started_at_ + leader_notices) {
    return started_at_ + leader_notices;
  }
  const Node& leader = config_.node(*status.leader);
  asked_again_ = leader.id;
  awaited_ = 1;
  reports_[leader.id.value].reset();
  triggers_[leader.index].reset();
  heard_at_ = world_.now();
  on_open(peer_of(leader));
  return heard_at_ + quiet_limit;
}

Instant StatusPoll::step() {
  // An idle spare is usually switched off, and would make each round last its limit.
  const auto is_settled = [&](const Node& node) {
    return !is_asked(node) || has_answered(node) || (node.is_spare && !world_.is_open(peer_of(node)));
  };
  if (!finished_ && awaited_ > 0 && !asked_again_ && std::ranges::all_of(config_.nodes, is_settled)) {
    ClusterStatus status;
    find_best_trigger(status);
    const auto is_missed = [&](const Node& node) {
      return is_asked(node) && !has_answered(node) && !is_idle(config_, node, *log_state(status));
    };
    finished_ = log_state(status) != nullptr && std::ranges::none_of(config_.nodes, is_missed);
  }
  const Instant deadline =
      std::min(heard_at_ + quiet_limit, asked_again_ ? never : started_at_ + round_limit);
  if (finished_ || (awaited_ > 0 && world_.now() < deadline)) {
    return finished_ ? never : deadline;
  }
  if (const Instant due = awaited_ > 0 ? settle_dispute() : never; due != never) {
    return due;
  }
  finished_ = true;
  // An answer that came late would pass for one of the next round.
  for (const Node& node : config_.nodes) {
    if (!has_answered(node) && world_.is_open(peer_of(node))) {
      world_.close(peer_of(node));
    }
  }
  return never;
}

ClusterStatus StatusPoll::result() const {
  ClusterStatus status{.reports = reports_, .during = during_, .stages = stages_, .network = network_};
  for (const std::vector<LinkReport>& links : links_) {
    status.links.insert(status.links.end(), links.begin(), links.end());
  }
  find_best_trigger(status);
  find_retired(status);
  if (asked_again_) {
    status.heard_by_leader = disputed(status);
  }
  for (const Node& node : config_.nodes) {
    if (status.is_retired(node.id)) {
      continue;
    }
    if (const std::optional<Report>& report = reports_.at(node.id.value)) {
      if (!report->ready) {
        status.not_ready.push_back(node.id);
      }
    } else if (node.role != Role::link) {
      status.not_answering.push_back(node.id);
    }
  }
  status.single_copy_blobs = count_single_copies(config_, status);
  // An operator may take a disk away as soon as this is zero. Only a draining node knows all that it has yet
  // to pass on, and an open dump makes new single copies.
  if (const LogState* state = log_state(status);
      state != nullptr && status.single_copy_blobs == 0 &&
      (!draining_nodes(*state).empty() || !state->dumps.open.empty())) {
    status.single_copy_blobs.reset();
  }
  return status;
}

void StatusPoll::find_best_trigger(ClusterStatus& status) const {
  const auto rank = [](const TriggerStatus& one) {
    return std::tuple(one.leading, one.leading ? one.epoch : Epoch{}, knowledge(one));
  };
  for (const Node& node : config_.nodes_of(Role::trigger)) {
    const std::optional<TriggerStatus>& answer = triggers_[node.index];
    if (answer && (!status.trigger || rank(*answer) > rank(*status.trigger))) {
      status.trigger = answer;
      status.leader = answer->leading ? std::optional(node.id) : std::nullopt;
    }
  }
}

void StatusPoll::find_retired(ClusterStatus& status) const {
  for (const Node& node : config_.nodes_of(Role::etcd)) {
    if (retired_etcd_ == node.index && !reports_[node.id.value]) {
      status.retired.push_back(node.id);
    }
  }
  if (status.trigger && status.trigger->state) {
    for (const Node& node : config_.nodes_of(Role::storage)) {
      if (std::ranges::count(status.trigger->state->retired, StorageId{node.index}) > 0) {
        status.retired.push_back(node.id);
      }
    }
  }
  const LogState* const state = log_state(status);
  for (const Node& node : config_.nodes) {
    if (node.role != Role::link && node.role != Role::storage && node.role != Role::archiver &&
        (state != nullptr ? is_idle(config_, node, *state) : node.is_spare)) {
      status.retired.push_back(node.id);
    }
  }
  std::set<std::string_view> storing;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    if (!status.is_retired(node.id)) {
      storing.insert(node.host);
    }
  }
  for (const Node& node : config_.nodes_of(Role::archiver)) {
    if (!storing.contains(node.host)) {
      status.retired.push_back(node.id);
    }
  }
}

}  // namespace pluck
