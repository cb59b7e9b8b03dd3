#include "storage/space_watch.h"

namespace pluck {
namespace {

constexpr Duration measure_interval = 250ms;
constexpr uint64_t largest_reserve_bytes = 512U << 20;
constexpr uint64_t least_ample_bytes = 8U << 20;
/// For the segments that are open at once, whatever their size.
constexpr uint64_t reserved_inodes = 16;
/// Far less than a full segment, since one may be finished early.
constexpr uint64_t bytes_per_inode = 16U << 20;
/// Whatever else frees a run's packs would keep them out of the archive.
constexpr std::string_view archive_advice =
    "room comes back as the archive catches up, so mend what archive_trouble or archive_behind names";

uint64_t reserve_for(uint64_t capacity) {
  return std::min(capacity / 8, largest_reserve_bytes);
}

uint64_t less(uint64_t bytes, uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

uint64_t left_of(const Disk::Space& space) {
  return space.free_bytes + space.kept_bytes;
}

}  // namespace

uint64_t SpaceWatch::unmeasured_bytes() const {
  return writer_.written_bytes() - written_before_ + writer_.unwritten_bytes(Disk::Lane::bulk);
}

SpaceWatch::Budget SpaceWatch::filesystem_budget() const {
  return {less(left_of(space_), unmeasured_bytes()), reserve_for(space_.total_bytes)};
}

SpaceWatch::Budget SpaceWatch::quota_budget() const {
  if (quota_ == 0) {
    return filesystem_budget();
  }
  const uint64_t used = inventory_.stored_bytes() + writer_.unwritten_bytes(Disk::Lane::bulk);
  return {less(quota_, used), reserve_for(quota_)};
}

uint64_t SpaceWatch::inode_room(uint64_t free_inodes) {
  const uint64_t inodes = less(free_inodes, reserved_inodes);
  return std::min(inodes, UINT64_MAX / bytes_per_inode) * bytes_per_inode;
}

StorageRoom SpaceWatch::room() const {
  const Budget filesystem = filesystem_budget();
  const Budget quota = quota_budget();
  const uint64_t all = std::min(filesystem.beyond(filesystem.reserve), inode_room(space_.free_inodes));
  const uint64_t kept = std::min(all, space_.kept_bytes);
  return {std::min(all, quota.beyond(quota.reserve)), all - kept, space_.filesystem, kept};
}

uint64_t SpaceWatch::room_if_emptied() const {
  const auto emptied = [this](Budget budget) {
    return less(budget.left + inventory_.stored_bytes(), budget.reserve);
  };
  const uint64_t inodes = std::min(space_.free_inodes, UINT64_MAX / 2) + inventory_.segments().size();
  return std::min({emptied(filesystem_budget()), emptied(quota_budget()), inode_room(inodes)});
}

bool SpaceWatch::has_room_for_pack(uint64_t size) const {
  const Budget quota = quota_budget();
  // The log's part comes out of the free bytes alone, since those that are kept are promised to triggers.
  const uint64_t left = less(space_.free_bytes, kept_for_log_) + space_.kept_bytes + space_.spare_bytes;
  return size + block_bytes + unmeasured_bytes() <= left &&
         (quota_ == 0 || size + block_bytes <= quota.beyond(quota.reserve / 2));
}

bool SpaceWatch::has_room_to_restore(uint64_t size) const {
  return size <
         less(room().own, to_keep_ ? std::max(to_keep_->wanted, to_keep_->promised) : space_.kept_bytes);
}

/// Once something else has filled the filesystem, what was kept counts as spare.
bool SpaceWatch::has_room_to_drain(uint64_t size) const {
  const uint64_t allocated = less(space_.kept_bytes + space_.spare_bytes, unmeasured_bytes());
  return size < std::max(room().own, std::min(allocated, to_keep_.value_or(RoomToKeep{}).wanted));
}

/// The log has as many spare bytes as the packs.
bool SpaceWatch::has_room_for_last_copy(uint64_t size) const {
  const uint64_t for_log =
      std::min(kept_for_log_ + space_.spare_bytes, quota_ == 0 ? UINT64_MAX : reserve_for(quota_) / 2);
  return has_room_to_restore(size) || restored_in_reserve_ + size + block_bytes <= for_log / 4;
}

void SpaceWatch::note_restored_page(uint64_t size) {
  restored_in_reserve_ = has_room_to_restore(size) ? 0 : restored_in_reserve_ + size + block_bytes;
}

void SpaceWatch::on_measured(Disk::Space space) {
  const uint64_t reserve = reserve_for(space.total_bytes);
  const uint64_t left = left_of(space);
  const bool has_leapt = left < left_of(space_) / 2 || left / 2 > left_of(space_);
  if (left >= reserve) {
    kept_for_log_ = reserve / 2;
  } else if (has_leapt || left < kept_for_log_ || space.free_bytes == 0) {
    kept_for_log_ = space.free_bytes / 2;
  }
  space_ = std::move(space);
  is_known_ = true;
}

/// A release frees packs. Only an archive frees the log.
std::string SpaceWatch::way_to_make_room(Budget budget, bool is_quota) const {
  const std::string_view enlarge = is_quota ? "raise storage_quota_bytes" : "enlarge the disk";
  if (has_archive_) {
    return fmt::format("{}; if neither shows, {}{}", archive_advice,
                       is_quota ? "" : "delete other programs' files or ", enlarge);
  }
  uint64_t log_bytes = 0;
  for (const auto& [id, segment] : inventory_.segments()) {
    log_bytes += segment.name.run ? 0 : segment.size;
  }
  const uint64_t pack_bytes = less(inventory_.stored_bytes(), log_bytes);
  if (log_bytes <= pack_bytes || log_bytes < budget.reserve) {
    return "export and release a run";
  }
  return fmt::format(
      "the log has {:.3g} MB, which no release frees, and runs' samples only {:.3g} MB; stop the run and "
      "`pluck archive` every run, or {}",
      static_cast<double>(log_bytes) / 1e6, static_cast<double>(pack_bytes) / 1e6, enlarge);
}

std::optional<std::string> SpaceWatch::shortage() const {
  const std::string_view state = room().own == 0 ? "full" : "nearly full";
  const auto is_low = [](Budget budget) { return budget.left < 2 * budget.reserve; };
  if (const bool is_quota = !is_low(filesystem_budget()); is_low(quota_budget()) || !is_quota) {
    return fmt::format("the disk is {}: {}", state,
                       way_to_make_room(is_quota ? quota_budget() : filesystem_budget(), is_quota));
  }
  if (is_short_of_inodes()) {
    return fmt::format("the disk is {}, with {} free inodes: delete other files{}", state, space_.free_inodes,
                       has_archive_ ? fmt::format("; {}", archive_advice) : ", or export and release a run");
  }
  return std::nullopt;
}

bool SpaceWatch::keep(RoomToKeep room) {
  const bool is_more = room.wanted > to_keep_.value_or(RoomToKeep{}).wanted;
  if (!to_keep_ || to_keep_->wanted != room.wanted) {
    next_measure_ = {};
  }
  to_keep_ = room;
  recent_needs_.pop_front();
  recent_needs_.push_back(std::max(room.wanted, room.promised));
  measured_for_ = std::min(measured_for_, room.wanted);
  return is_more;
}

bool SpaceWatch::is_short_of_inodes() const {
  return space_.free_inodes < 2 * reserved_inodes;
}

uint64_t SpaceWatch::choose_kept_bytes() const {
  const uint64_t kept = space_.kept_bytes;
  const uint64_t reserve = reserve_for(space_.total_bytes);
  const uint64_t written = writer_.written_bytes() - written_before_;
  if (space_.free_bytes < reserve / 2) {
    // Something else has filled the filesystem, and might take all that came free. So only what is far beyond
    // any need goes.
    const uint64_t ample = std::max(2 * std::ranges::max(recent_needs_), least_ample_bytes);
    return kept + space_.spare_bytes > 2 * ample ? ample : kept;
  }
  // Near the end the node's own writes come out of what it keeps, and so leave the reserve free.
  const uint64_t free = less(space_.free_bytes, written);
  const uint64_t possible =
      free >= reserve ? kept + free - reserve : less(kept, std::min(written, reserve - free));
  const RoomToKeep room = to_keep_.value_or(RoomToKeep{kept, kept});
  const uint64_t within_quota = quota_ == 0 ? UINT64_MAX : less(quota_, inventory_.stored_bytes());
  return std::min({room.wanted, std::max(room.most, kept), possible, within_quota});
}

Instant SpaceWatch::step() {
  // Others may be filling the same filesystem as fast as this node does.
  // And the leader must hear of a full one before it has promised more than is kept.
  const uint64_t written = writer_.written_bytes() - written_before_;
  const bool outdated =
      written > space_.free_bytes / 32 || (space_.kept_bytes > 0 && written > space_.kept_bytes / 4);
  if (!measuring_ && (outdated || world_.now() >= next_measure_)) {
    measuring_ = true;
    next_measure_ = world_.now() + measure_interval;
    if (const uint64_t kept = choose_kept_bytes(); kept != space_.kept_bytes) {
      disk_.keep(kept);
    }
    const uint64_t wanted = to_keep_.value_or(RoomToKeep{}).wanted;
    disk_.measure([this, wanted, before = writer_.written_bytes()](const Result<Disk::Space>& space) {
      measuring_ = false;
      measured_for_ = wanted;
      written_before_ = before;
      on_measured(space.value_or(Disk::Space{}));
    });
  }
  return measuring_ ? never : next_measure_;
}

}  // namespace pluck
