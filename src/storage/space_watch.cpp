#include "storage/space_watch.h"

namespace pluck {
namespace {

constexpr Duration measure_interval = 250ms;
constexpr uint64_t largest_reserve_bytes = 512U << 20;
/// For the segments that are open at once, whatever their size.
constexpr uint64_t reserved_inodes = 16;
/// Far less than a full segment, since one may be finished early.
constexpr uint64_t bytes_per_inode = 16U << 20;

uint64_t reserve_for(uint64_t capacity) {
  return std::min(capacity / 8, largest_reserve_bytes);
}

}  // namespace

uint64_t SpaceWatch::unmeasured_bytes() const {
  return writer_.written_bytes() - written_before_ + writer_.unwritten_bytes(Disk::Lane::bulk);
}

SpaceWatch::Budget SpaceWatch::filesystem_budget() const {
  return {space_.free_bytes - std::min(space_.free_bytes, unmeasured_bytes()),
          reserve_for(space_.total_bytes)};
}

SpaceWatch::Budget SpaceWatch::quota_budget() const {
  if (quota_ == 0) {
    return filesystem_budget();
  }
  const uint64_t used = inventory_.stored_bytes() + writer_.unwritten_bytes(Disk::Lane::bulk);
  return {quota_ - std::min(quota_, used), reserve_for(quota_)};
}

uint64_t SpaceWatch::inode_room() const {
  const uint64_t inodes = space_.free_inodes - std::min(space_.free_inodes, reserved_inodes);
  return std::min(inodes, UINT64_MAX / bytes_per_inode) * bytes_per_inode;
}

StorageRoom SpaceWatch::room() const {
  const Budget filesystem = filesystem_budget();
  const Budget quota = quota_budget();
  const uint64_t shared = std::min(filesystem.beyond(filesystem.reserve), inode_room());
  return {std::min(shared, quota.beyond(quota.reserve)), shared, space_.filesystem};
}

bool SpaceWatch::has_room_for_pack(uint64_t size) const {
  const Budget quota = quota_budget();
  const uint64_t left = space_.free_bytes - kept_for_log_ + space_.spare_bytes;
  return size + block_bytes + unmeasured_bytes() <= left &&
         (quota_ == 0 || size + block_bytes <= quota.beyond(quota.reserve / 2));
}

void SpaceWatch::on_measured(Disk::Space space) {
  const uint64_t reserve = reserve_for(space.total_bytes);
  const bool has_leapt = space.free_bytes < space_.free_bytes / 2 || space.free_bytes / 2 > space_.free_bytes;
  if (has_leapt || space.free_bytes >= reserve || space.free_bytes < kept_for_log_) {
    kept_for_log_ = std::min(space.free_bytes, reserve) / 2;
  }
  space_ = std::move(space);
  is_known_ = true;
}

std::optional<std::string> SpaceWatch::shortage() const {
  const std::string_view state = room().own == 0 ? "full" : "nearly full";
  const auto is_low = [](Budget budget) { return budget.left < 2 * budget.reserve; };
  if (is_low(filesystem_budget()) || is_low(quota_budget())) {
    return fmt::format("the disk is {}: export and release a run", state);
  }
  if (space_.free_inodes < 2 * reserved_inodes) {
    return fmt::format("the disk is {}, with {} free inodes: delete other files, or export and release a run",
                       state, space_.free_inodes);
  }
  return std::nullopt;
}

Instant SpaceWatch::step() {
  // Others may be filling the same filesystem as fast as this node does.
  const bool outdated = writer_.written_bytes() - written_before_ > space_.free_bytes / 32;
  if (!measuring_ && (outdated || world_.now() >= next_measure_)) {
    measuring_ = true;
    next_measure_ = world_.now() + measure_interval;
    disk_.measure([this, written = writer_.written_bytes()](const Result<Disk::Space>& space) {
      measuring_ = false;
      written_before_ = written;
      on_measured(space.value_or(Disk::Space{}));
    });
  }
  return measuring_ ? never : next_measure_;
}

}  // namespace pluck
