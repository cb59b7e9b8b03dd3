#include "monitor/monitor.h"

#include "monitor/alarms.h"
#include "monitor/recording.h"

namespace pluck {
namespace {

constexpr Duration shortest_interval = 1s;
/// Holds a large cluster to 1,500 questions a second. Link nodes are counted, though they are not asked.
constexpr Duration interval_per_node = 333us;
/// So that the start is known to be over as soon as it is.
constexpr Duration interval_at_start = 50ms;
/// A poll in which the monitor itself stood still for this long says nothing of the others.
constexpr Duration longest_halt = 2s;

Duration interval_for(const Config& config, Duration shortest) {
  return std::max<Duration>(shortest, interval_per_node * config.nodes.size());
}

std::vector<const Node*> other_keepers(const Config& config) {
  std::vector<const Node*> nodes = logbook_keepers(config);
  std::erase_if(nodes, [](const Node* node) { return node->role == Role::monitor; });
  return nodes;
}

}  // namespace

Monitor::Monitor(SocketWorld& world, const Config& config, LogbookKeeper& keeper)
    : world_(world),
      config_(config),
      started_at_(world.now()),
      interval_(interval_for(config, shortest_interval)),
      poll_(world, config),
      next_poll_(world.now()),
      trends_(config),
      losses_(config),
      book_(keeper.book()),
      recorder_(book_, keeper.last_ran(), interval_ + longest_halt),
      trade_(world, book_, other_keepers(config), LogbookTrade::Way::give_and_take) {}

void Monitor::on_open(Peer peer) {
  if (peer < first_accepted_peer && !trade_.owns(peer)) {
    told_.erase(peer);
    tell_lost_records();
    poll_.on_open(peer);
  }
}

void Monitor::on_close(Peer peer) {
  if (trade_.owns(peer)) {
    trade_.on_close(peer);
  }
}

bool Monitor::on_message(Peer peer, const Message& message) {
  if (peer < first_accepted_peer) {
    return trade_.owns(peer) ? trade_.on_message(peer, message) : poll_.on_message(peer, message);
  }
  return dispatch<AskReport>(message, [&](AskReport /*ask*/) {
    const Report own = report(trends_.recent());
    tell_lost_records();  // So that whoever has seen the alarm may retry.
    world_.send(peer, own);
  });
}

Report Monitor::report(const Activity& recent) const {
  Report report{
      .ready = true, .clock = world_.clock(), .metrics = trends_.metrics(recent), .alarms = losses_.alarms()};
  std::ranges::move(waiting_runs_.metrics(report.clock), std::back_inserter(report.metrics));
  report.metrics.push_back({std::string(age_metric), seconds(world_.now() - started_at_)});
  report.metrics.push_back({std::string(starting_metric), start_ended_at_ ? 0.0 : 1.0});
  if (start_ended_at_) {
    report.metrics.push_back({std::string(since_start_metric), seconds(world_.now() - *start_ended_at_)});
  }
  report.metrics.push_back(
      {std::string(aftermath_metric), static_cast<double>(aftermath_.symptoms().to_ulong())});
  return report;
}

Instant Monitor::step() {
  const bool was_halted = is_polling_ && world_.now() - stepped_at_ > longest_halt;
  stepped_at_ = world_.now();
  if (!is_polling_ && world_.now() >= next_poll_) {
    is_polling_ = true;
    polled_at_ = world_.now();
    is_poll_sound_ = true;
    poll_.start(StatusDetail::counts);
  }
  is_poll_sound_ = is_poll_sound_ && !was_halted;
  const Instant deadline = poll_.step();
  if (is_polling_ && poll_.finished()) {
    is_polling_ = false;
    if (is_poll_sound_) {
      finish_poll();
    }
  }
  return std::min(is_polling_ ? deadline : next_poll_, trade_.step());
}

std::optional<Report>& Monitor::own_report() {
  return status_.value().reports.at(config_.nodes_of(Role::monitor).front().id.value);
}

/// Leaves this node's report for that activity in the status.
std::vector<Alarm> Monitor::alarms_with(const Activity& recent) {
  own_report().emplace(report(recent)).clock = status_.value().during.begin;
  return find_alarms(status_.value(), config_);
}

void Monitor::tell_lost_records() {
  const std::shared_ptr<const LostRecords> lost = losses_.records();
  for (const Node& node : config_.nodes_of(Role::trigger)) {
    const Peer peer = peer_of(node);
    if (!world_.is_open(peer) || std::exchange(told_[peer], lost) == lost) {
      continue;
    }
    std::span rest(lost->triggers.ranges);
    for (bool is_first = true; is_first || !rest.empty(); is_first = false) {
      const std::span part = rest.first(std::min(rest.size(), LostRecords::most_ranges));
      rest = rest.subspan(part.size());
      world_.send(peer, LostRecords{lost->audited, {{part.begin(), part.end()}}, lost->replaces && is_first});
    }
  }
}

void Monitor::finish_poll() {
  status_ = poll_.result();
  status_->refusal = world_.refusal();
  own_report() = report(trends_.recent());
  if (!start_ended_at_ && !is_starting(*status_, config_)) {
    start_ended_at_ = world_.now();
  }
  next_poll_ = polled_at_ + (start_ended_at_ ? interval_ : interval_for(config_, interval_at_start));
  if (start_ended_at_) {
    // The leader answers at the start of a poll, however long others keep it waiting.
    trends_.add(polled_at_, *status_);
  }
  losses_.add(*status_);
  waiting_runs_.add(*status_);
  tell_lost_records();
  if (aftermath_.symptoms().any()) {
    aftermath_.follow(world_.now(), alarms_with(trends_.latest()));
  }
  const std::vector<Alarm> alarms = alarms_with(trends_.recent());
  aftermath_.add(world_.now(), alarms);
  recorder_.add(status_->during.begin, {polled_at_, world_.now()}, alarms);
}

}  // namespace pluck
