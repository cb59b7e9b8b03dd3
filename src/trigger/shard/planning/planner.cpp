#include "trigger/shard/planning/planner.h"

#include "trigger/model/prefetch.h"
#include "trigger/shard/planning/task_gaps.h"

namespace pluck {
namespace {

/// A large trigger is cut into several jobs for each builder. All ports then share it evenly, and a small
/// pack that follows one of its packs to storage has little to wait for.
constexpr uint64_t stripes_per_builder = 4;
constexpr uint64_t least_stripe_bytes = 256U << 10;

/// A trigger whose jobs may have this many packs shares no more, so that its lists of them fit a page.
constexpr size_t most_shared_packs = 1U << 16;
/// A long trigger may have this many times more.
constexpr size_t long_trigger_factor = 6;

/// While it yields to new decisions, catching up takes this many times as long.
constexpr int yielding_factor = 8;
/// While records take whole rounds, as after a stall of the builders, new rows get this part of a round on
/// top.
constexpr int64_t rounds_per_allowance = 4;

RangeSet<LinkId> wanted_links(const FetchTerms& terms, LinkRange module) {
  const RangeSet<LinkId> all{{module}};
  return terms.only != nullptr ? all & *terms.only : all;
}

size_t most_shared_jobs(const ReadoutGroups& groups) {
  size_t most_parts = 1;
  for (const ReadoutGroup& group : groups) {
    most_parts = std::max(most_parts, std::min(group.hosts.size(), group.builders.size() + 1));
  }
  return most_shared_packs / most_parts;
}

/// For the rows that soon follow this one.
void prefetch_after(RowRef row, const Coverage& coverage) {
  const auto is_cold = [&](RowRef later) {
    return later.row < row.batch->size() && !coverage.is_near_last_search(later.samples().begin);
  };
  if (const RowRef far{row.batch, row.row + uint32_t{prefetch_distance}}; is_cold(far)) {
    coverage.prefetch_slots(far.modules(), far.samples().begin);
  }
  if (const RowRef near{row.batch, row.row + uint32_t{prefetch_distance / 2}}; is_cold(near)) {
    coverage.prefetch_lists(near.modules(), near.samples().begin);
  }
}

Lanes::Key lane_key(const FetchTerms& terms, uint32_t depth = 0) {
  return {terms.cohort, terms.only, depth};
}

}  // namespace

Planner::Planner(const Config& config, const ShardBlock& block, Instant now)
    : detector_(config.detector),
      groups_(config),
      size_limit_(detector_, groups_),
      job_samples_(static_cast<int64_t>(job_bytes / (detector_.sample_bytes() * detector_.links_per_module))),
      stripes_(stripes_per_builder * config.nodes_of(Role::builder).size()),
      most_shared_jobs_(most_shared_jobs(groups_)),
      most_shared_jobs_of_part_(most_shared_jobs_ / block.shards),
      lanes_(config, groups_, budget_),
      sharing_time_(Coverage::length(config)),
      shares_(detector_, block.modules, now),
      open_windows_(detector_, long_trigger_factor * most_shared_jobs_, job_interval(config, groups_),
                    job_samples_),
      recorder_(detector_, groups_.size(), budget_) {}

void Planner::run(PlanningInput& input, PlanningOutput& output) {
  ++round_;
  const bool yields = input.is_intake_behind && round_ > 1;
  const Duration yielded = yields ? (input.now - now_) * (yielding_factor - 1) / yielding_factor : 0ns;
  now_ = input.now;
  budget_ = input.budget;
  output.clear();
  is_room_short_ = input.is_room_short;
  is_wide_flood_ = input.is_wide_flood;
  if (!input.forget.empty()) {
    lanes_.forget(input.forget);
    open_windows_.forget([&](ModuleId module) { return input.forget.contains(groups_.of(module)); });
  }
  lanes_.begin_round(now_, now_ - sharing_time_, output);
  recorder_.begin_round(round_, now_, yielded, output.pieces);
  for (Progress& progress : input.progress) {
    Task& task = lanes_.sealed(progress.task);
    recorder_.on_progress(task, progress);
    lanes_.reuse(task.group, std::move(progress.spent));
    if (!task.is_awaiting) {
      lanes_.finish(progress.task, progress.fetch_time);
    }
  }
  finish_what_is_due();
  if (budget_.is_spent() && open_windows_.next_close() > now_) {
    budget_ = Budget(input.budget.left() / rounds_per_allowance);
  }
  if (const std::optional<bool> is_waived = std::exchange(input.waives_shares, std::nullopt)) {
    shares_.waive(*is_waived);
  }
  for (ModuleId module; module.value < input.refused_samples.size(); ++module) {
    shares_.charge(module, input.refused_samples[module.value], input.refused_samples[module.value]);
  }
  shares_.review(now_);
  std::ranges::move(input.batches, std::back_inserter(unplanned_));
  plan_batches();
  lanes_.seal_due_jobs(input.has_room);
  // A window that has an extension left lacks tasks, so no interim piece may name it.
  recorder_.catch_up(extensions_.empty() ? input.silent : nullptr);
  output.module_classes = shares_.classes();
  output.is_behind = !unplanned_.empty() || half_planned_ != nullptr || !extensions_.empty();
  output.due =
      budget_.is_spent() ? now_ : std::min({output.due, open_windows_.next_close(), recorder_.next_due()});
}

/// Windows close before a round's rows are planned, so that no stream of rows keeps them open.
void Planner::finish_what_is_due() {
  while (recorder_.release_uses() && open_windows_.next_close() <= now_) {
    recorder_.count_down(*open_windows_.close_next());
  }
}

/// In their order, from where the last round stopped.
void Planner::plan_batches() {
  cover_extensions();
  while (!budget_.is_spent() && (half_planned_ != nullptr || !unplanned_.empty())) {
    if (half_planned_ == nullptr) {
      half_planned_ = &recorder_.add(std::move(unplanned_.front()));
      unplanned_.pop_front();
    }
    plan_rows(*half_planned_);
    if (half_planned_->planned() == half_planned_->size()) {
      recorder_.tidy(*std::exchange(half_planned_, nullptr));
    }
  }
}

void Planner::plan_rows(PlannedBatch& batch) {
  batch.begin_stint(++turns_);
  Lanes::Lane& lane = lanes_.lane_of(lane_key(batch.terms()));
  do {
    const RowRef row{&batch, batch.begin_row()};
    const Turn turn{row, row.modules(), choose_class(batch[row.row], batch.terms()),
                    row.has_modules_elsewhere() ? most_shared_jobs_of_part_ : most_shared_jobs_, ++turns_};
    budget_.spend_on_trigger(turn.modules.size());
    prefetch_after(row, lane.coverage);
    if (open_windows_.is_worth_sharing(row.samples(), turn.modules)) {
      join_windows(turn);
    } else {
      cover_all(turn, lane);
    }
    if (!batch.is_open(row.row)) {
      recorder_.conclude(row);
    }
  } while (batch.planned() < batch.size() && !budget_.is_spent());
}

JobClass Planner::choose_class(const FetchBatch::Row& row, const FetchTerms& terms) {
  if (size_limit_.is_large(row.samples, row.all_modules)) {
    const uint64_t bytes = detector_.module_bytes(row.samples) * row.all_modules;
    lanes_.set_stripe_bytes(std::clamp(bytes / stripes_, least_stripe_bytes, job_bytes));
    return JobClass::bulk;
  }
  lanes_.set_stripe_bytes(std::nullopt);
  const bool floods = is_wide_flood_ && SizeLimit::is_wide(row.all_modules);
  // Triggers that were held back would cut the normal jobs short.
  const JobClass usual =
      floods || terms.held > deadline_slack || terms.only != nullptr ? JobClass::bulk : JobClass::normal;
  return row.has_share ? JobClass::reserved : usual;
}

void Planner::join_windows(const Turn& turn) {
  const SampleRange samples = turn.row.samples();
  for (const ModuleId module : turn.modules) {
    const JobClass job_class = shares_.class_of(module, turn.job_class);
    SharedWindow& window = open_windows_.find_or_open(turn.row, module, job_class, now_);
    turn.row.batch->add(window, true);
    if (window.plan->is_held_up(0)) {
      recorder_.note_held_up(turn.row);
    }
    window.job_class = turn.job_class;
    FetchBatch::Row& whole = (*window.plan)[0];
    const SampleRange had = whole.samples;
    for (const SampleRange added :
         {SampleRange{samples.begin, had.begin}, SampleRange{had.end, samples.end}}) {
      if (!added.empty()) {
        window.plan->hold_open(0);
        extensions_.push_back({&window, added, job_class});
      }
    }
    whole.id = std::max(whole.id, turn.row.id());
    whole.samples = {std::min(had.begin, samples.begin), std::max(had.end, samples.end)};
  }
  cover_extensions();
}

/// They take turns, a job at a time, so that all of their readout nodes work at once.
void Planner::cover_extensions() {
  for (; !extensions_.empty() && !budget_.is_spent(); extensions_.pop_front()) {
    const auto [window, range, job_class] = extensions_.front();
    const SampleIndex end = std::min(range.end, range.begin + job_samples_);
    const RowRef row = window->row();
    const Turn turn{row, row.modules(), window->job_class, window->most_shared_jobs, ++turns_};
    row.batch->begin_stint(turn.number);
    if (!row.sources().empty()) {
      row.sources().back().last_row = turn.number;
    }
    cover(turn, lanes_.lane_of(lane_key(row.batch->terms())),
          {window->module, {range.begin, end}, job_class});
    if (end < range.end) {
      extensions_.push_back({window, {end, range.end}, job_class});
    } else {
      recorder_.count_down(*window);
    }
  }
}

/// A window goes round its modules a job at a time, so that all of their readout nodes work at once.
void Planner::cover_all(const Turn& turn, Lanes::Lane& lane) {
  for (SampleRange rest = turn.row.samples(); !rest.empty(); rest.begin = rest.begin + job_samples_) {
    const SampleRange range{rest.begin, std::min(rest.end, rest.begin + job_samples_)};
    for (const ModuleId module : turn.modules) {
      cover(turn, lane, {module, range, shares_.class_of(module, turn.job_class)});
    }
  }
}

inline bool Planner::can_share(const Task& task, const Turn& turn, JobClass job_class) const {
  if (turn.row.batch->sources_in_hand() >= turn.most_shared_jobs) {
    return false;
  }
  return !task.keeps_waiting(turn.modules) || is_room_short_ ||
         ((task.packs != nullptr || task.job_class <= job_class) &&
          task.created - task.held <= now_ - turn.row.batch->terms().held + deadline_slack);
}

inline void Planner::use(const Turn& turn, Task& task) {
  if (std::exchange(task.last_row, turn.number) == turn.number) {
    return;
  }
  const bool waits = task.keeps_waiting(turn.modules);
  turn.row.batch->add(task, waits);
  if (waits) {
    task.last_trigger = std::max(task.last_trigger, turn.row.id());
    if (task.packs != nullptr) {
      recorder_.note_held_up(turn.row);
    }
  }
}

void Planner::cover(const Turn& turn, Lanes::Lane& lane, Lanes::Request wanted) {
  while (!wanted.range.empty()) {
    budget_.spend(1);
    auto [range, task] = lane.coverage.first_stretch(wanted.module, wanted.range);
    Lanes::Request slice{wanted.module, range, wanted.job_class, wanted.links};
    const bool is_shared =
        task != nullptr && can_share(*task, turn, slice.job_class) &&
        (slice.links == nullptr || task->asks_again_for(*slice.links, detector_.links_of(slice.module))) &&
        (!task->has_gaps || task->passing.empty() || take_despite_gaps(*task, turn, lane, slice));
    if (!is_shared) {
      task = &lanes_.request(lane, turn.row.id(), turn.row.batch->terms().held, slice);
      lane.coverage.assign(slice.range, *task);
      if (turn.job_class == JobClass::normal && lane.key.depth == 0) {
        shares_.charge(slice.module, slice.range.size(), turn.row.samples().size());
      }
    }
    use(turn, *task);
    wanted.range.begin = slice.range.end;
  }
}

bool Planner::take_despite_gaps(const Task& task, const Turn& turn, const Lanes::Lane& lane,
                                Lanes::Request& slice) {
  const LinkRange module = detector_.links_of(slice.module);
  const FetchTerms& terms = turn.row.batch->terms();
  const Lack lack = first_lack(task, turn.row, module, slice.range);
  budget_.spend(1 + length_of(lack.links));
  slice.range = lack.range;
  if (lack.links.empty()) {
    return true;
  }
  if (lack.links == (slice.links != nullptr ? *slice.links : wanted_links(terms, module))) {
    return false;  // The task has nothing to share, and a new one takes its place.
  }
  cover(turn, lanes_.lane_of(lane_key(terms, lane.key.depth + 1)),
        {slice.module, slice.range, slice.job_class, &lack.links});
  return true;
}

}  // namespace pluck
