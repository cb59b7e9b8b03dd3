#include "ring/link_view.h"

namespace pluck {

bool LinkView::copy(SampleRange range, std::byte* out) const {
  while (!range.empty()) {
    const SampleRange part = first_frame_part(range);
    if (ring_.copy(part, out) != part.size() && !copy_held(part, out)) {
      return false;
    }
    out += part.size() * ring_.sample_bytes();
    range.begin = part.end;
  }
  return true;
}

bool LinkView::copy_held(SampleRange part, std::byte* out) const {
  const FrameIndex frame = frame_of(part.begin);
  const auto found = std::ranges::lower_bound(held_, frame, {}, &Held::first);
  if (found == held_.end()) {
    return false;
  }
  const SharedWord& word = slots_.word(found->second);
  const int64_t whole = Stamp{frame, frame_samples}.word();
  if (word.load(std::memory_order_acquire) != whole) {
    return false;
  }
  const uint64_t offset = (part.begin - start_of_frame(part.begin)) * ring_.sample_bytes();
  std::memcpy(out, slots_.samples_in(found->second) + offset, part.size() * ring_.sample_bytes());
  std::atomic_thread_fence(std::memory_order_acquire);
  return word.load(std::memory_order_relaxed) == whole;
}

}  // namespace pluck
