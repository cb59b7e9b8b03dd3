#pragma once

#include <vector>

#include "hits/block_survey.h"
#include "ring/ring.h"
#include "ring/spent_times.h"

namespace pluck {

/// A copy of block_samples consecutive samples of a link, small enough to stay in the processor's cache.
struct SampleBlock {
  struct Absence {
    SampleRange range;
    UnsearchedReason reason;
  };

  explicit SampleBlock(uint32_t channel_count);
  SampleBlock(const SampleBlock&) = delete;
  SampleBlock& operator=(const SampleBlock&) = delete;

  /// It leaves out the timestamps that may name other samples too, and those of `searched_before` (H2).
  void load(const Ring& ring, SampleIndex begin, const SpentTimes& spent, const SampleSet& searched_before);
  /// Makes those of the samples that are present absent.
  void leave_out(const SampleSet& samples, UnsearchedReason reason);
  /// Gives each absent sample these values.
  void fill_absent(std::span<const uint16_t> sample);
  /// Of the samples that are present here and in `further`, of which there must be some.
  uint16_t median(uint32_t channel, const SampleBlock* further = nullptr) const;

  int64_t present() const;
  uint16_t at(int64_t sample, uint32_t channel) const { return values[sample * channels + channel]; }

  uint32_t channels;
  SampleIndex first;
  std::span<uint16_t> values;   ///< By sample and channel.
  std::vector<Absence> absent;  ///< Ascending.

 private:
  void copy_frame(const Ring& ring, SampleRange rest, SampleIndex written);
  void add_absence(SampleRange range, UnsearchedReason reason);
  SampleSet present_samples() const;

  std::vector<uint16_t> memory_;
};

/// Why the ring lacks a sample. `written` was read before the sample was looked for.
UnsearchedReason why_absent(const Ring& ring, SampleIndex sample, SampleIndex written);

}  // namespace pluck
