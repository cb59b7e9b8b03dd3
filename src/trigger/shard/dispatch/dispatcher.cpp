#include "trigger/shard/dispatch/dispatcher.h"

#include "trigger/model/job_limits.h"
#include "trigger/model/prefetch.h"

namespace pluck {
namespace {

/// Few enough that small packs do not queue for long behind large ones on their way to storage.
constexpr uint64_t full_bulk_jobs_per_builder = 3;
/// A builder that has jobs and has reported none for this long is asked whether it is well.
constexpr Duration usual_job_time = 100ms;
/// In the units of a Budget.
constexpr uint64_t work_per_job = 128;
constexpr uint64_t gaps_per_work = 8;
/// No two jobs of an epoch have the same number.
constexpr uint64_t numbers_per_shard = uint64_t{1} << 48;
/// What a retry costs in a CatchUpQueue.
constexpr Duration retry_interval = 2ms;
/// A builder that works reports some job within this time, even if its peers are silent. A bulk one takes
/// longer.
constexpr Duration longest_job_time = 1250ms;
constexpr Duration longest_bulk_time = 15s;
/// One may be a restart.
constexpr uint32_t failures_until_relief = 2;
constexpr size_t most_remembered_failures = 32;

/// Any shard may use any builder. This keeps their jobs together below the number at which it takes no more.
size_t jobs_at_any_builder(size_t shards) {
  return 2 * jobs_per_builder / std::max<size_t>(2, shards - 1);
}

/// Several cores need more jobs in hand. Those of all classes must still fit a builder's room for parts.
size_t jobs_at_own_builder(const Geometry& detector, const ReadoutGroup& group) {
  return cores_per_builder(detector, group) > 1 ? jobs_per_builder * 3 / 2 : jobs_per_builder;
}

/// In the units of a Budget. Striped, a set of links may have a range for each.
uint64_t work_on_links(const Order& order) {
  const Job& job = order.job;
  return order.missing.ranges.size() + job.only.ranges.size() + job.unreachable.ranges.size() +
         job.excluded.ranges.size();
}

uint64_t work_on_links(const JobDone& report) {
  uint64_t work = 0;
  for (const Part& part : report.parts) {
    work += part.deferred.ranges.size() + part.gaps.size() / gaps_per_work;
  }
  return work;
}

void note_failure_at(uint32_t builder, Order& order) {
  if (order.failed_at.size() == most_remembered_failures) {
    order.failed_at.erase(order.failed_at.begin());
  }
  order.failed_at.push_back(builder);
}

}  // namespace

Dispatcher::Dispatcher(World& world, const Config& config, BuilderWatch& watch, const ShardBlock& block,
                       LagWatch& lags, DeliveryWatch& deliveries, PassWatch& passes,
                       std::function<void(Job&)> complete_job)
    : world_(world),
      watch_(watch),
      deliveries_(deliveries),
      passes_(passes),
      complete_job_(std::move(complete_job)),
      detector_(config.detector),
      groups_(config),
      retries_(config, lags),
      due_retries_(config.detector, groups_.size()),
      queues_(groups_.size()),
      builders_(watch.nodes().size(), {jobs_at_any_builder(block.shards)}),
      relief_(builders_.size()),
      last_chosen_(groups_.size()),
      last_number_(block.groups.front() * numbers_per_shard) {
  std::vector<uint32_t> spare;
  for (const Node& builder : watch.nodes()) {
    all_builders_.push_back(builder.index);
    if (std::ranges::count(config.nodes_of(Role::readout), builder.host, &Node::host) == 0) {
      spare.push_back(builder.index);
    }
  }
  const std::vector<uint64_t> gathered_bytes = most_gathered_bytes(config, groups_);
  for (const ReadoutGroup& group : groups_) {
    rooms_.push_back({jobs_at_own_builder(config.detector, group) * most_job_bytes(config.detector, group),
                      full_bulk_jobs_per_builder * cores_per_builder(config.detector, group) *
                          gathered_bytes[rooms_.size()]});
    std::ranges::merge(group.builders, spare, std::back_inserter(own_builders_.emplace_back()));
  }
  for (const uint32_t group : block.groups) {
    for (const uint32_t builder : groups_[group].builders) {
      builders_[builder].most_jobs = jobs_at_own_builder(config.detector, groups_[group]);
    }
  }
}

void Dispatcher::submit(Order order) {
  const Instant created = order.created;
  enqueue(std::move(order), created).is_quick = is_wide_flood_;
}

Dispatcher::Open& Dispatcher::enqueue(Order order, Instant since) {
  const JobNumber number = order.job.number = ++last_number_;
  Queue& queue = queues_[order.group][order.job.job_class];
  queue.bytes += order.bytes;
  queue.unfinished.emplace(since, number);
  queue.waiting.emplace(since, number);
  return open_[number] = {std::move(order), since};
}

Order Dispatcher::remove(JobNumber number) {
  auto entry = open_.extract(number);
  unassign(entry.mapped());
  Order& order = entry.mapped().order;
  Queue& queue = queues_[order.group][order.job.job_class];
  queue.bytes -= order.bytes;
  const Instant since = entry.mapped().since;
  queue.unfinished.erase({since, number});
  queue.waiting.erase({since, number});
  order.delay = world_.now() - since;
  return std::move(order);
}

std::span<const uint32_t> Dispatcher::builders_for(uint32_t group) const {
  const auto is_usable = [this](uint32_t builder) { return watch_.is_usable(builder); };
  return std::ranges::any_of(own_builders_[group], is_usable) ? own_builders_[group] : all_builders_;
}

/// Once normal jobs queue too, bulk ones get as much room. They then keep at least half of the speed at which
/// their triggers were admitted.
bool Dispatcher::has_room_at(uint32_t builder, uint32_t group, JobClass job_class) const {
  const Load& load = builders_[builder].loads[job_class];
  const bool yields = job_class == JobClass::bulk && queues_[group][JobClass::normal].waiting.empty();
  return load.jobs < builders_[builder].most_jobs &&
         load.bytes < (yields ? rooms_[group].yielding : rooms_[group].usual) && watch_.is_usable(builder);
}

bool Dispatcher::has_room(uint32_t group, JobClass job_class) const {
  return queues_[group][job_class].waiting.empty() &&
         std::ranges::any_of(builders_for(group),
                             [&](uint32_t builder) { return has_room_at(builder, group, job_class); });
}

/// Of those that reach most of the job's nodes, the least loaded in its class: counting bulk jobs first would
/// send all normal ones through the few ports that have none. Ties go round, so links that one builder defers
/// are soon tried on another.
std::optional<uint32_t> Dispatcher::choose_builder(const Order& order) const {
  const std::vector<uint32_t> sources = watch_.sources_in_doubt(order.job);
  const auto fewest_unreached = [&](std::span<const uint32_t> builders) {
    size_t fewest = SIZE_MAX;
    for (const uint32_t builder : builders) {
      if (watch_.is_usable(builder)) {
        fewest = std::min(fewest, watch_.count_unreached(builder, sources));
      }
    }
    return fewest;
  };
  std::span<const uint32_t> choice = builders_for(order.group);
  if (const size_t unreached = sources.empty() ? 0 : fewest_unreached(choice);
      (unreached > 0 && fewest_unreached(all_builders_) < unreached) ||
      order.failed_at.size() > choice.size()) {
    choice = all_builders_;
  }
  const auto cost = [&](uint32_t builder) {
    return std::tuple(watch_.count_unreached(builder, sources), std::ranges::count(order.failed_at, builder),
                      relief_.resting().contains(builder),
                      builders_[builder].loads[order.job.job_class].bytes, builders_[builder].jobs.size(),
                      builder <= last_chosen_[order.group]);
  };
  std::optional<uint32_t> best;
  for (const uint32_t builder : choice) {
    if (has_room_at(builder, order.group, order.job.job_class) && (!best || cost(builder) < cost(*best))) {
      best = builder;
    }
  }
  return best;
}

void Dispatcher::review(Budget& budget) {
  const Instant now = world_.now();
  take_long_reports(budget);
  relief_.review(now);
  deliveries_.review(now);
  passes_.review(std::bind_front(&Dispatcher::has_job_from, this));
  if (deliveries_.has_given_up_any()) {
    abandon_given_up(now);
  }
  for (const uint32_t builder : all_builders_) {
    if (builders_[builder].jobs.empty()) {
      continue;
    }
    if (watch_.has_better_than(builder)) {
      take_back(builder);
    } else if (is_stuck(builders_[builder], now)) {
      note_failure(builder);
      take_back(builder);
    } else if (now >= builders_[builder].quiet_since + usual_job_time) {
      watch_.ask_soon(builder);
    }
  }
  while (!budget.is_spent()) {
    std::optional<Order> order = retries_.take_due(now);
    if (!order) {
      break;
    }
    budget.spend(work_per_job + order->job.wanted.size());
    order->lag = now - order->created;
    const auto [group, end] = std::pair(order->group, order->end);
    due_retries_.add(group, end, std::move(*order));
  }
  const auto retry = [this](Order order) {
    enqueue_retry(std::move(order));
    return retry_interval;
  };
  while (due_retries_.take_due(now, retry)) {
  }
}

bool Dispatcher::has_job_from(uint32_t readout, Instant latest) const {
  return std::ranges::any_of(open_, [&](const auto& entry) {
    const Open& open = entry.second;
    return open.first_sent <= latest &&
           std::ranges::binary_search(groups_[open.order.group].readouts, readout);
  });
}

/// Time counts only once others have shown that nothing holds up all builders.
bool Dispatcher::is_stuck(Builder& builder, Instant now) const {
  builder.overtaken_at =
      newest_stored_ > builder.quiet_since + usual_job_time ? std::min(builder.overtaken_at, now) : never;
  const auto is_quick = [this](JobNumber number) {
    const Open& open = open_.at(number);
    return open.is_quick || !is_bulk(open.order.job.job_class);
  };
  return builder.overtaken_at <= now - longest_job_time &&
         (builder.overtaken_at <= now - longest_bulk_time || std::ranges::any_of(builder.jobs, is_quick));
}

void Dispatcher::note_failure(uint32_t builder) {
  if (++builders_[builder].failures >= failures_until_relief) {
    relief_.relieve(builder, world_.now());
  }
}

void Dispatcher::enqueue_retry(Order order) {
  // A node that comes back has seconds of retries, which the group's other modules must not wait for.
  order.job.job_class = order.job.job_class == JobClass::reserved ? JobClass::reserved : JobClass::bulk;
  // The wait for a node is no backlog. The rest counts, or an overload would send a job to the back again and
  // again.
  const Instant since = world_.now() - order.delay;
  enqueue(std::move(order), since);
}

/// The groups take turns, since they may have builders in common.
void Dispatcher::hand_out(Budget& budget) {
  for (const JobClass job_class : all_classes) {
    uint32_t group = last_group_;
    for (uint32_t idle = 0; idle < groups_.size() && !budget.is_spent();) {
      group = group + 1 == groups_.size() ? 0 : group + 1;
      if (hand_out_next(group, job_class, budget)) {
        last_group_ = group;
        idle = 0;
      } else {
        ++idle;
      }
    }
  }
}

bool Dispatcher::hand_out_next(uint32_t group, JobClass job_class, Budget& budget) {
  Queue& queue = queues_[group][job_class];
  if (queue.waiting.empty()) {
    return false;
  }
  Open& open = open_.at(queue.waiting.begin()->second);
  Job& job = open.order.job;
  const std::optional<uint32_t> builder = choose_builder(open.order);
  if (!builder) {
    return false;
  }
  budget.spend(work_per_job + job.wanted.size());
  complete_job_(job);
  if (std::exchange(open.first_sent, std::min(open.first_sent, world_.now())) == never &&
      !retries_.leave_out_links_behind(open.order, deliveries_.spare(open.order, world_.now()))) {
    budget.spend(work_on_links(open.order));
    unsent_.push_back({open.order.task});
    settle(remove(job.number), unsent_.back());
    return true;
  }
  queue.waiting.erase(queue.waiting.begin());
  assign(open, *builder);
  for (const ModuleRanges& wanted : job.wanted) {
    prefetch(wanted.ranges.data(), wanted.ranges.size());
  }
  job.relieved = relief_.relieved();
  job.spared = relief_.spared();
  job.relieved.add(deliveries_.builders_to_avoid(open.order));
  budget.spend(work_on_links(open.order));
  const Bytes padding = deliveries_.padding_for(open.order);
  world_.send(peer_of(watch_.nodes()[*builder]), job, {&padding, padding.empty() ? 0U : 1U});
  return true;
}

void Dispatcher::assign(Open& open, uint32_t builder) {
  open.builder = last_chosen_[open.order.group] = builder;
  open.assigned_at = world_.now();
  Builder& state = builders_[builder];
  if (state.jobs.empty()) {
    state.quiet_since = world_.now();
  }
  state.jobs.push_back(open.order.job.number);
  Load& load = state.loads[open.order.job.job_class];
  ++load.jobs;
  load.bytes += open.order.bytes;
}

void Dispatcher::unassign(Open& open) {
  if (const std::optional<uint32_t> builder = std::exchange(open.builder, std::nullopt)) {
    Builder& state = builders_[*builder];
    state.quiet_since = world_.now();
    state.overtaken_at = never;
    std::erase(state.jobs, open.order.job.number);
    Load& load = state.loads[open.order.job.job_class];
    --load.jobs;
    load.bytes -= open.order.bytes;
  }
}

void Dispatcher::take_back(uint32_t builder) {
  if (!builders_[builder].jobs.empty()) {
    note_failure(builder);
  }
  while (!builders_[builder].jobs.empty()) {
    Open& open = open_.at(builders_[builder].jobs.back());
    unassign(open);
    open.is_quick = false;  // It may be a large trigger's after all, and must not go round for ever.
    note_failure_at(builder, open.order);
    queues_[open.order.group][open.order.job.job_class].waiting.emplace(open.since, open.order.job.number);
  }
}

std::optional<Progress> Dispatcher::on_done(JobDone report) {
  if (work_on_links(report) > 0) {
    long_reports_.push_back(std::move(report));
    return std::nullopt;
  }
  return take_report(std::move(report));
}

/// A silent node makes all jobs in hand report at once.
void Dispatcher::take_long_reports(Budget& budget) {
  for (; !long_reports_.empty() && !budget.is_spent(); long_reports_.pop_front()) {
    budget.spend(work_on_links(long_reports_.front()));
    if (std::optional<Progress> progress = take_report(std::move(long_reports_.front()))) {
      unsent_.push_back(std::move(*progress));
    }
  }
}

std::optional<Progress> Dispatcher::take_report(JobDone report) {
  if (!open_.contains(report.number)) {
    return std::nullopt;
  }
  const Instant sent = open_.at(report.number).assigned_at;
  const std::optional<uint32_t> builder = open_.at(report.number).builder;
  Order order = remove(report.number);
  std::ranges::for_each(report.parts, &Part::limit_times);
  relief_.note_times(groups_[order.group], order.job, report.parts);
  // In an overload the backlog gathers at whichever host is a little slower, and relief would add to the
  // load.
  if (queues_[order.group][order.job.job_class].waiting.empty()) {
    relief_.count_batch(groups_[order.group], order.job.job_class, report.parts, world_.now());
  }
  passes_.on_report(order.job, report.parts);
  Progress progress{order.task};
  if (order.job.job_class == JobClass::normal) {
    progress.fetch_time = fetch_times_.note(report.parts);
  }
  for (Part& part : report.parts) {
    if (part.pack.blob.size > 0) {
      progress.packs.push_back(part.pack);
    }
    progress.gaps.insert(progress.gaps.end(), part.gaps.begin(), part.gaps.end());
    part.gaps = std::vector<Gap>();
    if (!part.deferred.empty()) {
      retries_.note_deferred(order, part.deferred);
    }
  }
  if (builder && !progress.packs.empty()) {
    builders_[*builder].failures = 0;
    newest_stored_ = std::max(newest_stored_, sent);
  } else if (builder && !order.missing.empty()) {
    note_failure_at(*builder, order);
  }
  deliveries_.on_report(order, report.parts, world_.now());
  finished_.push_back({order.group, order.created, sent, world_.now(), order.job.relieved,
                       std::move(report.parts), order.lag});
  // An attempt that has failed for any other reason is no part of the links' lag.
  if (std::ranges::any_of(finished_.back().parts,
                          [](const Part& part) { return !part.deferred.empty() && part.lag_time == 0ns; })) {
    order.created = world_.now();
  }
  queues_[order.group][order.job.job_class].bytes_finished += order.bytes - retries_.missing_bytes(order);
  settle(std::move(order), progress);
  return progress;
}

void Dispatcher::settle(Order order, Progress& progress) {
  deliveries_.give_up(order, progress.gaps);
  if (order.missing.empty()) {
    progress.spent = std::move(order.job.wanted);
  } else {
    progress.awaited = retries_.add(std::move(order));
  }
}

/// A builder beside such a node may sit on a retry for long.
void Dispatcher::abandon_given_up(Instant now) {
  std::vector<JobNumber> futile;
  for (const Builder& builder : builders_) {
    std::ranges::copy_if(builder.jobs, std::back_inserter(futile), [&](JobNumber number) {
      const Open& open = open_.at(number);
      return now >= open.assigned_at + longest_job_time &&
             (deliveries_.is_beside_given_up(*open.builder) ||
              (links_of(open.order.job, detector_) - deliveries_.given_up_in(open.order)).empty());
    });
  }
  for (const JobNumber number : futile) {
    note_failure_at(*open_.at(number).builder, open_.at(number).order);
    Order order = remove(number);
    order.missing.add(links_of(order.job, detector_));
    unsent_.push_back({order.task});
    settle(std::move(order), unsent_.back());
  }
}

ByClass<JobBacklog> Dispatcher::backlogs(uint32_t group) const {
  ByClass<JobBacklog> backlogs;
  for (const JobClass job_class : all_classes) {
    const Queue& queue = queues_[group][job_class];
    backlogs[job_class] = {queue.bytes, queue.unfinished.empty() ? never : queue.unfinished.begin()->first,
                           !queue.waiting.empty(), queue.bytes_finished};
  }
  return backlogs;
}

uint64_t Dispatcher::backlog_bytes() const {
  uint64_t bytes = 0;
  for (const ByClass<Queue>& queues : queues_) {
    for (const JobClass job_class : all_classes) {
      bytes += queues[job_class].bytes;
    }
  }
  return bytes;
}

}  // namespace pluck
