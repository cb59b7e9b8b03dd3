#include "format/codec.h"

namespace pluck {

void Encoder::grow(size_t length) {
  constexpr size_t first_size = 256;
  Buffer larger(std::max(first_size, 2 * (size_ + length)));
  std::copy_n(buffer_.data(), size_, larger.data());
  buffer_ = std::move(larger);
}

/// Most differences take one byte or two, and no branch could foresee which.
void Encoder::put_ranges(std::span<const SampleRange> ranges) {
  constexpr size_t ranges_at_once = 64;
  put_varint(ranges.size());
  uint64_t previous = previous_.sample;
  while (!ranges.empty()) {
    const std::span<const SampleRange> some = ranges.first(std::min(ranges.size(), ranges_at_once));
    ranges = ranges.subspan(some.size());
    std::byte* out = room_for(2 * max_varint_bytes * some.size());
    const auto put_sample = [&](SampleIndex sample) {
      const auto bits = std::bit_cast<uint64_t>(sample);
      uint64_t value = codec::zigzag(static_cast<int64_t>(bits - std::exchange(previous, bits)));
      for (; value >= 0x4000; value >>= 7) {
        *out++ = static_cast<std::byte>(value | 0x80);
      }
      const uint64_t has_second = value >= 0x80 ? 1 : 0;
      out[0] = static_cast<std::byte>(value | has_second << 7);
      out[1] = static_cast<std::byte>(value >> 7);
      out += 1 + has_second;
    };
    for (const SampleRange range : some) {
      put_sample(range.begin);
      put_sample(range.end);
    }
    size_ = out - buffer_.data();
  }
  previous_.sample = previous;
}

void Decoder::get_ranges(std::vector<SampleRange>& ranges) {
  const uint64_t count = get_at_most(rest().size());
  ranges.reserve(std::min(count, max_reserved_elements));
  const std::byte* at = at_;
  const std::byte* const end = end_;
  uint64_t previous = previous_.sample;
  const auto get_sample = [&] {
    uint64_t value = 0;
    if (end - at >= 2 && static_cast<uint64_t>(at[0] & at[1]) < 0x80) [[likely]] {
      const auto first = static_cast<uint64_t>(at[0]);
      const uint64_t has_second = first >> 7;
      value = (first & 0x7f) | ((static_cast<uint64_t>(at[1]) << 7) & (0 - has_second));
      at += 1 + has_second;
    } else {
      at_ = at;
      value = get_varint();
      at = at_;
    }
    return std::bit_cast<SampleIndex>(previous += codec::unzigzag(value));
  };
  for (uint64_t i = 0; i < count && ok_; ++i) {
    ranges.push_back({get_sample(), get_sample()});
  }
  at_ = at;
  previous_.sample = previous;
}

}  // namespace pluck
