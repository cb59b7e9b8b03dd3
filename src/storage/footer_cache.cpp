#include "storage/footer_cache.h"

#include <algorithm>

namespace pluck {
namespace {

/// Enough for dozens of readers in different parts of a run, even if each footer is one slice.
constexpr size_t max_bytes = 12U << 20;
constexpr size_t slice_overhead_bytes = 160;
/// Beyond this many, a slice must be used often to stay. Otherwise occasional reads would fill all the room.
constexpr size_t max_idle_slices = 8;
constexpr Duration idle_after = 2s;

}  // namespace

size_t FooterCache::Slice::bytes() const {
  return places.size() * sizeof(Place) + slice_overhead_bytes;
}

void FooterCache::add(const Key& key, std::span<const SegmentEntry> entries, Instant now) {
  Slice& slice = slices_.emplace_back(Slice{key, {}, now});
  slice.places.reserve(entries.size());
  for (const SegmentEntry& entry : entries) {
    slice.places.push_back({entry.id, entry.offset, entry.size});
  }
  std::ranges::sort(slice.places, std::greater());
  by_key_.emplace(key, std::prev(slices_.end()));
  bytes_ += slice.bytes();
}

std::optional<StoredCopy> FooterCache::find(const Key& key, const BlobId& id, Instant now) {
  const auto slice = by_key_.at(key);
  slice->used_at = now;
  slices_.splice(slices_.end(), slices_, slice);
  const auto place = std::ranges::lower_bound(slice->places, id, std::greater(), &Place::id);
  if (place == slice->places.end() || place->id != id) {
    return std::nullopt;
  }
  return StoredCopy{key.segment, place->offset, place->size};
}

void FooterCache::forget_unused(Instant now) {
  while (bytes_ > max_bytes ||
         (slices_.size() > max_idle_slices && now - slices_.front().used_at >= idle_after)) {
    bytes_ -= slices_.front().bytes();
    by_key_.erase(slices_.front().key);
    slices_.pop_front();
  }
}

}  // namespace pluck
