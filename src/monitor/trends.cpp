#include "monitor/trends.h"

#include <cmath>
#include <numeric>
#include <ranges>

namespace pluck {
namespace {

constexpr Duration disk_span = 60s;
constexpr Duration least_disk_span = 5s;
constexpr Range<Duration> usual_lulls{5s, 60s};
/// So many triggers are all but sure to bring one, if they come at random.
constexpr double overdue_triggers = 20;
constexpr size_t polls_for_rate = 7;
constexpr size_t polls_for_usual_rate = 30;
constexpr double least_usual_hz = 10;
constexpr double fallen_share = 0.1;
constexpr std::array run_counts{&RunCounts::accepted, &RunCounts::saved, &RunCounts::incomplete,
                                &RunCounts::refused, &RunCounts::bytes_fetched};

template <class T>
T rise(T before, T after) {
  return std::max(before, after) - before;
}

void add_each(std::vector<uint64_t>& sums, const std::vector<uint64_t>& more) {
  sums.resize(std::max(sums.size(), more.size()));
  std::transform(more.begin(), more.end(), sums.begin(), sums.begin(), std::plus());
}

/// Takes the tallies by value, to give them the shape of the new ones.
void add_tallies(Activity& step, TriggerStatus before, const TriggerStatus& after) {
  before.waits.resize(after.waits.size());
  before.modules.resize(after.modules.size());
  for (size_t i = 0; i < after.waits.size(); ++i) {
    step.waits.push_back(rise(before.waits[i], after.waits[i]));
  }
  for (size_t i = 0; i < after.modules.size(); ++i) {
    step.module_triggers.push_back(rise(before.modules[i].triggers, after.modules[i].triggers));
    step.module_bytes.push_back(rise(before.modules[i].bytes, after.modules[i].bytes));
  }
  before.refusals.resize(after.refusals.size());
  for (size_t i = 0; i < std::min(after.refusals.size(), refusal_reasons); ++i) {
    step.refusals.push_back(rise(before.refusals[i].decisions, after.refusals[i].decisions));
  }
  if (!step.refusals.empty()) {
    step.counts.refused = std::reduce(step.refusals.begin(), step.refusals.end());
  }
  step.dead = step.busy = std::min(step.length, rise(before.dead_time, after.dead_time));
  // The run's own count leaves out the runs before it, whose last triggers may still be saved.
  step.counts.incomplete = std::max(step.counts.incomplete, rise(before.incomplete, after.incomplete));
}

}  // namespace

std::string refused_metric_for(RefusalReason reason) {
  return fmt::format("recent_refused_as_{}", name_of(reason));
}

std::optional<double> find_trend(const ClusterStatus& status, const Config& config, std::string_view name) {
  for (const Node& monitor : config.nodes_of(Role::monitor)) {
    if (const std::optional<Report>& report = status.reports.at(monitor.id.value)) {
      return find_metric(*report, name);
    }
  }
  return std::nullopt;
}

double wait_limit_seconds(size_t bucket) {
  return std::ldexp(1, static_cast<int>(bucket)) / 1e6;
}

bool is_leader_unheard(const ClusterStatus& status, const Config& config) {
  const std::span<const Node> nodes = config.nodes_of(Role::trigger);
  const auto report = [&](const Node& node) -> const auto& { return status.reports.at(node.id.value); };
  return !status.leader &&
         !std::ranges::all_of(nodes, [&](const Node& node) { return report(node).has_value(); }) &&
         std::ranges::any_of(nodes, [&](const Node& node) { return report(node) && report(node)->ready; });
}

bool is_lead_unknown(const ClusterStatus& status, const Config& config) {
  const auto has_answered = [&](const Node& node) { return status.reports.at(node.id.value).has_value(); };
  return !status.trigger || (!status.leader && !is_leader_unheard(status, config) &&
                             std::ranges::count_if(config.nodes_of(Role::trigger), has_answered) < 2);
}

void Activity::add(const Activity& later) {
  length += later.length;
  unheard += later.unheard;
  dead += later.dead;
  busy += later.busy;
  outage += later.outage;
  unexcused += later.unexcused;
  add_each(refusals, later.refusals);
  for (const auto count : run_counts) {
    counts.*count += later.counts.*count;
  }
  add_each(waits, later.waits);
  add_each(module_triggers, later.module_triggers);
  add_each(module_bytes, later.module_bytes);
}

double Activity::rate(uint64_t count) const {
  return length > 0ns ? static_cast<double>(count) / seconds(length) : 0;
}

std::optional<double> Activity::dead_ratio() const {
  return length > unheard ? std::optional(seconds(dead) / seconds(length - unheard)) : std::nullopt;
}

std::optional<double> Activity::wait_quantile(double part) const {
  const double wanted = part * static_cast<double>(std::reduce(waits.begin(), waits.end()));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < waits.size(); ++bucket) {
    seen += waits[bucket];
    if (seen > 0 && static_cast<double>(seen) >= wanted) {
      return wait_limit_seconds(bucket);
    }
  }
  return std::nullopt;
}

void Trends::add(Instant now, const ClusterStatus& status) {
  read_disks(now, status);
  read_inflow(now, status);
  const std::optional<Instant> before = std::exchange(last_at_, now);
  if (!is_lead_unknown(status, config_)) {
    judge_silent_polls(status);
  }
  const bool is_new_leader = status.leader && last_leader_ && last_leader_->epoch != status.trigger->epoch;
  // A leader may serve for a moment before it knows its outage.
  awaits_outage_ = awaits_outage_ || is_new_leader;
  const bool tells_outage = status.leader && status.trigger->outage && std::exchange(awaits_outage_, false);
  const bool was_running = last_state_ && last_state_->phase == RunPhase::running;
  const RunNumber run_before = last_state_ ? last_state_->run : RunNumber{};
  Activity step = take_step(now - before.value_or(now), status);
  set_off_exclusions(step);
  silent_polls_ = is_lead_unknown(status, config_) ? silent_polls_ + 1 : 0;
  const bool is_running = last_state_ && last_state_->phase == RunPhase::running;
  nothing_accepted_for_ = is_running && step.counts.accepted == 0 ? nothing_accepted_for_ + step.length : 0ns;
  nothing_saved_for_ = is_running && step.counts.saved == 0 ? nothing_saved_for_ + step.length : 0ns;
  if (tells_outage && was_running) {
    step.outage = status.trigger->outage->size();
  }
  if (before) {
    history_.push_back({now, {step.length, step.counts, step.dead, step.unheard, step.waits}});
  }
  if (history_.size() > max_history_points) {
    history_.pop_front();
  }
  recent_.push_back(std::move(step));
  if (tells_outage && is_running) {
    count_outage(*status.trigger->outage);
  }
  const auto add_length = [](Duration sum, const Activity& one) { return sum + one.length; };
  while (std::accumulate(std::next(recent_.begin()), recent_.end(), 0ns, add_length) >= recent_span) {
    recent_.pop_front();
  }
  if (!is_running || last_state_->run != run_before) {
    usual_rates_.clear();
  }
  follow_rate();
}

void Trends::set_off_exclusions(Activity& step) {
  for (ModuleId module; last_state_ && module.value < step.module_triggers.size(); ++module) {
    if (last_state_->excluded.overlaps(config_.detector.links_of(module))) {
      excused_ += step.module_triggers[module.value];
    }
  }
  step.unexcused = rise(excused_, step.counts.incomplete);
  excused_ = rise(step.counts.incomplete, excused_);
}

/// Until a run has a rate of its own it has the one from before, if it has been seen to go on at that. Its
/// first poll is partly of the time before.
double Trends::usual_rate() const {
  std::vector<double> rates(usual_rates_.begin(), usual_rates_.end());
  if (rates.size() >= polls_for_usual_rate) {
    std::ranges::sort(rates);
    return rates[rates.size() / 2];
  }
  const auto goes_on = [this](double rate) { return rate >= earlier_rate_ / 2; };
  return (fallen_from_ || rates.size() >= recent_.size()) &&
                 std::ranges::any_of(rates | std::views::drop(1), goes_on)
             ? earlier_rate_
             : 0;
}

/// A slow source, such as a pulser, would hide the death of the main one. A fallen rate never becomes usual.
void Trends::follow_rate() {
  const auto rate_in = [](const Activity& time) {
    return time.rate(time.counts.accepted + time.counts.refused);
  };
  const double usual = usual_rate();
  earlier_rate_ = usual > 0 || usual_rates_.size() >= polls_for_usual_rate ? usual : earlier_rate_;
  if (usual >= least_usual_hz && rate_in(recent()) < fallen_share * usual) {
    fallen_from_ = usual;
    return;
  }
  fallen_from_.reset();
  usual_rates_.push_back(rate_in(recent_.back()));
  if (usual_rates_.size() > max_history_points) {
    usual_rates_.pop_front();
  }
}

/// While too few trigger nodes answered, this node may have been the one that was cut off. The time was dead
/// unless the same leader is still in office, or there is a new one that can say how much of it was.
void Trends::judge_silent_polls(const ClusterStatus& status) {
  const bool has_led_on = last_leader_ && last_leader_->epoch == status.trigger->epoch;
  const bool is_accounted_for =
      status.leader ? has_led_on || status.trigger->outage.has_value() : is_leader_unheard(status, config_);
  if ((last_leader_ && is_accounted_for) || !last_state_) {
    return;
  }
  const auto judge = [is_running = last_state_->phase == RunPhase::running](Activity& step) {
    step.dead = is_running ? step.length : 0ns;
    step.unheard = 0ns;
  };
  for (HistoryPoint& point : history_ | std::views::reverse | std::views::take(silent_polls_)) {
    judge(point.activity);
  }
  std::ranges::for_each(recent_ | std::views::reverse | std::views::take(silent_polls_), judge);
}

/// Of the time that was not known, what lies in a new leader's outage was dead.
void Trends::count_outage(Range<Duration> outage) {
  const auto count_in = [outage](auto&& steps) {
    Duration end{};
    for (Activity& step : steps | std::views::reverse) {
      const Range<Duration> both = Range<Duration>{end - step.length, end} & outage;
      const Duration dead = both.empty() ? 0ns : std::min(step.unheard, both.size());
      step.dead += dead;
      step.unheard -= dead;
      end -= step.length;
    }
  };
  count_in(history_ | std::views::transform(&HistoryPoint::activity));
  count_in(recent_);
}

Activity Trends::take_step(Duration length, const ClusterStatus& status) {
  Activity step{.length = length};
  const LogState* const state = log_state(status);
  const LogState* const known = last_state_ ? &*last_state_ : state;
  if (is_lead_unknown(status, config_) || known == nullptr) {
    step.unheard = length;
    return step;
  }
  const bool was_running = known->phase == RunPhase::running;
  const std::optional<Epoch> epoch = status.trigger->epoch;
  const bool is_unheard = is_leader_unheard(status, config_);
  const std::optional<Epoch> missed = std::exchange(unheard_epoch_, is_unheard ? epoch : std::nullopt);
  if (state != nullptr && (status.leader || is_unheard)) {
    step.counts = take_counts(*state, status.leader.has_value());
  }
  if (status.leader && state != nullptr) {
    take_tallies(step, *status.trigger);
  }
  // A standby is ready for a moment after its leader has died, so the next epoch shows that it was.
  if ((!status.leader && !is_unheard) || (missed && missed != epoch)) {
    step.dead = was_running ? length : 0ns;
  } else if (is_unheard) {
    step.unheard = length;
  }
  return step;
}

/// A standby's counts may be older than the last leader's. Then they are ignored, or they would count twice.
RunCounts Trends::take_counts(const LogState& state, bool is_leaders) {
  RunCounts risen;
  if (last_state_ && !is_leaders && state.run < last_state_->run) {
    return risen;
  }
  const std::optional<LogState> last = std::exchange(last_state_, state);
  const RunCounts before = !last ? state.counts : last->run == state.run ? last->counts : RunCounts{};
  for (const auto count : run_counts) {
    risen.*count = rise(before.*count, state.counts.*count);
    if (!is_leaders) {
      last_state_->counts.*count = before.*count + risen.*count;
    }
  }
  return risen;
}

void Trends::take_tallies(Activity& step, const TriggerStatus& leader) {
  if (last_leader_) {
    add_tallies(step, last_leader_->epoch == leader.epoch ? std::move(*last_leader_) : TriggerStatus{},
                leader);
  } else if (leader.led_for <= recent_span) {
    // After a restart of the whole cluster, the leader may save the records with gaps before the first poll.
    step.counts.incomplete = leader.incomplete;
  }
  last_leader_ = leader;
}

Activity Trends::recent() const {
  Activity sum;
  for (const Activity& step : recent_) {
    sum.add(step);
  }
  return sum;
}

/// A disk is full for most triggers once only what is kept for a dump and for the shares is free.
void Trends::read_disks(Instant now, const ClusterStatus& status) {
  double for_shares = 0;
  for (const TypeCounts& counts : status.leader ? status.trigger->types : std::span<const TypeCounts>()) {
    for_shares +=
        2.0 * static_cast<double>(counts.kept_bytes.value_or(0)) / static_cast<double>(disks_.size());
  }
  for (const Node& node : config_.nodes_of(Role::storage)) {
    std::deque<DiskReading>& readings = disks_[node.index];
    const std::optional<Report>& report = status.reports.at(node.id.value);
    if (!report || !report->ready) {
      readings.clear();
      continue;
    }
    const DiskReading reading{now, find_metric(*report, "stored_bytes").value_or(0),
                              find_metric(*report, "free_bytes").value_or(0),
                              find_metric(*report, "dump_reserved_bytes").value_or(0) + for_shares};
    // After a release, older readings would hide the growth.
    std::erase_if(readings, [&](const DiskReading& old) {
      return old.at < now - disk_span || old.stored > reading.stored;
    });
    readings.push_back(reading);
  }
}

void Trends::read_inflow(Instant now, const ClusterStatus& status) {
  double total = all_written_.empty() ? 0 : all_written_.back().second;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    const std::optional<double> written = report ? find_metric(*report, "written_bytes_total") : std::nullopt;
    const std::optional<double> before = std::exchange(written_[node.id], written);
    total += before && written ? rise(*before, *written) : 0;
  }
  std::erase_if(all_written_, [now](const auto& old) { return old.first < now - disk_span; });
  all_written_.emplace_back(now, total);
}

/// A source that was steady is missed after a few seconds. One that is slow, or that has paused twice in the
/// last minutes as a pulsed beam does, gets longer.
Duration Trends::longest_usual_lull() const {
  std::vector<double> rates;  // Before the present lull.
  std::vector<Duration> lulls{0ns, 0ns};
  Duration lull{};
  for (const HistoryPoint& point : history_ | std::views::reverse) {
    const uint64_t accepted = point.activity.counts.accepted;
    if (rates.empty() && accepted == 0) {
      continue;
    }
    rates.push_back(point.activity.rate(accepted));
    if (accepted > 0) {
      lulls.push_back(std::exchange(lull, 0ns));
    } else if (point.activity.counts.refused == 0) {
      lull += point.activity.length - point.activity.dead - point.activity.unheard;
    }
  }
  rates.resize(polls_for_rate);
  std::ranges::sort(rates);
  std::ranges::sort(lulls, std::greater());
  const double least_rate = overdue_triggers / seconds(usual_lulls.end);
  const Duration by_rate = from_seconds(overdue_triggers / std::max(rates[polls_for_rate / 2], least_rate));
  return std::clamp(std::max(by_rate, 2 * lulls[1]), usual_lulls.begin, usual_lulls.end);
}

/// In bytes a second.
double Trends::growth(const Node& storage) const {
  const std::deque<DiskReading>& readings = disks_[storage.index];
  if (readings.empty() || readings.back().at - readings.front().at < least_disk_span) {
    return 0;
  }
  return (readings.back().stored - readings.front().stored) /
         seconds(readings.back().at - readings.front().at);
}

/// Free space falls by a node's own growth if it has a disk to itself, and at most by that of its whole host
/// if it shares one. Keeping within those limits stops other programs' passing files from raising alarms.
std::optional<double> Trends::seconds_until_full(StorageId storage) const {
  const std::span<const Node> nodes = config_.nodes_of(Role::storage);
  const Node& node = nodes[storage.value];
  const double own_growth = growth(node);
  if (own_growth <= 0) {
    return std::nullopt;
  }
  double host_growth = 0;
  for (const Node& other : nodes) {
    host_growth += other.host == node.host ? growth(other) : 0;
  }
  const DiskReading& first = disks_[storage.value].front();
  const DiskReading& last = disks_[storage.value].back();
  return std::max(0.0, last.free - last.kept) /
         std::clamp((first.free - last.free) / seconds(last.at - first.at), own_growth, host_growth);
}

std::vector<Metric> Trends::metrics(const Activity& activity) const {
  std::vector<Metric> metrics{
      {std::string(incomplete_metric), static_cast<double>(activity.counts.incomplete)},
      {std::string(unexcused_metric), static_cast<double>(activity.unexcused)},
      {std::string(refused_metric), static_cast<double>(activity.counts.refused)},
      {std::string(unaccepted_metric), seconds(nothing_accepted_for_)},
      {std::string(usual_lull_metric), seconds(longest_usual_lull())},
      {std::string(unsaved_metric), seconds(nothing_saved_for_)},
      {std::string(accepted_metric), static_cast<double>(activity.counts.accepted)},
      {std::string(saved_rate_metric), activity.rate(activity.counts.saved)},
      {std::string(outage_metric), seconds(activity.outage)}};
  if (fallen_from_) {
    metrics.push_back({std::string(fallen_rate_metric), *fallen_from_});
  }
  for (size_t reason = 0; reason < activity.refusals.size(); ++reason) {
    metrics.push_back({refused_metric_for(static_cast<RefusalReason>(reason)),
                       static_cast<double>(activity.refusals[reason])});
  }
  if (const Duration span =
          all_written_.empty() ? 0ns : all_written_.back().first - all_written_.front().first;
      span >= least_disk_span) {
    // Everything is written twice.
    metrics.push_back({std::string(inflow_metric),
                       (all_written_.back().second - all_written_.front().second) / 2 / seconds(span)});
  }
  if (const std::optional<double> dead = activity.dead_ratio()) {
    metrics.push_back({std::string(dead_ratio_metric), *dead});
    metrics.push_back({std::string(busy_ratio_metric),
                       seconds(activity.busy) / seconds(activity.length - activity.unheard)});
  }
  if (const std::optional<double> wait = activity.wait_quantile(0.99)) {
    metrics.push_back({std::string(wait_p99_metric), *wait});
  }
  std::vector<double> until_full;
  for (StorageId storage; storage.value < disks_.size(); ++storage) {
    if (const std::optional<double> left = seconds_until_full(storage)) {
      until_full.push_back(*left);
    }
  }
  if (!until_full.empty()) {
    metrics.push_back({std::string(until_full_metric), std::ranges::min(until_full)});
  }
  return metrics;
}

}  // namespace pluck
