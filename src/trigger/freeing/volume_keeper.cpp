#include "trigger/freeing/volume_keeper.h"

#include "log/dumps.h"
#include "log/hole.h"
#include "log/volumes.h"
#include "trigger/freeing/cut_rule.h"

namespace pluck {
namespace {

constexpr Duration review_interval = 20ms;

}  // namespace

VolumeKeeper::VolumeKeeper(const TriggerContext& context, LogWriter& log, RunControl& runs,
                           const RunClock& clock, FirstUnsaved first_unsaved,
                           std::function<uint64_t()> common_room)
    : context_(context),
      log_(log),
      runs_(runs),
      clock_(clock),
      first_unsaved_(std::move(first_unsaved)),
      common_room_(std::move(common_room)),
      desk_(context, log, std::bind_front(&RunControl::note_archived_log, &runs)) {}

/// Volumes that were listed before the archive was switched off are still closed and freed.
Instant VolumeKeeper::step() {
  const Instant now = context_.world.now();
  if (now < next_review_) {
    return next_review_;
  }
  const bool is_on = context_.config.archive.is_on();
  const VolumeLog& volumes = log_.state().volumes;
  if (!is_on && volumes.waiting.empty() && volumes.dumps.empty() && log_.state().dumps.open.empty() &&
      volumes.freed == volumes.freeable) {
    return next_review_ = never;
  }
  next_review_ = now + review_interval;
  // Another page would undo a clean end.
  if (log_.state().ending != LogEnding::none) {
    return next_review_;
  }
  if (uncounted_bytes_ > 0) {
    count_volume_bytes(log_.change_state(), std::exchange(uncounted_bytes_, 0));
  }
  close_saved();
  if (is_on) {
    cut_if_due();
    desk_.step(first_unsaved_);
  }
  free_if_safe();
  return next_review_;
}

void VolumeKeeper::cut_if_due() {
  const LogState& state = log_.state();
  const LoggedVolume* open = open_volume(state);
  if (open == nullptr) {
    if (can_open_first_volume(state)) {
      open_first_volume(log_.change_state(), clock_.now());
      page_bytes_at_cut_ = log_.sealed_bytes();
    }
  } else if (is_time_to_cut(
                 {.age = std::chrono::abs(clock_.now() - open->opened_at),
                  .longest = context_.config.archive.volume_length,
                  .bytes = open->bytes,
                  .triggers = Range<uint64_t>{open->triggers.begin, state.counts.accepted + 1}.size(),
                  .room = room_for(*open),
                  .waiting = state.volumes.waiting.size()}) &&
             log_.can_commit()) {
    const DetectorTime now = clock_.now();
    cut_volume(log_.change_state(), log_.draft_page(), now);
    runs_.restate();
    if (state.phase == RunPhase::paused) {
      log_.append({state.run, now, PhaseChanged{state.phase}});
    }
    page_bytes_at_cut_ = log_.sealed_bytes();
  }
}

/// Control hosts have only pages, and may be the first to be full.
uint64_t VolumeKeeper::room_for(const LoggedVolume& open) const {
  const uint64_t room = common_room_();
  const uint64_t more_volumes = context_.blobs.log_room() / (log_.sealed_bytes() - page_bytes_at_cut_ + 1);
  return more_volumes < room / (open.bytes + 1) ? more_volumes * open.bytes : room;
}

/// A trigger that waits for a readout node holds up its own volume, and the last, which speaks for the run.
bool VolumeKeeper::has_unsaved(const LoggedVolume& volume) const {
  const RunNumber run = run_of(volume.id);
  const std::optional<TriggerId> first =
      first_unsaved_(trigger_id(run, volume.is_last ? 0 : volume.triggers.begin));
  return first && *first < trigger_id(run, volume.triggers.end);
}

void VolumeKeeper::close_saved() {
  const LogState& committed = log_.committed_state();
  for (const LoggedVolume& volume : committed.volumes.waiting) {
    const RunNumber run = run_of(volume.id);
    if (volume.end || !volume.is_cut() || (volume.is_last && !has_stopped(committed, run)) ||
        (!volume.is_last && !is_time_accounted_for(volume.id)) || has_unsaved(volume)) {
      continue;
    }
    close(volume.id);
  }
  std::erase_if(accounted_by_, [&](const auto& each) {
    const LoggedVolume* volume = find_volume(committed, each.first);
    return volume == nullptr || volume->end;
  });
  for (const LoggedVolume& volume : committed.volumes.dumps) {
    if (!volume.end && !has_open_dump(committed, volume.id)) {
      close(volume.id);
    }
  }
}

bool VolumeKeeper::is_time_accounted_for(VolumeId id) {
  if (!accounted_by_.contains(id)) {
    // If the next has been archived, its time was accounted for, and so all before it.
    const LoggedVolume* next = find_volume(log_.state(), id + 1);
    if (next != nullptr && !runs_.dead_time().account_until(run_of(id), next->opened_at)) {
      return false;
    }
    accounted_by_.emplace(id, log_.after_commit());
  }
  return log_.has_reached(accounted_by_.at(id));
}

void VolumeKeeper::close(VolumeId id) {
  if (const LoggedVolume* latest = find_volume(log_.state(), id); latest != nullptr && !latest->end) {
    VolumeLog& volumes = log_.change_state().volumes;
    std::ranges::find(is_dump_volume(number_of(id)) ? volumes.dumps : volumes.waiting, id, &LoggedVolume::id)
        ->end = {log_.head().value(), log_.committed_state().lineage.position(log_.committed_place())};
  }
}

void VolumeKeeper::free_if_safe() {
  if (awaited_ && log_.prepare_deletion(awaited_->page, awaited_->since)) {
    order_freed(log_.change_state(), std::move(awaited_->packs));
    awaited_.reset();
  }
  if (const VolumeLog& volumes = log_.state().volumes; !awaited_ && volumes.freed != volumes.freeable) {
    log_.change_state();
    awaited_ = {volumes.freeable, log_.draft_page(), context_.world.now()};
  }
}

}  // namespace pluck
