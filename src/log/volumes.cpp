#include "log/volumes.h"

#include <ranges>
#include <set>

#include "log/archive_places.h"
#include "log/damaged_volumes.h"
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

/// Version 4 called all dumps of an uncut run archived along with it, even those that a lost page had hidden.
bool has_dumps_archived_unseen(const VolumeLog& volumes, RunNumber run) {
  const VolumeId unused = dump_volumes_of(run).end - 1;
  return volumes.archived.contains(unused) && !volumes.freeable.has_all_of(unused);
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

void spare_nothing_of(FreedPacks& packs, Range<VolumeId> volumes) {
  packs.volumes.add(volumes);
  packs.lossy.remove(volumes);
  if (packs.lossy.empty()) {
    packs.lost = {};
  }
}

/// They hold back a release, which is an order at once.
void repeat_accepted_losses(VolumeLog& volumes) {
  volumes.freed.accepted = volumes.freeable.accepted;
  volumes.freed.last_accepted = volumes.freeable.last_accepted;
  volumes.freed.given_up_pages = volumes.freeable.given_up_pages;
}

/// No record names a pack with one of these numbers. A deposed leader may have had some stored.
void free_unused(VolumeLog& volumes, const RangeSet<VolumeId>& numbers) {
  for (const Range<VolumeId> range : numbers.ranges) {
    volumes.archived.add(range);
    spare_nothing_of(volumes.freeable, range);
  }
}

void take_off_the_list(LogState& state, VolumeId id, uint64_t records) {
  VolumeLog& volumes = state.volumes;
  const RunNumber run = run_of(id);
  if (!is_dump_volume(number_of(id))) {
    const LoggedVolume* logged = find_volume(state, id);
    RangeSet<VolumeId> beside{{{number_of(id) == 1 ? volumes_of(run).begin : id,
                                logged == nullptr || logged->is_last ? dump_volumes_of(run).begin : id + 1}}};
    beside.remove(only(id));
    free_unused(volumes, beside);
  }
  volumes.archived.add(only(id));
  volumes.records += run == state.run ? records : 0;
  unlist(volumes, only(id));
  note_volume_in(state, run, volumes.folders);
}

/// A report may be older than the last one, so it never takes back what that allowed.
void allow_freeing(VolumeLog& volumes, VolumeId id, const RangeSet<BlobId>& lost) {
  PLUCK_CHECK(volumes.archived.contains(id));
  FreedPacks& packs = volumes.freeable;
  if (lost.empty()) {
    spare_nothing_of(packs, only(id));
  } else if (!packs.volumes.contains(id)) {
    packs.volumes.add(only(id));
    packs.lossy.add(only(id));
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

bool has_several_storage_hosts(const Config& config, const LogState& state) {
  std::set<std::string_view> hosts;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (std::ranges::count(state.retired, StorageId{node.index}) == 0) {
      hosts.insert(node.host);
    }
  }
  return hosts.size() > 1;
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

bool is_closed(const LogState& state, RunNumber run) {
  const auto is_open = [run](const LoggedVolume& volume) { return run_of(volume.id) == run && !volume.end; };
  return has_stopped(state, run) && !has_open_dump(state, run) &&
         std::ranges::none_of(state.volumes.waiting, is_open) &&
         std::ranges::none_of(state.volumes.dumps, is_open);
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
  for (const Range<VolumeId> archived : state.volumes.archived.ranges) {
    runs.remove({run_of(archived.begin), run_of(archived.end - 1) + 1});
  }
  return runs - state.skipped - state.draining;
}

bool has_unlisted_dumps(const LogState& state, RunNumber run) {
  return (state.dumps.uncut_runs.contains(run) || has_dumps_archived_unseen(state.volumes, run)) &&
         !state.volumes.freeable.volumes.contains(volume_id(run, 1));
}

Range<uint32_t> dump_numbers(const DumpLog& dumps) {
  const uint32_t first = first_dump_volume + (dumps.uses_first_number ? 0 : 1);
  return {first, first + dumps.volumes};
}

bool is_unlisted(const LogState& state, VolumeId dumps) {
  const RunNumber run = run_of(dumps);
  return has_unlisted_dumps(state, run) && dump_numbers(state.dumps).contains(number_of(dumps)) &&
         !unarchived_dumps(state).contains(dumps) &&
         (!state.volumes.archived.contains(dumps) || has_dumps_archived_unseen(state.volumes, run));
}

std::optional<PageNumber> first_unarchived_page(const LogState& state) {
  const std::vector<LoggedVolume>& waiting = state.volumes.waiting;
  std::optional<PageNumber> first =
      waiting.empty() ? std::nullopt : std::optional(waiting.front().first_page);
  const auto need = [&](PageNumber page) { first = std::min(page, first.value_or(page)); };
  for (const LoggedVolume& volume : state.volumes.dumps) {
    need(volume.first_page);
  }
  for (const LoggedVolume& volume : state.volumes.unsettled) {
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

bool can_open_first_volume(const LogState& state) {
  // An open dump may share its volume with an unlisted one, and no volume is listed in part.
  return is_open(state.phase) && open_volume(state) == nullptr &&
         state.volumes.waiting.size() < max_logged_volumes &&
         !(has_unlisted_dumps(state, state.run) && has_open_dump(state, state.run));
}

void open_first_volume(LogState& state, DetectorTime now) {
  PLUCK_CHECK(can_open_first_volume(state) && !has_waiting_volumes(state, state.run));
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
  const RunNumber run = run_of(id);
  const bool is_released = state.released.contains(run);
  if (has_dumps_archived_unseen(state.volumes, run)) {
    state.volumes.archived.remove(dump_volumes_of(run));
    state.dumps.uncut_runs.add({run, run + 1});
  }
  const bool owes_dumps = number_of(id) == 1 && has_unlisted_dumps(state, run);
  const bool knows_all = verified.lost_pages.empty() && (!owes_dumps || verified.unlisted);
  const auto note = [&](VolumeId volume, uint64_t records, const RangeSet<BlobId>& lost,
                        const DamagedRecords& damaged) {
    if (!state.volumes.archived.contains(volume)) {
      take_off_the_list(state, volume, verified.has_samples ? records : 0);
    }
    // Even a released run's volume lacks a lost page, which keeps the log until it is back or given up.
    if (knows_all) {
      allow_freeing(state.volumes, volume, is_released ? RangeSet<BlobId>() : lost);
    }
    if (!is_released) {
      note_damaged(state, only(volume),
                   state.volumes.freeable.has_all_of(volume) ? DamagedRecords() : damaged);
    }
  };
  if (owes_dumps && knows_all) {
    for (const VerifiedDumps& dumps : verified.unlisted.value()) {
      if (run_of(dumps.volume) == run && is_unlisted(state, dumps.volume)) {
        note(dumps.volume, dumps.records, dumps.lost_packs, dumps.damaged);
      }
    }
  }
  if (knows_all) {
    std::erase_if(state.volumes.unsettled, [id](const LoggedVolume& volume) { return volume.id == id; });
  } else if (!is_released && !state.volumes.archived.contains(id) &&
             state.volumes.unsettled.size() < max_logged_volumes && !verified.lost_pages.empty()) {
    const LoggedVolume* listed = find_volume(state, id);
    const LoggedVolume whole_run{.id = id,
                                 .first_page = verified.pages.begin,
                                 .triggers = verified.triggers,
                                 .is_last = true,
                                 .end = verified.end};
    state.volumes.unsettled.push_back(listed != nullptr ? *listed : whole_run);
  }
  note(id, verified.records, verified.lost_packs, verified.damaged);
  free_unused_dump_numbers(state, run);
  return {};
}

void order_freed(LogState& state, FreedPacks packs) {
  const RangeSet<RunNumber> runs = whole_runs_in(packs.volumes - packs.lossy) - state.released;
  state.archived.add(runs);
  state.released.add(runs);
  state.volumes.freed = std::move(packs);
  repeat_accepted_losses(state.volumes);
}

Result<> check_can_archive_whole(const LogState& state, RunNumber run, bool archive_is_on) {
  if (has_waiting_volumes(state, run) && archive_is_on) {
    return failure("the cluster is archiving run {} by itself; see `pluck status`", run);
  }
  if (!is_closed(state, run) && state.volumes.archived.overlaps(volumes_of(run))) {
    return failure(
        "run {} is archived in part, and the rest is not closed yet; repeat this once all of it has stopped "
        "and is saved, or put `[archive]` back",
        run);
  }
  return {};
}

void free_unused_dump_numbers(LogState& state, RunNumber run) {
  if (has_unlisted_dumps(state, run)) {
    return;
  }
  state.dumps.uncut_runs.remove({run, run + 1});
  if (const Range<VolumeId> all = dump_volumes_of(run); state.volumes.archived.contains(all.begin - 1)) {
    free_unused(state.volumes, RangeSet<VolumeId>{{all}} - unarchived_dumps(state) - state.volumes.archived);
  }
}

void note_loss_accepted(LogState& state, RunNumber run) {
  FreedPacks& freeable = state.volumes.freeable;
  freeable.accepted.add(RangeSet<VolumeId>{{volumes_of(run)}} - (freeable.volumes - freeable.lossy));
  freeable.last_accepted = {run, state.commands.count};
  repeat_accepted_losses(state.volumes);
}

void doubt_earlier_releases(LogState& state) {
  FreedPacks& freeable = state.volumes.freeable;
  if (state.version >= decltype(freeable.version_5)::added_in || state.released.empty()) {
    return;
  }
  for (const Range<RunNumber> runs : state.released.ranges) {
    freeable.accepted.add({volumes_of(runs.begin).begin, volumes_of(runs.end).begin});
  }
  freeable.given_up_pages = state.archived_pages;
  repeat_accepted_losses(state.volumes);
}

void note_archived_pages(LogState& state, const ArchivedLog& archived) {
  RangeSet<PageNumber>& given_up = state.volumes.freeable.given_up_pages;
  given_up = given_up - (archived.pages - archived.given_up);
  given_up.add(archived.given_up);
  given_up.coarsen(max_lost_ranges);
  repeat_accepted_losses(state.volumes);
  state.archived_pages.add(archived.pages);
}

bool has_accepted_loss(const LogState& state, RunNumber run) {
  return state.volumes.freed.accepted.overlaps(volumes_of(run));
}

void note_released(LogState& state, RunNumber run, bool is_archived) {
  VolumeLog& volumes = state.volumes;
  std::erase_if(volumes.unsettled, [run](const LoggedVolume& volume) { return run_of(volume.id) == run; });
  if (is_archived) {
    unlist(volumes, volumes_of(run));
    volumes.archived.add(volumes_of(run));
  }
  // Exports stand in for packs, but not for a lost page.
  const RangeSet<VolumeId> settled = is_archived ? volumes.archived : volumes.freeable.volumes;
  for (const Range<VolumeId> range : (settled & RangeSet<VolumeId>{{volumes_of(run)}}).ranges) {
    spare_nothing_of(volumes.freeable, range);
    spare_nothing_of(volumes.freed, range);
  }
  free_unused_dump_numbers(state, run);
}

}  // namespace pluck
