#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

#include "core/units.h"

namespace pluck {

/// Counts lengths of time. A bucket is named by a length's highest `KeptBits` and by how many lower ones are
/// dropped, which are at least `LeastDropped`. It is a plain struct, so that messages can carry it.
template <int KeptBits, int LeastDropped>
struct LogHistogram {
  static constexpr size_t buckets_per_octave = size_t{1} << (KeptBits - 1);

  std::vector<uint64_t> buckets;
  Duration sum{};
  Duration longest{};

  static size_t bucket_of(Duration length) {
    const uint64_t value = static_cast<uint64_t>(length.count()) >> LeastDropped;
    const int dropped = std::max(0, static_cast<int>(std::bit_width(value)) - KeptBits);
    return dropped * buckets_per_octave + (value >> dropped);
  }

  /// A negative length, which a step of the clock can cause, counts as zero.
  void add(Duration length) {
    length = std::max(length, 0ns);
    const size_t bucket = bucket_of(length);
    if (bucket >= buckets.size()) {
      buckets.resize(bucket + 1);
    }
    ++buckets[bucket];
    add_to_sum(length);
    longest = std::max(longest, length);
  }

  void add(const LogHistogram& other) {
    buckets.resize(std::max(buckets.size(), other.buckets.size()));
    std::ranges::transform(other.buckets, buckets, buckets.begin(), std::plus{});
    add_to_sum(other.sum);
    longest = std::max(longest, other.longest);
  }

  /// Leaves what was counted after `earlier`, which is a past state of this histogram.
  void subtract(const LogHistogram& earlier) {
    for (size_t bucket = 0; bucket < std::min(buckets.size(), earlier.buckets.size()); ++bucket) {
      buckets[bucket] -= earlier.buckets[bucket];
    }
    sum -= earlier.sum;
    longest = count() > 0 ? quantile(1) : 0ns;
  }

  uint64_t count() const { return std::reduce(buckets.begin(), buckets.end()); }
  /// `limit` must be a power of two, in nanoseconds.
  uint64_t count_below(Duration limit) const {
    return std::reduce(buckets.begin(), buckets.begin() + std::min(bucket_of(limit), buckets.size()));
  }
  Duration max() const { return longest; }
  Duration mean() const { return sum / std::max<int64_t>(count(), 1); }

  /// A length that this share of all lengths do not exceed. It is never too low, and at most a bucket too
  /// high.
  Duration quantile(double share) const {
    const auto wanted = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count())));
    uint64_t seen = 0;
    for (size_t bucket = 0; bucket < std::min(buckets.size(), bucket_of(longest)); ++bucket) {
      seen += buckets[bucket];
      if (seen >= wanted && seen > 0) {
        return longest_in(bucket);
      }
    }
    return longest;
  }

 private:
  static Duration longest_in(size_t bucket) {
    const size_t dropped = std::max<size_t>(bucket / buckets_per_octave, 1) - 1;
    return Duration{((bucket - dropped * buckets_per_octave + 1) << (dropped + LeastDropped)) - 1};
  }

  void add_to_sum(Duration more) { sum += std::min(more, Duration::max() - sum); }
};

/// Its buckets are under 1% wide, and millions of waits take a few kilobytes.
using Histogram = LogHistogram<8, 0>;
/// Its buckets are up to an eighth wide, and at least 66 microseconds. It takes about 100 bytes in a message.
using CoarseHistogram = LogHistogram<4, 16>;

}  // namespace pluck
