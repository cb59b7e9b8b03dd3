#include "self_trigger/decision_desk.h"

#include "self_trigger/answers.h"

namespace pluck {
namespace {

constexpr size_t most_unanswered = 1U << 17;
/// A moment's `busy` should cost no cluster, and an overload should not be made much worse.
constexpr uint32_t most_tries = 4;
constexpr size_t most_retries = 1024;
constexpr Duration retry_interval = 250ms;
constexpr Duration loss_memory = 10s;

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

void DecisionDesk::on_event(const DecisionEvent& event) {
  if (const auto open = open_.find(event.tag); open != open_.end()) {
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
  loss_.assign("clusters get no record: ").append(cause);
  loss_until_ = world_.now() + loss_memory;
}

Instant DecisionDesk::step() {
  const Instant now = world_.now();
  if (!session_.has_room()) {
    return now + retry_interval;
  }
  for (; !retries_.empty() && retries_.front().due <= now && session_.has_room(); retries_.pop_front()) {
    session_.submit(retries_.front().tag, std::move(retries_.front().decision));
  }
  return retries_.empty() ? never : retries_.front().due;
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
                                               {"lost_clusters_total", static_cast<double>(lost_)}});
  if (world_.now() < loss_until_) {
    report.alarms.push_back(loss_);
  }
}

}  // namespace pluck
