#include "readout/reuse_mark.h"

#include <algorithm>

namespace pluck {
namespace {

/// After `link_wait` the node knows why its links are silent, and this is time for the leader to hear it.
constexpr Duration time_to_report = 500ms;

}  // namespace

ReuseMark::ReuseMark(const Config& config, SharedWord& word, Instant now)
    : geometry_(config.detector), delay_(config.link_wait + time_to_report), word_(word), needed_at_(now) {}

void ReuseMark::update(const Claims& claims, Instant now, DetectorTime clock) {
  const SampleIndex needed = std::max(geometry_.sample_from(clock), claims.end());
  if (needed.value >= word_.load()) {
    needed_at_ = now;
  } else if (now - needed_at_ < delay_) {
    return;
  }
  word_.store(needed.value);
}

}  // namespace pluck
