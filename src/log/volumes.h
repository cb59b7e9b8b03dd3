// The life of a volume, as changes to the log's state: open, cut, closed, archived, freed (format/volume.h).
#pragma once

#include "core/result.h"
#include "format/archive_messages.h"
#include "format/page.h"

namespace pluck {

/// Of FreedPacks::lost and VerifiedVolume::lost_packs.
inline constexpr size_t max_lost_ranges = 64;

/// The set may gain other packs too, first those between the nearest two of one writer.
void add_lost(RangeSet<BlobId>& lost, const BlobId& pack);

/// Whether the run is archived volume by volume.
bool is_cut(const LogState& state, RunNumber run);
/// Whether the folders must be seen from two hosts.
bool has_several_storage_hosts(const Config& config, const LogState& state);
/// Null unless it is waiting.
const LoggedVolume* find_volume(const LogState& state, VolumeId id);
/// Nothing once the trigger's volume is archived, and its packs may be gone.
std::optional<VolumeId> unarchived_volume_of(const LogState& state, TriggerId trigger);
/// Whether the trigger's volume can gain no record.
bool is_in_closed_volume(const LogState& state, TriggerId trigger);
/// The runs of which the set has every volume.
RangeSet<RunNumber> whole_runs_in(const RangeSet<VolumeId>& volumes);
/// Whether none of the run's volumes can gain a record.
bool is_closed(const LogState& state, RunNumber run);
bool is_wholly_archived(const LogState& state, RunNumber run);
/// The stopped runs that were never cut, and are not archived.
RangeSet<RunNumber> uncut_runs(const LogState& state);
/// Whether the run may have dumps that were saved before it was cut, and that no report has named yet. They
/// are archived along with its first volume.
bool has_unlisted_dumps(const LogState& state, RunNumber run);
/// The numbers of all volumes of dumps so far.
Range<uint32_t> dump_numbers(const DumpLog& dumps);
/// Whether the volume of a saved dump is one of those.
bool is_unlisted(const LogState& state, VolumeId dumps);
/// The lowest page that a waiting or unsettled volume has. One that accepts a dump counts until that is
/// written, since a new leader doubts all times of a freed page's windows.
std::optional<PageNumber> first_unarchived_page(const LogState& state);

/// Null if no volume takes triggers.
const LoggedVolume* open_volume(const LogState& state);
bool can_open_first_volume(const LogState& state);
/// Lists the first volume of the latest run, with all that the run has so far.
void open_first_volume(LogState& state, DetectorTime now);
/// Later triggers belong to a new volume, which begins in `page`.
void cut_volume(LogState& state, PageNumber page, DetectorTime now);
/// The latest run takes no more triggers.
void cut_last_volume(LogState& state);
/// Adds to the size of the newest volume, unless that is closed.
void count_volume_bytes(LogState& state, uint64_t bytes);

/// Compares what an archiver has verified with the log's own word on the volume, and notes it as archived
/// only if they agree (S9). For a volume that is archived already it notes what is no longer lost.
/// It lets no volume be freed that the report does not name.
Result<> note_verified(LogState& state, VolumeId id, const VerifiedVolume& verified);
/// Orders these packs to be deleted. A run that has none left counts as released to the archive.
void order_freed(LogState& state, FreedPacks packs);
/// Whether the run may be archived to its end by an operator's command.
Result<> check_can_archive_whole(const LogState& state, RunNumber run, bool archive_is_on);
/// An operator has released the run, and so accepted its losses. `is_archived`: all of it went to an archive.
void note_released(LogState& state, RunNumber run, bool is_archived);
/// Before that, if the copies lack something. It may be repeated, for what has come back since.
void note_loss_accepted(LogState& state, RunNumber run);
/// Version 4 did not log which of its releases had accepted a loss, so each counts as one that has.
void doubt_earlier_releases(LogState& state);
/// A page that was given up is spared until a report names it as verified.
void note_archived_pages(LogState& state, const ArchivedLog& archived);
bool has_accepted_loss(const LogState& state, RunNumber run);
/// Which those are is known only once the run's last volume is archived, and each of its dumps is named or
/// given up.
void free_unused_dump_numbers(LogState& state, RunNumber run);

}  // namespace pluck
