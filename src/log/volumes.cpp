#include "log/volumes.h"

#include <ranges>

#include "log/archive_places.h"
#include "log/dumps.h"
#include "log/hole.h"

namespace pluck {
namespace {

constexpr uint64_t beyond_all_triggers = max_trigger_number + 1;

Range<VolumeId> only(VolumeId id) {
  return {id, id + 1};
}

void widen(RangeSet<BlobId>& lost, Range<BlobId> packs) {
  lost.add(packs);
  std::vector<Range<BlobId>>& ranges = lost.ranges;
  if (ranges.size() <= max_lost_ranges) {
    return;
  }
  const auto hole_before = [&](size_t place) {
    const auto [below, above] = std::pair(ranges[place - 1].end, ranges[place].begin);
    return below.writer == above.writer ? above.serial - below.serial : UINT64_MAX;
  };
  const size_t place = std::ranges::min(std::views::iota(size_t{1}, ranges.size()), {}, hole_before);
  lost.add({ranges[place - 1].end, ranges[place].begin});
}

bool has_waiting_volumes(const LogState& state, RunNumber run) {
  const auto is_its = [run](const LoggedVolume& volume) { return run_of(volume.id) == run; };
  return std::ranges::any_of(state.volumes.waiting, is_its) ||
         std::ranges::any_of(state.volumes.dumps, is_its);
}

RangeSet<VolumeId> unarchived_dumps(const LogState& state) {
  RangeSet<VolumeId> volumes;
  for (const OpenDump& dump : state.dumps.open) {
    volumes.add(only(volume_of(dump)));
  }
  for (const LoggedVolume& volume : state.volumes.dumps) {
    volumes.add(only(volume.id));
  }
  return volumes;
}

bool are_the_same(std::span<const ArchiveFolder> some, std::span<const ArchiveFolder> others) {
  return some.size() == 2 && some[0].id != some[1].id &&
         std::ranges::is_permutation(some, others, {}, &ArchiveFolder::id, &ArchiveFolder::id);
}

/// A page has the checksums of all earlier ones, so the last one stands for them.
Result<> compare(const Lineage& lineage, const LoggedVolume& logged, const VerifiedVolume& verified) {
  if (!logged.end) {
    return failure("it is not closed");
  }
  const auto name_of = [](const VolumeEnd& end) {
    return std::tie(end.page.id, end.page.checksum, end.position);
  };
  // If that page is lost, the volume ends with the next one of this history that is left.
  const LogPosition& last = verified.end.position;
  const bool ends_later = last.place.page > logged.end->position.place.page && lineage.includes(last);
  if (name_of(verified.end) != name_of(*logged.end) && !ends_later) {
    return failure("it ends with another page than the log's volume does");
  }
  if (verified.pages.begin > logged.first_page || !verified.pages.contains(logged.end->position.place.page)) {
    return failure("it lacks some of the pages from {} to {}", logged.first_page,
                   logged.end->position.place.page);
  }
  const bool is_of_dumps = is_dump_volume(number_of(logged.id));
  const uint64_t expected = is_of_dumps ? logged.dumps : logged.triggers.size();
  const uint64_t found = verified.records + (is_of_dumps ? 0 : verified.dumps);
  if ((expected > 0 && verified.triggers != logged.triggers) || found > expected ||
      (found < expected && !verified.lacks_records)) {
    return failure("it has {} records from trigger {} on, and the log has {} from trigger {} on",
                   verified.records, verified.triggers.begin, expected, logged.triggers.begin);
  }
  return {};
}

Result<> check(const LogState& state, VolumeId id, const VerifiedVolume& verified) {
  const RunNumber run = run_of(id);
  if (!are_the_same(verified.folders, state.volumes.folders)) {
    return failure("it is in other folders than the marked ones");
  }
  if (!state.lineage.includes(verified.verified_at)) {
    return failure("the storage folders were emptied or restored while it was written");
  }
  if (!verified.has_samples && !state.released.contains(run)) {
    return failure("it has no samples");
  }
  if (const LoggedVolume* logged = find_volume(state, id)) {
    return compare(state.lineage, *logged, verified);
  }
  if (state.volumes.archived.contains(id) || (number_of(id) == 1 && uncut_runs(state).contains(run))) {
    return {};
  }
  return failure("the log has no such volume");
}

void unlist(VolumeLog& volumes, Range<VolumeId> ids) {
  const auto is_meant = [ids](const LoggedVolume& volume) { return ids.contains(volume.id); };
  std::erase_if(volumes.waiting, is_meant);
  std::erase_if(volumes.dumps, is_meant);
}

void take_off_the_list(LogState& state, VolumeId id, uint64_t records) {
  VolumeLog& volumes = state.volumes;
  const RunNumber run = run_of(id);
  const LoggedVolume* logged = find_volume(state, id);
  // No record names a pack with one of the numbers beside it. A deposed leader may have had some stored.
  const Range<VolumeId> with_unused{number_of(id) == 1 ? volumes_of(run).begin : id,
                                    logged == nullptr || logged->is_last ? volumes_of(run).end : id + 1};
  const RangeSet<VolumeId> others =
      RangeSet<VolumeId>{{with_unused}} - unarchived_dumps(state) - volumes.archived;
  volumes.archived.add(others);
  volumes.archived.add(only(id));
  volumes.freeable.volumes.add(others);
  volumes.freeable.volumes.remove(only(id));
  if (logged == nullptr && state.dumps.uncut_runs.contains(run)) {
    volumes.freeable.volumes.remove(dump_volumes_of(run));
    state.dumps.uncut_runs.remove({run, run + 1});
  }
  volumes.records += run == state.run ? records : 0;
  unlist(volumes, only(id));
  note_volume_in(state, run, volumes.folders);
}

void spare_nothing_of(FreedPacks& packs, Range<VolumeId> volumes) {
  packs.volumes.add(volumes);
  packs.lossy.remove(volumes);
  if (packs.lossy.empty()) {
    packs.lost = {};
  }
}

/// A report may be older than the last one, so it never takes back what that allowed.
void allow_freeing(FreedPacks& packs, Range<VolumeId> ids, const RangeSet<BlobId>& lost) {
  if (lost.empty()) {
    spare_nothing_of(packs, ids);
  } else if (!packs.volumes.contains(ids.begin)) {
    packs.volumes.add(ids);
    packs.lossy.add(ids);
    for (const Range<BlobId> range : lost.ranges) {
      widen(packs.lost, range);
    }
  }
}

}  // namespace

void add_lost(RangeSet<BlobId>& lost, const BlobId& pack) {
  widen(lost, {pack, {pack.writer, pack.serial + 1}});
}

bool is_cut(const LogState& state, RunNumber run) {
  return has_waiting_volumes(state, run) || state.volumes.archived.overlaps(volumes_of(run));
}

const LoggedVolume* find_volume(const LogState& state, VolumeId id) {
  const std::vector<LoggedVolume>& listed =
      is_dump_volume(number_of(id)) ? state.volumes.dumps : state.volumes.waiting;
  const auto found = std::ranges::find(listed, id, &LoggedVolume::id);
  return found == listed.end() ? nullptr : &*found;
}

std::optional<VolumeId> unarchived_volume_of(const LogState& state, TriggerId trigger) {
  const RunNumber run = run_of(trigger);
  for (const LoggedVolume& volume : std::views::reverse(state.volumes.waiting)) {
    if (run_of(volume.id) == run && volume.triggers.contains(number_of(trigger))) {
      return volume.id;
    }
  }
  return state.volumes.archived.overlaps(volumes_of(run)) ? std::nullopt : std::optional(volume_id(run, 1));
}

bool is_in_closed_volume(const LogState& state, TriggerId trigger) {
  const std::optional<VolumeId> id = unarchived_volume_of(state, trigger);
  const LoggedVolume* volume = id ? find_volume(state, *id) : nullptr;
  return !id || (volume != nullptr && volume->end);
}

RangeSet<RunNumber> whole_runs_in(const RangeSet<VolumeId>& volumes) {
  RangeSet<RunNumber> runs;
  for (const auto [begin, end] : volumes.ranges) {
    runs.add({run_of(begin) + (number_of(begin) == 0 ? 0 : 1), run_of(end)});
  }
  return runs;
}

bool is_wholly_archived(const LogState& state, RunNumber run) {
  return whole_runs_in(state.volumes.archived).contains(run);
}

RangeSet<RunNumber> uncut_runs(const LogState& state) {
  RangeSet<RunNumber> runs;
  runs.add({RunNumber{1}, state.run + (has_stopped(state, state.run) ? 1 : 0)});
  for (const LoggedVolume& volume : state.volumes.waiting) {
    runs.remove({run_of(volume.id), run_of(volume.id) + 1});
  }
  for (const Range<VolumeId> dumps : unarchived_dumps(state).ranges) {
    runs.remove({run_of(dumps.begin), run_of(dumps.begin) + 1});
  }
  return runs - state.skipped - state.draining - whole_runs_in(state.volumes.archived);
}

std::optional<PageNumber> first_unarchived_page(const LogState& state) {
  const std::vector<LoggedVolume>& waiting = state.volumes.waiting;
  std::optional<PageNumber> first =
      waiting.empty() ? std::nullopt : std::optional(waiting.front().first_page);
  const auto need = [&](PageNumber page) { first = std::min(page, first.value_or(page)); };
  for (const LoggedVolume& volume : state.volumes.dumps) {
    need(volume.first_page);
  }
  for (const OpenDump& dump : state.dumps.open) {
    if (!dump.written_at) {
      need(dump.accepted_in);
    }
  }
  return first;
}

const LoggedVolume* open_volume(const LogState& state) {
  const std::vector<LoggedVolume>& waiting = state.volumes.waiting;
  return waiting.empty() || waiting.back().is_cut() ? nullptr : &waiting.back();
}

void open_first_volume(LogState& state, DetectorTime now) {
  PLUCK_CHECK(is_open(state.phase) && open_volume(state) == nullptr &&
              !has_waiting_volumes(state, state.run));
  state.volumes.waiting.push_back({.id = volume_id(state.run, 1),
                                   .first_page = state.run_page,
                                   .triggers = {1, beyond_all_triggers},
                                   .opened_at = now,
                                   .bytes = state.counts.bytes_fetched});
}

void cut_volume(LogState& state, PageNumber page, DetectorTime now) {
  PLUCK_CHECK(open_volume(state) != nullptr && run_of(open_volume(state)->id) == state.run);
  std::vector<LoggedVolume>& waiting = state.volumes.waiting;
  const uint64_t next = state.counts.accepted + 1;
  waiting.back().triggers.end = next;
  waiting.push_back({.id = waiting.back().id + 1,
                     .first_page = page,
                     .triggers = {next, beyond_all_triggers},
                     .opened_at = now});
}

void cut_last_volume(LogState& state) {
  if (open_volume(state) != nullptr) {
    LoggedVolume& last = state.volumes.waiting.back();
    PLUCK_CHECK(run_of(last.id) == state.run);
    last.triggers.end = state.counts.accepted + 1;
    last.is_last = true;
  }
}

void count_volume_bytes(LogState& state, uint64_t bytes) {
  if (std::vector<LoggedVolume>& waiting = state.volumes.waiting; !waiting.empty() && !waiting.back().end) {
    waiting.back().bytes += bytes;
  }
}

Result<> note_verified(LogState& state, VolumeId id, const VerifiedVolume& verified) {
  PLUCK_TRY(check(state, id, verified));
  if (!state.volumes.archived.contains(id)) {
    take_off_the_list(state, id, verified.has_samples ? verified.records : 0);
  }
  if (state.released.contains(run_of(id))) {
    spare_nothing_of(state.volumes.freeable, only(id));
  } else if (verified.lost_pages.empty()) {
    allow_freeing(state.volumes.freeable, only(id), verified.lost_packs);
    // No dump has the first number, so that is left over only if the run was archived whole, with its dumps.
    if (const Range<VolumeId> dumps = dump_volumes_of(run_of(id));
        state.volumes.archived.contains(dumps.begin) && !state.volumes.freeable.has_all_of(dumps.begin)) {
      allow_freeing(state.volumes.freeable, dumps, verified.lost_packs);
    }
  }
  return {};
}

void order_freed(LogState& state, FreedPacks packs) {
  const RangeSet<RunNumber> runs = whole_runs_in(packs.volumes - packs.lossy) - state.released;
  state.archived.add(runs);
  state.released.add(runs);
  state.volumes.freed = std::move(packs);
}

Result<> check_can_archive_whole(const LogState& state, RunNumber run, bool archive_is_on) {
  if (has_waiting_volumes(state, run) && archive_is_on) {
    return failure("the cluster is archiving run {} by itself; see `pluck status`", run);
  }
  if (has_waiting_volumes(state, run) && state.volumes.archived.overlaps(volumes_of(run))) {
    return failure(
        "a part of run {} is in the cluster's archive; put `[archive]` back to have the rest follow", run);
  }
  return {};
}

void note_released(LogState& state, RunNumber run, bool is_archived) {
  VolumeLog& volumes = state.volumes;
  if (is_archived) {
    unlist(volumes, volumes_of(run));
    state.dumps.uncut_runs.remove({run, run + 1});
    volumes.archived.add(volumes_of(run));
  }
  for (const Range<VolumeId> range : (volumes.archived & RangeSet<VolumeId>{{volumes_of(run)}}).ranges) {
    spare_nothing_of(volumes.freeable, range);
    spare_nothing_of(volumes.freed, range);
  }
}

}  // namespace pluck
