#include "ring/claimed_frames.h"

namespace pluck {
namespace {

constexpr int most_searches = 3;

}  // namespace

ClaimedFrames::ClaimedFrames(const SharedWord& version, const std::array<Region<SharedWord>, 2>& lists,
                             Memory memory, size_t place, size_t places)
    : version_(&version) {
  for (size_t copy = 0; copy < copies_.size(); ++copy) {
    const size_t words = lists[copy].count / places;
    copies_[copy] = lists[copy].in(memory).subspan(place * words, words);
  }
}

ClaimedFrames ClaimedFrames::by_keep(const HoldLayout& layout, Memory memory, size_t place) {
  return {layout.counters.in(memory).front().keeps, layout.claimed_frames, memory, place,
          layout.modules.size()};
}

ClaimedFrames ClaimedFrames::by_dumps(const HoldLayout& layout, Memory memory, size_t index) {
  return {layout.dump_claims.in(memory).front(), layout.dump_frames, memory, index,
          layout.module_places.size()};
}

void ClaimedFrames::prepare(const SampleSet& frames) {
  const std::span<SharedWord> copy = copies_[(version_->load() & 1) ^ 1];
  // A search that sees one of the stores below also sees that this copy no longer counts.
  std::atomic_thread_fence(std::memory_order_release);
  const size_t count = std::min(frames.ranges.size(), copy.size() / 2);
  for (size_t place = 0; place < count; ++place) {
    copy[2 * place + 1].store(frames.ranges[place].begin.value, std::memory_order_relaxed);
    copy[2 * place + 2].store(frames.ranges[place].end.value, std::memory_order_relaxed);
  }
  copy.front().store(static_cast<int64_t>(count), std::memory_order_relaxed);
}

bool ClaimedFrames::contains(FrameIndex frame) const {
  for (int searches = 0; searches < most_searches; ++searches) {
    const int64_t version = version_->load(std::memory_order_acquire);
    const SampleIndex sample = samples_of(frame).begin;
    if (version == searched_version_ && sample < first_claimed_) {
      return false;
    }
    const SampleIndex first = first_claimed(version);
    const bool is_claimed = sample >= first && search(version, sample);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (version_->load(std::memory_order_relaxed) == version) {
      searched_version_ = version;
      first_claimed_ = first;
      return is_claimed;
    }
  }
  return true;
}

SampleIndex ClaimedFrames::first_claimed(int64_t version) const {
  const std::span<SharedWord> copy = copies_[version & 1];
  const bool is_empty = copy.size() < 2 || copy.front().load(std::memory_order_relaxed) == 0;
  return SampleIndex{is_empty ? INT64_MAX : copy[1].load(std::memory_order_relaxed)};
}

/// A sample lies in a range if an odd number of bounds are at or before it.
bool ClaimedFrames::search(int64_t version, SampleIndex sample) const {
  const std::span<SharedWord> copy = copies_[version & 1];
  const auto is_passed = [&](size_t bound) {
    return copy[bound + 1].load(std::memory_order_relaxed) <= sample.value;
  };
  size_t passed = 0;
  size_t end = 2 * std::min<uint64_t>(copy.front().load(std::memory_order_relaxed), copy.size() / 2);
  // By hand, since the standard searches demand an order that a torn list may lack.
  while (passed < end) {
    const size_t middle = (passed + end) / 2;
    if (is_passed(middle)) {
      passed = middle + 1;
    } else {
      end = middle;
    }
  }
  return passed % 2 == 1;
}

}  // namespace pluck
