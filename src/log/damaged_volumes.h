// What the log remembers of records that lacked samples when they left the storage nodes. Their entries say
// `complete`, and the manifests that know better may be on tape, or in exports. Only format 6 keeps it.
#pragma once

#include "format/lost_records_message.h"
#include "format/page.h"

namespace pluck {

/// Every page repeats them. Beyond this the oldest are known only roughly.
inline constexpr size_t max_damaged_ranges = 256;

DamagedRecords as_damaged(RunNumber run, const RangeSet<uint64_t>& numbers);
/// The numbers of the run's triggers among these.
RangeSet<uint64_t> numbers_in(const RangeSet<TriggerId>& triggers, RunNumber run);

/// Replaces what was known of these volumes, which are one or all of a run.
void note_damaged(LogState& state, Range<VolumeId> volumes, const DamagedRecords& records);
bool list_the_same_damage(const VolumeLog& one, const VolumeLog& other);
DamagedRecords damaged_of(const LogState& state, RunNumber run);

/// Whether a record has lost samples since it was called `saved`, by the log and by what a monitor has told,
/// if one has. Nothing if that cannot be told.
std::optional<bool> has_lost_samples_since(const LogState& state, const LostRecords* told, TriggerId trigger);
/// For Head::suspects. Its cost does not grow with the loss.
RangeSet<TriggerId> suspects_among(const LogState& state, const LostRecords* told);

}  // namespace pluck
