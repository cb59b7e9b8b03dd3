#include "self_trigger/decision_desk.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

constexpr uint64_t dump_tag = 0;
constexpr size_t most_unanswered = 1U << 17;
/// A moment's `busy` should cost no cluster, and an overload should not be made much worse.
constexpr uint32_t most_tries = 4;
constexpr size_t most_retries = 1024;
constexpr Duration retry_interval = 250ms;
constexpr Duration loss_memory = 10s;
constexpr Duration dump_memory = 10min;

std::string cause_of(const DecisionEvent& event) {
  const std::string_view name =
      event.kind == DecisionEvent::Kind::refused ? name_of(event.reason) : "unknown";
  return event.detail.empty() ? std::string(name) : fmt::format("{} ({})", name, event.detail);
}

bool is_refused_as(const DecisionEvent& event, std::same_as<RefusalReason> auto... reasons) {
  return event.kind == DecisionEvent::Kind::refused && ((event.reason == reasons) || ...);
}

bool is_taken(const DecisionEvent& event) {
  return event.kind == DecisionEvent::Kind::accepted || event.kind == DecisionEvent::Kind::saved;
}

}  // namespace

Decision decision_for(const HitCluster& cluster, const SelfTriggerSettings& settings,
                      const Geometry& detector) {
  ActiveModules active{.neighbours = settings.neighbours};
  active.hits.reserve(cluster.strongest.size());
  for (const Pulse& pulse : cluster.strongest) {
    active.hits.push_back({pulse.link(detector), pulse.t, pulse.charge});
  }
  const DetectorTime t = cluster.first.t;
  return {.key = fmt::format("{}-{}-{}", cluster_type, name_of_wire(cluster.first.wire, detector),
                             nanoseconds(t)),
          .t = t,
          .before = settings.before,
          .after = std::max(settings.after, cluster.end - t),
          .type = std::string(cluster_type),
          .selector = std::move(active)};
}

Decision decision_for(const Burst& burst) {
  return {.key = fmt::format("{}-{}", burst_type, nanoseconds(burst.t)),
          .t = burst.t,
          .before = burst.t - burst.window.begin,
          .after = burst.window.end - burst.t,
          .type = std::string(burst_type),
          .selector = AllModules{},
          .dump = true};
}

void DecisionDesk::submit(const HitCluster& cluster, const SelfTriggerSettings& settings) {
  const Open open{{cluster.first.t, cluster.end}, cluster.modules()};
  if (open_.size() >= most_unanswered || !session_.has_room()) {
    lose(open, "there are more than the leader answers; raise self_trigger.min_hits or min_charge");
    return;
  }
  ++submitted_;
  delay_ += std::max(world_.clock() - cluster.first.t, 0ns);
  open_.emplace_hint(open_.end(), next_tag_, open);
  session_.submit(next_tag_++, decision_for(cluster, settings, config_.detector));
}

void DecisionDesk::submit(const Burst& burst) {
  if (std::exchange(burst_, burst) != burst && burst.window.end + config_.buffer > world_.clock()) {
    spdlog::info("asking for a dump of the burst at {}", nanoseconds(burst.t));
    ++bursts_;
    retry_dump_at_ = world_.now();
  }
}

void DecisionDesk::on_event(const DecisionEvent& event) {
  if (event.tag == dump_tag) {
    on_dump_answer(event);
  } else if (const auto open = open_.find(event.tag); open != open_.end()) {
    if (is_refused_as(event, RefusalReason::busy) && open->second.tries++ < most_tries &&
        retries_.size() < most_retries) {
      retries_.push_back({world_.now() + retry_interval, event.tag, event.decision});
    } else {
      on_answer(event, open->second);
      open_.erase(open);
    }
  }
}

void DecisionDesk::on_answer(const DecisionEvent& event, const Open& open) {
  using enum RefusalReason;
  if (is_taken(event)) {
    ++accepted_;
  } else if (is_refused_as(event, no_run, paused)) {
    gaps_.add(open.during, open.modules);
  } else if (!is_refused_as(event, prescaled)) {
    lose(open, cause_of(event));
  }
}

void DecisionDesk::lose(const Open& open, std::string_view cause) {
  ++lost_;
  gaps_.add(open.during, open.modules);
  lost_clusters_.text.assign("clusters get no record: ").append(cause);
  lost_clusters_.until = world_.now() + loss_memory;
}

/// Room or a run may yet come while the burst goes on.
void DecisionDesk::on_dump_answer(const DecisionEvent& event) {
  using enum RefusalReason;
  if (is_taken(event)) {
    refused_dump_ = {};
    return;
  }
  refused_dump_ = {fmt::format("the dump of a burst was not taken: {}", cause_of(event)),
                   world_.now() + dump_memory};
  if (is_refused_as(event, busy, paused, no_run) && world_.clock() < burst_.value().window.end) {
    retry_dump_at_ = world_.now() + retry_interval;
  }
}

Instant DecisionDesk::step() {
  const Instant now = world_.now();
  if (!session_.has_room()) {
    return now + retry_interval;
  }
  if (now >= retry_dump_at_) {
    retry_dump_at_ = never;
    session_.submit(dump_tag, decision_for(burst_.value()));
  }
  for (; !retries_.empty() && retries_.front().due <= now && session_.has_room(); retries_.pop_front()) {
    session_.submit(retries_.front().tag, std::move(retries_.front().decision));
  }
  return std::min(retry_dump_at_, retries_.empty() ? never : retries_.front().due);
}

DetectorTime DecisionDesk::answered_until() const {
  DetectorTime until = DetectorTime::max();
  for (const auto& [tag, open] : open_) {
    until = std::min(until, open.during.begin);
  }
  return until;
}

void DecisionDesk::add_to(Report& report) const {
  report.metrics.insert(report.metrics.end(), {{"decisions_total", static_cast<double>(submitted_)},
                                               {"decision_delay_seconds_total", seconds(delay_)},
                                               {"accepted_total", static_cast<double>(accepted_)},
                                               {"lost_clusters_total", static_cast<double>(lost_)},
                                               {"bursts_total", static_cast<double>(bursts_)}});
  for (const Trouble* trouble : {&lost_clusters_, &refused_dump_}) {
    if (world_.now() < trouble->until) {
      report.alarms.push_back(trouble->text);
    }
  }
}

}  // namespace pluck
