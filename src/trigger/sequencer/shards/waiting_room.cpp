#include "trigger/sequencer/shards/waiting_room.h"

#include "core/limit.h"

namespace pluck {
namespace {

/// The end of a long stall must not keep the leader from etcd for so long that a standby takes over.
constexpr Limit most_for_a_step{"groups of triggers that come due in a step", 2048};
constexpr Duration tick = 1ms;

}  // namespace

WaitingRoom::WaitingRoom(const Config& config, const ModuleWatch& modules,
                         std::function<void(const Rows&)> on_ready)
    : detector_(config.detector),
      patience_(config.longest_lag() + config.link_wait),
      max_wait_(config.max_wait),
      modules_(modules),
      on_ready_(std::move(on_ready)) {}

Instant WaitingRoom::ripe_at(const TriggerRow& trigger, Now now) const {
  const Duration by_detector = trigger.window.end - now.detector;
  if (by_detector <= 0ns) {
    return now.steady;
  }
  // A window that is out of every clock's reach was accepted before they went back.
  const Duration by_fastest = trigger.window.end - modules_.clocks_of(trigger.modules, now.detector).end;
  const Duration by_modules = modules_.time_until(trigger.window.end, trigger.modules, now.detector);
  return now.steady + std::max(std::min(by_detector, by_modules), std::min(by_fastest, max_lead));
}

Duration WaitingRoom::time_until_end(const TriggerRow& trigger, Now now) const {
  return modules_.time_until(detector_.time_of(trigger.samples.end - 1), trigger.modules, now.detector,
                             std::max(0ns, trigger.ripe_at - now.steady));
}

void WaitingRoom::enter(const Rows& rows, Now now) {
  struct Group {
    int64_t tick;
    Instant due;
    RowSet rows;
  };
  absl::InlinedVector<Group, 4> groups;
  RowSet ready;
  for (const uint32_t place : rows.set()) {
    const Instant due = std::min(now.steady + time_until_end(rows[place], now), deadline(rows[place]));
    if (due <= now.steady) {
      ready.add(place);
      continue;
    }
    const int64_t own_tick = due.time_since_epoch() / tick;
    const auto same = std::ranges::find(groups, own_tick, &Group::tick);
    Group& group = same == groups.end() ? groups.emplace_back(Group{own_tick, due}) : *same;
    group.due = std::max(group.due, due);
    group.rows.add(place);
  }
  for (const Group& group : groups) {
    Rows early = rows & group.rows;
    work_.add(group.due, early);
    early_.emplace(std::pair(group.due, rows[group.rows.front()].id), std::move(early));
  }
  if (!ready.empty()) {
    on_ready_(rows & ready);
  }
}

/// A trigger that is ripe when it comes goes ahead of those that wait here.
bool WaitingRoom::has_room_for(DetectorTime end, std::span<const ModuleId> modules, Now now) const {
  const Duration wait = modules_.time_until(end, modules, now.detector, std::max(0ns, end - now.detector));
  return wait == 0ns || work_.has_room_at(now.steady + wait, now.steady, max_wait_);
}

Instant WaitingRoom::step(Now now, Budget& budget) {
  if (misjudged_.empty() &&
      std::exchange(clock_changes_, modules_.clock_changes()) != modules_.clock_changes()) {
    misjudged_.swap(early_);
  }
  size_t left = most_for_a_step();
  const auto may_go_on = [&] { return left > 0 && !budget.is_spent(); };
  const auto take_first = [&](Queue& queue) {
    auto first = queue.extract(queue.begin());
    --left;
    budget.spend_on_rows(first.mapped().size(), first.mapped().windows());
    work_.remove(first.key().first, first.mapped());
    return std::move(first.mapped());
  };
  while (may_go_on() && !early_.empty() && early_.begin()->first.first <= now.steady) {
    enter(take_first(early_), now);
  }
  while (may_go_on() && !misjudged_.empty()) {
    enter(take_first(misjudged_), now);
  }
  if (!may_go_on()) {
    return now.steady;
  }
  return early_.empty() ? never : early_.begin()->first.first;
}

}  // namespace pluck
