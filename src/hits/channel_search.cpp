#include "hits/channel_search.h"

namespace pluck {
namespace {

/// A channel may have the hits of this long at once, and at least so many.
constexpr Duration allowed_burst = 100ms;
constexpr int64_t least_allowed_burst = 32;
/// A screaming channel stays masked for this much longer than its burst.
constexpr Duration least_mask = 1s;

/// A channel's noise is followed over about so many blocks.
constexpr int64_t noise_blocks = 16;

void start_pedestal(ChannelState& channel, uint16_t median) {
  channel.pedestal = median * ChannelState::parts_of_count;
  channel.one_sided_blocks = 0;
}

void follow_pedestal(ChannelState& channel, int32_t votes, bool is_one_sided) {
  channel.pedestal = std::clamp(channel.pedestal + votes, 0, UINT16_MAX * ChannelState::parts_of_count);
  channel.one_sided_blocks = is_one_sided ? channel.one_sided_blocks + 1 : 0;
}

/// The first of the block's samples from this one on that is below `least`, or over `width` above it.
int64_t first_outside(const SampleBlock& block, uint32_t channel, int64_t sample, int32_t least,
                      uint32_t width) {
  const auto is_inside = [&](int64_t place) {
    return static_cast<uint32_t>(block.at(place, channel) - least) <= width;
  };
#pragma GCC unroll 8
  for (; sample < block_samples; ++sample) {
    if (!is_inside(sample)) {
      break;
    }
  }
  return sample;
}

}  // namespace

ChannelSearch::ChannelSearch(const Config& config, SurveyKernel kernel)
    : geometry_(config.detector),
      threshold_(static_cast<int32_t>(config.hits.threshold)),
      threshold_per_distance_(config.hits.times_noise * rms_per_distance / ChannelState::parts_of_count),
      debt_of_hit_(Duration{1s} / config.hits.max_rate_hz),
      most_debt_(std::max(allowed_burst, least_allowed_burst * debt_of_hit_)),
      masked_debt_(most_debt_ + least_mask),
      survey_(geometry_.channels, kernel),
      next_(geometry_.channels) {}

bool ChannelSearch::search(LinkId link, SampleBlock& block, absl::FunctionRef<void(SampleBlock&)> load_next,
                           std::span<ChannelState> channels, std::vector<FoundHit>& hits) {
  if (channels.front().pedestal == ChannelState::no_pedestal && block.present() > 0) {
    start_pedestals(block, load_next, channels);
  }
  const int64_t present = block.present();
  if (present == 0) {
    std::ranges::for_each(channels, [](ChannelState& channel) { channel.taken = 0; });
    return false;
  }
  const std::span<uint16_t> pedestals = survey_.pedestals();
  for (uint32_t number = 0; number < channels.size(); ++number) {
    constexpr uint32_t parts = ChannelState::parts_of_count;
    pedestals[number] = (channels[number].pedestal + parts / 2) / parts;
  }
  // Samples at the pedestal count for nothing, and end a hit.
  block.fill_absent(pedestals);
  const SurveyColumns& found = survey_.run(block.values);

  bool has_next = false;
  const auto next = [&]() -> const SampleBlock& {
    if (!std::exchange(has_next, true)) {
      load_next(next_);
      next_.fill_absent(pedestals);
    }
    return next_;
  };
  const Duration length = present * geometry_.sample_period;
  bool has_other_masks = false;
  for (uint32_t number = 0; number < channels.size(); ++number) {
    ChannelState& channel = channels[number];
    const uint16_t taken = std::exchange(channel.taken, 0);
    const size_t earlier_hits = hits.size();
    const int32_t threshold = threshold_of(channel, found.distance[number], present);
    // So a masked channel costs no more than one at the highest allowed rate.
    if (channel.debt <= masked_debt_) {
      channel.tally.samples_for_hits += present;
      if (found.farthest[number] > threshold) [[unlikely]] {
        channel.taken = trace({.link = link, .channel = number}, threshold, block, taken, next, hits);
        const auto count = static_cast<int64_t>(hits.size() - earlier_hits);
        channel.tally.hits += count;
        channel.debt += count * debt_of_hit_;
      }
    }
    channel.debt = std::max(channel.debt - length, 0ns);
    has_other_masks |= review_mask(channel);
    if (channel.mask != ChannelState::Mask::none) {
      hits.resize(earlier_hits);
    }
    channel.tally.samples += present;
    channel.tally.distance += found.distance[number];
    follow_pedestal(channel, found.votes[number], std::abs(found.votes[number]) == present);
    if (channel.one_sided_blocks == blocks_for_new_pedestal) {
      start_pedestal(channel, block.median(number));
    }
  }
  return has_other_masks;
}

/// The block, whose samples have this distance in all, counts towards the noise. It counts as within a
/// quarter of what the channel has had, so that even a long track hardly raises the threshold.
int32_t ChannelSearch::threshold_of(ChannelState& channel, int64_t distance, int64_t samples) const {
  if (threshold_per_distance_ == 0) {
    channel.distance = 0;
    return threshold_;
  }
  // The parts of a count are as many as a whole block's samples.
  static_assert(ChannelState::parts_of_count == block_samples);
  const int64_t known = channel.distance;
  const int64_t seen = samples == block_samples ? distance : distance * block_samples / samples;
  const int64_t reach = std::max<int64_t>(known, ChannelState::parts_of_count) / 4;
  const int64_t counted = std::clamp(seen, known - reach, known + reach);
  channel.distance = known == 0 ? std::max<int64_t>(seen, 1)
                                : (known * (noise_blocks - 1) + counted + noise_blocks / 2) / noise_blocks;
  return std::max(threshold_,
                  static_cast<int32_t>(static_cast<double>(channel.distance) * threshold_per_distance_));
}

void ChannelSearch::take_over(ChannelState& channel) const {
  const bool is_masked = channel.mask != ChannelState::Mask::none;
  if (channel.debt > (is_masked ? masked_debt_ + block_samples * debt_of_hit_ : most_debt_)) {
    channel.debt = 0ns;
    channel.mask = ChannelState::Mask::none;
  }
}

/// A few samples may all lie in one pulse. If the next block does not make up for that, they are left out.
void ChannelSearch::start_pedestals(SampleBlock& block, absl::FunctionRef<void(SampleBlock&)> load_next,
                                    std::span<ChannelState> channels) {
  constexpr int64_t enough = block_samples / 2;
  const bool needs_next = block.present() < enough;
  if (needs_next) {
    load_next(next_);
  }
  if (needs_next && block.present() + next_.present() < enough) {
    block.leave_out({{{block.first, block.first + block_samples}}}, UnsearchedReason::no_pedestal);
    return;
  }
  for (uint32_t number = 0; number < channels.size(); ++number) {
    start_pedestal(channels[number], block.median(number, needs_next ? &next_ : nullptr));
  }
}

/// Returns how many samples of the next block the last hit has.
uint16_t ChannelSearch::trace(FoundHit hit, int32_t threshold, const SampleBlock& block, int64_t from,
                              absl::FunctionRef<const SampleBlock&()> next, std::vector<FoundHit>& hits) {
  const uint32_t channel = hit.channel;
  const int32_t pedestal = survey_.pedestals()[channel];
  const auto height_at = [&](int64_t sample) {
    return (sample < block_samples ? block.at(sample, channel) : next().at(sample - block_samples, channel)) -
           pedestal;
  };
  int64_t sample = from;
  while ((sample = first_outside(block, channel, sample, pedestal - threshold, 2 * threshold)) <
         block_samples) {
    const int32_t side = block.at(sample, channel) > pedestal ? 1 : -1;
    hit = {.t = geometry_.time_of(block.first + sample), .link = hit.link, .channel = channel};
    for (; hit.samples < max_hit_samples && side * height_at(sample) > threshold; ++hit.samples, ++sample) {
      hit.peak = side * std::max(side * hit.peak, side * height_at(sample));
      hit.charge += height_at(sample);
    }
    hits.push_back(hit);
  }
  return sample - block_samples;
}

bool ChannelSearch::review_mask(ChannelState& channel) const {
  using enum ChannelState::Mask;
  if (channel.mask == none && channel.debt > most_debt_) {
    channel.mask = screaming;
    channel.debt = std::max(channel.debt, masked_debt_);
    return true;
  }
  if (channel.mask == screaming && channel.debt == 0ns) {
    channel.mask = none;
    return true;
  }
  return false;
}

}  // namespace pluck
