// What a task's gaps mean for the triggers that use it.
//
// A gap is *passing* if a later fetch may get the samples after all, because their link had stalled or their
// node was out of reach. A batch whose planning begins after such a gap was reported asks again for just
// those links, and takes the others from the task. Its records have the new answer in place of the old gap.
#pragma once

#include <vector>

#include "trigger/shard/planning/planned_batch.h"

namespace pluck {

/// Adds the gaps of a report that came in this round.
void note_gaps(Task& task, std::vector<Gap> gaps, uint64_t round);

/// The first part of a range throughout which the same links must be asked for again.
struct Lack {
  SampleRange range;
  RangeSet<LinkId> links;
};
/// For a row that takes these links, which are of one module, from the task.
Lack first_lack(const Task& task, RowRef row, LinkRange links, SampleRange range);

/// Adds those of the task's gaps that the row's record lists.
void add_gaps(const Task& task, RowRef row, const Geometry& detector, std::vector<Gap>& missing);
/// Adds the parts of merged gaps that lie within these links and samples.
void add_gaps(const std::vector<Gap>& gaps, LinkRange links, SampleRange range, std::vector<Gap>& missing);

}  // namespace pluck
