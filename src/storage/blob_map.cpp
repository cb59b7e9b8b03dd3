#include "storage/blob_map.h"

namespace pluck {

bool BlobMap::Chunk::put_in_table(Listed blob) {
  const size_t choice = std::ranges::find(choices, blob.segment) - choices.begin();
  if (table.empty() || choice == UINT8_MAX) {
    return false;
  }
  if (choice == choices.size()) {
    choices.push_back(blob.segment);
  }
  table[blob.place] = choice + 1;
  return true;
}

std::optional<SegmentId> BlobMap::find(const BlobId& id) const {
  const auto found = chunks_.find(chunk_of(id));
  if (found == chunks_.end()) {
    return std::nullopt;
  }
  const Chunk& chunk = found->second;
  if (const uint8_t choice = chunk.table.empty() ? 0 : chunk.table[place_of(id)]; choice > 0) {
    return chunk.choices[choice - 1];
  }
  const auto listed = std::ranges::lower_bound(chunk.list, place_of(id), {}, &Listed::place);
  return listed != chunk.list.end() && listed->place == place_of(id) ? std::optional(listed->segment)
                                                                     : std::nullopt;
}

void BlobMap::insert(const BlobId& id, SegmentId segment) {
  Chunk& chunk = chunks_[chunk_of(id)];
  if (chunk.table.empty() && chunk.list.size() * sizeof(Listed) >= chunk_serials) {
    chunk.table.resize(chunk_serials);
    std::erase_if(chunk.list, [&](Listed blob) { return chunk.put_in_table(blob); });
    chunk.list.shrink_to_fit();
  }
  if (const Listed blob{place_of(id), segment}; !chunk.put_in_table(blob)) {
    chunk.list.insert(std::ranges::lower_bound(chunk.list, blob.place, {}, &Listed::place), blob);
  }
  ++chunk.size;
  ++size_;
}

void BlobMap::erase(const BlobId& id) {
  Chunk& chunk = chunks_.at(chunk_of(id));
  if (chunk.table.empty() || std::exchange(chunk.table[place_of(id)], 0) == 0) {
    chunk.list.erase(std::ranges::lower_bound(chunk.list, place_of(id), {}, &Listed::place));
  }
  --size_;
  if (--chunk.size == 0) {
    chunks_.erase(chunk_of(id));
  }
}

std::optional<BlobId> BlobMap::for_each_in(absl::FunctionRef<bool(SegmentId)> is_wanted,
                                           absl::FunctionRef<void(const BlobId&)> visit, BlobId from,
                                           size_t limit) {
  size_t seen = 0;
  for (auto next = chunks_.lower_bound(from); next != chunks_.end();) {
    const BlobId start = next->first;
    const Chunk& chunk = next->second;
    if (std::exchange(seen, seen + chunk.size) >= limit) {
      return start;
    }
    std::vector<uint32_t> places;
    for (const Listed blob : chunk.list) {
      if (is_wanted(blob.segment)) {
        places.push_back(blob.place);
      }
    }
    const size_t table_size = std::ranges::any_of(chunk.choices, is_wanted) ? chunk_serials : 0;
    for (uint32_t place = 0; place < table_size; ++place) {
      if (chunk.table[place] > 0 && is_wanted(chunk.choices[chunk.table[place] - 1])) {
        places.push_back(place);
      }
    }
    for (const uint32_t place : places) {
      visit({start.writer, start.serial + place});
    }
    next = chunks_.upper_bound(start);
  }
  return std::nullopt;
}

}  // namespace pluck
