#include "trigger/shard/planning/recorder.h"

#include "trigger/shard/planning/task_gaps.h"

namespace pluck {
namespace {

/// What a job's pack costs the leader's thread to put into a page, in the units of a Budget.
constexpr uint64_t work_per_pack = 8;
/// What a unit of a Budget costs in a CatchUpQueue. It leaves nearly all of the leader's time to new
/// triggers.
constexpr Duration catch_up_time = 2us;
/// How often the rows that are held up are tried for an interim piece.
constexpr Duration interim_interval = 100ms;

bool is_within(LinkRange links, const RangeSet<LinkId>& set) {
  const auto found = std::ranges::upper_bound(set.ranges, links.begin, {}, &LinkRange::end);
  return found != set.ranges.end() && found->begin <= links.begin && links.end <= found->end;
}

/// It is asked for each row that waits, ten times a second, and a set may have a range for each link.
bool awaits_only(Task& task, const SharedLinks& links) {
  if (task.judged_for != links) {
    task.judged_for = links;
    task.awaits_only_those = std::ranges::all_of(task.awaited.links.ranges,
                                                 [&](LinkRange range) { return is_within(range, *links); });
  }
  return task.awaits_only_those;
}

}  // namespace

Recorder::Recorder(const Geometry& detector, size_t groups, Budget& budget)
    : detector_(detector), budget_(budget), late_uses_(detector, groups), interim_queue_(detector, 1) {}

void Recorder::begin_round(uint64_t round, Instant now, Duration yielded, PieceBatch& pieces) {
  round_ = round;
  now_ = now;
  yielded_ += yielded;
  pieces_ = &pieces;
}

PlannedBatch& Recorder::add(FetchBatch rows) {
  return **batches_.insert(std::make_unique<PlannedBatch>(std::move(rows), round_)).first;
}

void Recorder::tidy(PlannedBatch& batch) {
  if (&batch == released_) {
    return;  // Its turn comes once its closed rows have their pieces.
  }
  if (batch.is_done()) {
    batches_.erase(&batch);
  } else if (batch.is_sparse()) {
    budget_.spend(batch.size());
    batch.compact();
    for (RowRef row{&batch}; row.row < batch.size(); ++row.row) {
      for (auto* rows : {&held_up_, &parked_}) {
        if (const auto found = rows->find(row.id()); found != rows->end()) {
          found->second = row;
        }
      }
    }
  }
}

void Recorder::on_progress(Task& task, Progress& progress) {
  const bool is_retry = task.packs != nullptr || task.only != nullptr;
  if (task.packs != nullptr) {
    progress.packs.insert(progress.packs.end(), task.packs->begin(), task.packs->end());
  }
  if (progress.taken != nullptr) {
    PLUCK_CHECK(task.packs == nullptr);
    task.taken = std::move(progress.taken);
    progress.packs.insert(progress.packs.end(), task.taken->packs.begin(), task.taken->packs.end());
  }
  task.pack_count = progress.packs.size();
  task.packs = std::make_shared<const std::vector<PackRef>>(std::move(progress.packs));
  note_gaps(task, std::move(progress.gaps), round_);
  task.awaited = std::move(progress.awaited);
  task.judged_for = nullptr;
  task.is_awaiting = !task.awaited.modules.empty();
  if (std::vector<UseRef> uses = std::exchange(task.dependants, {}); is_retry) {
    late_uses_.add(task.group, task.end, std::move(uses));
  } else {
    to_release_.insert(to_release_.end(), uses.begin(), uses.end());
  }
}

bool Recorder::release_uses() {
  while (!budget_.is_spent()) {
    if (concluded_ < closed_.size()) {
      conclude({released_, closed_[concluded_++]});
    } else if (released_ != nullptr) {
      closed_.clear();
      concluded_ = 0;
      tidy(*std::exchange(released_, nullptr));
    } else if (!to_release_.empty()) {
      const UseRef use = to_release_.front();
      to_release_.pop_front();
      release(use);
    } else {
      return true;
    }
  }
  return false;
}

void Recorder::release(UseRef ref) {
  PlannedBatch& batch = *ref.batch;
  const SampleSource& source = batch.source_of(ref.use);
  const Task* task = source.is_window ? nullptr : static_cast<const Task*>(&source);
  const auto goes_on_waiting = [&](uint32_t row) {
    budget_.spend(1);
    if (task == nullptr || !task->is_awaiting || !task->keeps_waiting(batch.modules_of(row))) {
      return false;
    }
    budget_.spend(batch.modules_of(row).size());
    note_held_up({&batch, row});
    return true;
  };
  batch.release(ref.use, goes_on_waiting, closed_);
  if (batch.window() == nullptr) {
    released_ = &batch;
  } else if (!closed_.empty()) {
    closed_.clear();
    finish(*batch.window());
  }
}

void Recorder::count_down(SharedWindow& window) {
  budget_.spend(1);
  if (window.plan->count_down(0)) {
    finish(window);
  }
}

Instant Recorder::next_due() const {
  if (released_ != nullptr || !to_release_.empty()) {
    return now_;
  }
  return late_uses_.empty() ? never : late_uses_.next_due() + yielded_;
}

void Recorder::catch_up(const SharedLinks& silent) {
  const auto release_late = [this](const std::vector<UseRef>& uses) {
    const int64_t before = budget_.left();
    to_release_.insert(to_release_.end(), uses.begin(), uses.end());
    release_uses();
    return catch_up_time * (before - budget_.left());
  };
  while (!budget_.is_spent() && late_uses_.take_due(now_ - yielded_, release_late)) {
  }
  if (silent == nullptr) {
    return;
  }
  if (std::exchange(parked_for_, silent) != silent) {
    held_up_.merge(parked_);
  }
  if (interim_queue_.empty() && now_ >= interim_queued_at_ + interim_interval) {
    interim_queued_at_ = now_;
    for (const auto& [id, row] : held_up_) {
      interim_queue_.add(0, row.samples().end, id);
    }
  }
  const auto attempt = [&](TriggerId id) {
    const int64_t before = budget_.left();
    try_interim(id, silent);
    return catch_up_time * (before - budget_.left());
  };
  while (!budget_.is_spent() && interim_queue_.take_due(now_ - yielded_, attempt)) {
  }
}

void Recorder::note_held_up(RowRef row) {
  if (!row.batch->hold_up(row.row) || row.batch->terms().only != nullptr) {
    return;
  }
  if (row.batch->window() == nullptr) {
    held_up_[row.id()] = row;
    return;
  }
  for (const UseRef use : row.batch->window()->dependants) {
    for (const uint16_t waiting : use.batch->waiting_in(use.use)) {
      note_held_up({use.batch, waiting});
    }
  }
}

/// Of its tasks.
bool Recorder::has_all_but(RowRef row, const SharedLinks& links) {
  budget_.spend(1 + row.sources().size());
  return std::ranges::all_of(row.sources(), [&](SampleSource& source) {
    if (source.is_window) {
      return true;
    }
    auto& task = static_cast<Task&>(source);
    return !task.keeps_waiting(row.modules()) || (task.packs != nullptr && awaits_only(task, links));
  });
}

void Recorder::try_interim(TriggerId id, const SharedLinks& silent) {
  const auto found = held_up_.find(id);
  if (found == held_up_.end() || !has_all_but(found->second, silent)) {
    return;
  }
  const RowRef row = found->second;
  // With no link on a node that answers, there is no claim to end. The trigger goes on counting against the
  // hold, so that no more are taken than its nodes could keep (A1).
  const auto is_all_silent = [&](ModuleId module) { return is_within(detector_.links_of(module), *silent); };
  if (!row.has_modules_elsewhere() && std::ranges::all_of(row.modules(), is_all_silent)) {
    parked_.insert(held_up_.extract(found));
    return;
  }
  for (SampleSource& source : row.sources()) {
    auto* window = source.is_window ? static_cast<SharedWindow*>(&source) : nullptr;
    if (window != nullptr && !window->is_finished() && window->listed_but != silent) {
      if (!window->is_closed || !has_all_but(window->row(), silent)) {
        return;
      }
      list_packs(*window);
      window->listed_but = silent;
    }
  }
  add_piece(row, silent);
  held_up_.erase(found);
}

void Recorder::list_packs(SharedWindow& window) {
  const RowRef row = window.row();
  window.last_round = 0;
  window.missing.clear();
  std::vector<Task*> tasks;
  for (SampleSource& source : row.sources()) {
    tasks.push_back(static_cast<Task*>(&source));
  }
  // Each extension of the window may have added the same task.
  absl::flat_hash_set<const Task*> seen(tasks.size());
  std::erase_if(tasks, [&](const Task* task) { return !seen.insert(task).second; });
  for (const Task* task : tasks) {
    if (task->has_gaps) {
      add_gaps(*task, row, detector_, window.missing);
    }
  }
  window.listed = WindowPacks(std::move(tasks), window.module);
  window.packs = window.listed.list();
  budget_.spend(row.sources().size() + window.packs->size() + window.missing.size());
  merge_gaps(window.missing);
}

void Recorder::finish(SharedWindow& window) {
  list_packs(window);
  window.plan.reset();
  const std::vector<UseRef> uses = std::exchange(window.dependants, {});
  to_release_.insert(to_release_.end(), uses.begin(), uses.end());
}

bool Recorder::add_use(SampleSource& source, uint32_t packs, uint32_t place) {
  std::vector<PackUse>& uses = pieces_->uses;
  PieceBatch::Piece& piece = pieces_->pieces.back();
  const bool is_new = std::exchange(source.last_round, round_) != round_;
  if (is_new || source.use_place < uses.size() - piece.uses || uses[source.use_place].count != packs) {
    source.use_place = uses.size();
    uses.push_back({source.packs, packs, static_cast<uint32_t>(source.packs->size())});
    ++piece.uses;
  }
  uses[source.use_place].rows.add(place);
  return is_new;
}

/// A piece names a job's packs as one list, so its size does not grow with the hosts of a group. It is final
/// if `awaited` is null.
void Recorder::add_piece(RowRef row, const SharedLinks& awaited) {
  const FetchBatch::Row& own = (*row.batch)[row.row];
  std::vector<PieceBatch::Piece>& pieces = pieces_->pieces;
  if (pieces.empty() || pieces.back().fetch != own.fetch || pieces.back().awaited != awaited) {
    pieces.push_back({.fetch = own.fetch, .awaited = awaited});
  }
  pieces.back().rows.add(own.place);
  std::vector<Gap> missing;
  for (SampleSource& source : row.sources()) {
    if (source.is_window) {
      const auto& window = static_cast<const SharedWindow&>(source);
      PLUCK_CHECK(awaited != nullptr || window.is_finished());
      add_use(source, window.listed.needed_from(row.samples().begin), own.place);
      // Putting a list into a page is the leader's work, and is paid for here.
      budget_.spend(window.listed.is_new_to(round_) ? window.packs->size() : 0);
      if (!window.missing.empty()) {
        add_gaps(window.missing, detector_.links_of(window.module), row.samples(), missing);
      }
      continue;
    }
    const auto& task = static_cast<const Task&>(source);
    PLUCK_CHECK(task.packs != nullptr);
    PLUCK_CHECK(!task.is_awaiting || awaited != nullptr || !task.keeps_waiting(row.modules()));
    if (task.pack_count > 0 && add_use(source, task.pack_count, own.place) && task.pack_count > 1) {
      budget_.spend(work_per_pack * task.pack_count);
    }
    if (task.has_gaps) {
      add_gaps(task, row, detector_, missing);
    }
  }
  budget_.spend_on_trigger(row.sources().size() + missing.size());
  if (awaited != nullptr) {
    std::erase_if(missing, [&](const Gap& gap) { return gap.range.empty() || awaited->contains(gap.link); });
  }
  if (!missing.empty()) {
    pieces_->gaps.push_back({own.place, std::move(missing)});
    ++pieces.back().gaps;
  }
}

void Recorder::conclude(RowRef row) {
  add_piece(row, nullptr);
  if (row.batch->is_held_up(row.row)) {
    held_up_.erase(row.id());
    parked_.erase(row.id());
  }
  row.batch->retire();
}

}  // namespace pluck
