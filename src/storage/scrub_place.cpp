#include "storage/scrub_place.h"

#include <absl/strings/numbers.h>

namespace pluck {
namespace {

constexpr std::string_view prefix = "scrub-at-";
constexpr Duration least_interval = 1s;
/// A restart repeats at most this part of what the process had scrubbed, and one segment.
constexpr int64_t repeated_part = 16;

}  // namespace

void ScrubPlace::on_listed(std::span<const Disk::File> files) {
  if (began_) {
    return;
  }
  files_.clear();
  for (const Disk::File& file : files) {
    if (uint64_t number = 0;
        file.name.starts_with(prefix) && absl::SimpleAtoi(file.name.substr(prefix.size()), &number)) {
      files_.push_back(file.name);
      found_ = number;
    }
  }
}

std::optional<SegmentId> ScrubPlace::find(const Inventory& inventory) const {
  std::optional<std::pair<uint64_t, SegmentId>> best;
  for (const auto& [id, segment] : inventory.segments()) {
    if (const std::pair place(segment.name.number, id); found_ && place.first >= *found_) {
      best = std::min(best.value_or(place), place);
    }
  }
  return best ? std::optional(best->second) : std::nullopt;
}

void ScrubPlace::note(const SegmentName& reached) {
  const Instant now = world_.now();
  if (began_ && (is_writing_ || now < next_note_)) {
    return;
  }
  if (began_) {
    replace_with(fmt::format("{}{}", prefix, reached.number));
  }
  began_ = began_.value_or(now);
  next_note_ = now + std::max(least_interval, (now - *began_) / repeated_part);
}

/// The old file goes first, so that the new one needs no inode of a full disk.
void ScrubPlace::replace_with(const std::string& file) {
  is_writing_ = true;
  if (files_.empty()) {
    files_.push_back(file);
    disk_.append(file, 0, {}, Disk::Lane::bulk, [this](const Result<>&) { is_writing_ = false; });
    return;
  }
  disk_.remove(files_.back(), [this, file](const Result<>&) { replace_with(file); });
  files_.pop_back();
}

}  // namespace pluck
