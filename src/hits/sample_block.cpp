#include "hits/sample_block.h"

#include "ring/doubtful_times.h"

namespace pluck {
namespace {

constexpr size_t line_bytes = 64;
static_assert(block_samples % frame_samples == 0);

}  // namespace

UnsearchedReason why_absent(const Ring& ring, SampleIndex sample, SampleIndex written) {
  if (sample >= written) {
    return UnsearchedReason::not_arrived;
  }
  return sample >= ring.started() && ring.why_missing(sample) == GapReason::overwritten
             ? UnsearchedReason::finder_behind
             : UnsearchedReason::link_gap;
}

SampleBlock::SampleBlock(uint32_t channel_count)
    : channels(channel_count), memory_(block_samples * channels + line_bytes) {
  const size_t skew = reinterpret_cast<uintptr_t>(memory_.data()) % line_bytes;
  values = std::span(memory_).subspan((line_bytes - skew) / sizeof(uint16_t), block_samples * channels);
}

void SampleBlock::load(const Ring& ring, SampleIndex begin, const SpentTimes& spent,
                       const SampleSet& searched_before) {
  first = begin;
  absent.clear();
  const SampleRange range{first, first + block_samples};
  const SampleIndex written = ring.written();
  for (SampleIndex sample = range.begin; sample < range.end; sample = sample + frame_samples) {
    copy_frame(ring, {sample, sample + frame_samples}, written);
  }
  SampleSet repeated = doubtful_times(spent, range);
  if (searched_before.overlaps(range)) {
    repeated.add(searched_before);
  }
  if (!repeated.empty()) {
    leave_out(repeated, UnsearchedReason::repeated_time);
  }
}

void SampleBlock::leave_out(const SampleSet& samples, UnsearchedReason reason) {
  for (const SampleRange range : (samples & present_samples()).ranges) {
    absent.push_back({range, reason});
  }
  std::ranges::sort(absent, {}, &Absence::range);
}

void SampleBlock::copy_frame(const Ring& ring, SampleRange rest, SampleIndex written) {
  while (!rest.empty()) {
    auto* const out = reinterpret_cast<std::byte*>(&values[(rest.begin - first) * channels]);
    rest.begin = rest.begin + ring.copy(rest, out);
    if (!rest.empty()) {
      const FrameBits later = ring.samples_in(frame_of(rest.begin)) & bits_of({rest.begin + 1, rest.end});
      const SampleIndex next = start_of_frame(rest.begin) + std::countr_zero(later);
      add_absence({rest.begin, next}, why_absent(ring, rest.begin, written));
      rest.begin = next;
    }
  }
}

void SampleBlock::add_absence(SampleRange range, UnsearchedReason reason) {
  if (!absent.empty() && absent.back().range.end == range.begin && absent.back().reason == reason) {
    absent.back().range.end = range.end;
  } else {
    absent.push_back({range, reason});
  }
}

SampleSet SampleBlock::present_samples() const {
  SampleSet samples{{{first, first + block_samples}}};
  for (const Absence& absence : absent) {
    samples.remove(absence.range);
  }
  return samples;
}

int64_t SampleBlock::present() const {
  int64_t count = block_samples;
  for (const Absence& absence : absent) {
    count -= absence.range.size();
  }
  return count;
}

void SampleBlock::fill_absent(std::span<const uint16_t> sample) {
  for (const Absence& absence : absent) {
    for (SampleIndex each = absence.range.begin; each < absence.range.end; ++each) {
      std::ranges::copy(sample, &values[(each - first) * channels]);
    }
  }
}

uint16_t SampleBlock::median(uint32_t channel, const SampleBlock* further) const {
  std::vector<uint16_t> column;
  column.reserve(2 * block_samples);
  for (const SampleBlock* block : {this, further}) {
    for (const SampleRange range : (block != nullptr ? block->present_samples() : SampleSet()).ranges) {
      for (SampleIndex each = range.begin; each < range.end; ++each) {
        column.push_back(block->at(each - block->first, channel));
      }
    }
  }
  const auto middle = column.begin() + std::ssize(column) / 2;
  std::ranges::nth_element(column, middle);
  return *middle;
}

}  // namespace pluck
