// The manual's rule for one channel, sample by sample, and with none of the product's code.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "format/hit_messages.h"

namespace pluck {

/// Nothing stands for a sample that is missing.
using PlainSamples = std::vector<std::optional<int32_t>>;

/// It takes out the samples for which there is none.
inline std::vector<int32_t> plain_pedestals(PlainSamples& samples) {
  std::vector<int32_t> pedestals;
  std::optional<int32_t> fine;
  int one_sided = 0;
  const auto sorted = [&](size_t first, size_t count) {
    std::vector<int32_t> values;
    for (size_t place = first; place < std::min(first + count, samples.size()); ++place) {
      if (samples[place]) {
        values.push_back(*samples[place]);
      }
    }
    std::ranges::sort(values);
    return values;
  };
  for (size_t first = 0; first < samples.size(); first += 256) {
    const std::vector<int32_t> block = sorted(first, 256);
    if (block.empty()) {
      pedestals.push_back(0);
      continue;
    }
    if (!fine) {
      const std::vector<int32_t> start = block.size() >= 128 ? block : sorted(first, 512);
      if (start.size() < 128) {
        pedestals.push_back(0);
        std::fill_n(&samples[first], 256, std::nullopt);
        continue;
      }
      fine = 256 * start[start.size() / 2];
    }
    const int32_t pedestal = pedestals.emplace_back((*fine + 128) / 256);
    for (const int32_t value : block) {
      *fine += (value > pedestal ? 1 : 0) - (value < pedestal ? 1 : 0);
    }
    fine = std::clamp(*fine, 0, 256 * 65535);
    one_sided = block.front() > pedestal || block.back() < pedestal ? one_sided + 1 : 0;
    if (one_sided == 16) {
      fine = 256 * block[block.size() / 2];
      one_sided = 0;
    }
  }
  return pedestals;
}

/// Those that begin among the first `count` samples, on a channel that is never masked. `like` has the link,
/// the channel and the time of the first sample.
inline void add_plain_hits(PlainSamples samples, size_t count, int32_t threshold, Duration period,
                           FoundHit like, std::vector<FoundHit>& hits) {
  const std::vector<int32_t> pedestals = plain_pedestals(samples);
  std::optional<int32_t> open_pedestal;
  for (size_t place = 0; place < samples.size(); ++place) {
    if (open_pedestal && samples[place] && hits.back().samples < 256) {
      FoundHit& hit = hits.back();
      if (const int32_t height = *samples[place] - *open_pedestal;
          hit.peak > 0 ? height > threshold : height < -threshold) {
        ++hit.samples;
        hit.charge += height;
        hit.peak = std::abs(height) > std::abs(hit.peak) ? height : hit.peak;
        continue;
      }
    }
    open_pedestal.reset();
    if (const int32_t height = samples[place].value_or(pedestals[place / 256]) - pedestals[place / 256];
        place < count && std::abs(height) > threshold) {
      open_pedestal = pedestals[place / 256];
      hits.push_back(
          {like.t + static_cast<int64_t>(place) * period, like.link, like.channel, 1, height, height});
    }
  }
}

}  // namespace pluck
