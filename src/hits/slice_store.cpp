#include "hits/slice_store.h"

namespace pluck {
namespace {

/// Raise it with any change to what the memory holds. The slices of another are dropped.
constexpr uint32_t slice_memory_format = 2;
/// About a minute of slices, unless their bytes fill the room first.
constexpr uint64_t most_kept_slices = 6000;
constexpr uint64_t ring_bytes_per_kept_byte = 64;
constexpr uint64_t most_kept_bytes = 64U << 20;

}  // namespace

SliceLayout::SliceLayout(const Config& config, uint32_t readout) {
  const RingLayout rings(config, readout);
  const size_t links = rings.links.size();
  const auto carve = [this]<class T>(Region<T>& region, uint64_t count) {
    static_assert(alignof(T) <= sizeof(uint64_t));
    region = {size, count};
    size += count * sizeof(T);
  };
  carve(header, 1);
  carve(entries, most_kept_slices);
  carve(states, 2);
  for (Region<ChannelState>& copy : channels) {
    carve(copy, links * config.detector.channels);
  }
  carve(bytes, std::max(2 * most_slice_bytes(links, config.detector.channels),
                        std::min(rings.size / ring_bytes_per_kept_byte, most_kept_bytes)));
  identity = checksum(encode(std::vector{slice_memory_format}, stored_version).view(), rings.identity);
}

SliceStore::SliceStore(const SliceLayout& layout, Memory memory, uint64_t random)
    : header_(layout.header.in(memory).front()),
      entries_(layout.entries.in(memory)),
      states_(layout.states.in(memory)),
      channels_{layout.channels[0].in(memory), layout.channels[1].in(memory)},
      bytes_(layout.bytes.in(memory)) {
  PLUCK_CHECK(memory.size() >= layout.size);
  if (const auto identity = static_cast<int64_t>(layout.identity);
      header_.identity != identity || !is_sound()) {
    header_.identity = 0;
    header_.series = random;
    header_.first = 0;
    header_.end = 0;
    header_.identity = identity;
  }
}

bool SliceStore::is_sound() const {
  const auto [first, end] = kept();
  if (first > end || end - first > entries_.size() ||
      (end > 0 && states_[end & 1].checksum != checksum_of_state(end & 1))) {
    return false;
  }
  for (uint64_t number = first; number < end; ++number) {
    const SliceLayout::Entry& one = entry(number);
    if (one.size > bytes_.size() - one.offset % bytes_.size() || checksum(encoded(number)) != one.checksum) {
      return false;
    }
  }
  return true;
}

Checksum SliceStore::checksum_of_state(size_t copy) const {
  return checksum(std::as_bytes(channels_.at(copy)),
                  checksum(std::as_bytes(std::span(&states_[copy].progress, 1))));
}

ByteView SliceStore::encoded(uint64_t number) const {
  return bytes_.subspan(entry(number).offset % bytes_.size(), entry(number).size);
}

uint64_t SliceStore::first_ending_after(DetectorTime time) const {
  uint64_t number = header_.end;
  while (number > header_.first && entry(number - 1).end > time) {
    --number;
  }
  return number;
}

SearchProgress SliceStore::progress() const {
  return header_.end == 0 ? SearchProgress{} : states_[header_.end & 1].progress;
}

std::span<const ChannelState> SliceStore::channels() const {
  return header_.end == 0 ? std::span<ChannelState>() : channels_.at(header_.end & 1);
}

void SliceStore::append(const HitSlice& slice, const SearchProgress& progress,
                        std::span<const ChannelState> channels) {
  const Bytes fresh = encode(slice, HitSlice::encoded_in);
  const uint64_t room = bytes_.size();
  PLUCK_CHECK(fresh.size() <= room / 2);
  auto [first, number] = kept();
  uint64_t offset = number == 0 ? 0 : entry(number - 1).offset + entry(number - 1).size;
  if (offset % room + fresh.size() > room) {
    offset += room - offset % room;
  }
  while (first < number &&
         (number - first == entries_.size() || entry(first).offset + room < offset + fresh.size())) {
    ++first;
  }
  header_.first = first;
  std::atomic_signal_fence(std::memory_order_seq_cst);

  std::ranges::copy(fresh.view(), &bytes_[offset % room]);
  entry(number) = {offset, fresh.size(), slice.window.end, checksum(fresh.view())};
  const size_t copy = (number + 1) & 1;
  std::ranges::copy(channels, channels_.at(copy).begin());
  states_[copy].progress = progress;
  states_[copy].checksum = checksum_of_state(copy);
  header_.end = number + 1;
}

}  // namespace pluck
