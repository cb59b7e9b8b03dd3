#include "trigger/shard/planning/task_gaps.h"

#include <algorithm>

namespace pluck {
namespace {

bool is_lasting(const Gap& gap) {
  return gap.reason != GapReason::not_arrived && gap.reason != GapReason::readout_unreachable;
}

/// Whether the row asks again for these samples, wherever it uses their task.
bool asks_again(RowRef row, const Task::PassingGaps& passing) {
  return passing.round <= row.batch->round();
}

/// Calls `visit` with each of the merged gaps that reaches into the range. Links without gaps cost nothing.
void for_each_gap(const std::vector<Gap>& gaps, LinkRange links, SampleRange range, auto visit) {
  const auto end_of = [](const Gap& gap) { return std::pair(gap.link, gap.range.end); };
  for (auto gap = std::ranges::lower_bound(gaps, links.begin, {}, &Gap::link);
       gap != gaps.end() && gap->link < links.end;) {
    const LinkId link = gap->link;
    for (gap = std::ranges::upper_bound(gap, gaps.end(), std::pair(link, range.begin), {}, end_of);
         gap != gaps.end() && gap->link == link && gap->range.begin < range.end; ++gap) {
      visit(*gap);
    }
    gap = std::ranges::upper_bound(gap, gaps.end(), link, {}, &Gap::link);
  }
}

/// A very large trigger has a job for every module many times over, so the other modules must cost nothing.
void add_gaps(const std::vector<Gap>& gaps, RowRef row, const Geometry& detector, std::vector<Gap>& missing) {
  if (gaps.empty()) {
    return;
  }
  const std::span<const ModuleId> modules = row.modules();
  const auto first = std::ranges::lower_bound(modules, detector.module_of(gaps.front().link));
  const auto end = std::ranges::upper_bound(modules, detector.module_of(gaps.back().link));
  for (const ModuleId module : std::ranges::subrange(first, end)) {
    add_gaps(gaps, detector.links_of(module), row.samples(), missing);
  }
}

}  // namespace

void note_gaps(Task& task, std::vector<Gap> gaps, uint64_t round) {
  task.has_gaps = task.has_gaps || !gaps.empty();
  const auto passing = std::ranges::partition(gaps, is_lasting);
  if (passing.begin() != gaps.begin()) {
    task.gaps.insert(task.gaps.end(), gaps.begin(), passing.begin());
    merge_gaps(task.gaps);
  }
  if (!passing.empty()) {
    task.passing.push_back({round, {passing.begin(), passing.end()}});
    merge_gaps(task.passing.back().gaps);
  }
}

Lack first_lack(const Task& task, RowRef row, LinkRange links, SampleRange range) {
  Lack lack{range};
  const auto note = [&](const Gap& gap) {
    const bool lacks_first = gap.range.contains(range.begin);
    lack.range.end = std::min(lack.range.end, lacks_first ? gap.range.end : gap.range.begin);
    if (lacks_first) {
      lack.links.add({gap.link, gap.link + 1});
    }
  };
  for (const Task::PassingGaps& passing : task.passing) {
    if (asks_again(row, passing)) {
      for_each_gap(passing.gaps, links, lack.range, note);
    }
  }
  return lack;
}

void add_gaps(const Task& task, RowRef row, const Geometry& detector, std::vector<Gap>& missing) {
  add_gaps(task.gaps, row, detector, missing);
  for (const Task::PassingGaps& passing : task.passing) {
    if (!asks_again(row, passing)) {
      add_gaps(passing.gaps, row, detector, missing);
    }
  }
}

void add_gaps(const std::vector<Gap>& gaps, LinkRange links, SampleRange range, std::vector<Gap>& missing) {
  for_each_gap(gaps, links, range,
               [&](const Gap& gap) { missing.push_back({gap.link, gap.range & range, gap.reason}); });
}

}  // namespace pluck
