#pragma once

#include <boost/random/exponential_distribution.hpp>
#include <boost/random/normal_distribution.hpp>
#include <boost/random/uniform_01.hpp>
#include <boost/random/uniform_int_distribution.hpp>
#include <cmath>
#include <random>

#include "core/range.h"
#include "core/units.h"

namespace pluck {

/// Seeded random draws. The distributions are Boost's, which are faster than the standard library's and do
/// not change with it.
class Dice {
 public:
  /// Different streams of one seed are independent.
  Dice(uint64_t seed, uint64_t stream) {
    std::seed_seq sequence{seed, seed >> 32, stream, stream >> 32};
    engine_.seed(sequence);
  }

  std::mt19937_64& engine() { return engine_; }

  double fraction() { return boost::random::uniform_01<double>()(engine_); }
  bool chance(double probability) { return fraction() < probability; }
  /// From `least` to `most`, both included.
  template <class Integer>
  Integer between(Integer least, Integer most) {
    return boost::random::uniform_int_distribution<Integer>(least, most)(engine_);
  }
  Duration up_to(Duration most) { return Duration{between<int64_t>(0, most.count())}; }
  Duration within(Range<Duration> lengths) { return lengths.begin + up_to(lengths.size()); }
  /// The seconds to the next event of a Poisson process.
  double gap(double rate_hz) { return boost::random::exponential_distribution<double>(rate_hz)(engine_); }
  double log_normal(double median, double sigma) {
    return median * std::exp(boost::random::normal_distribution<double>(0, sigma)(engine_));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace pluck
