#include "trigger/sequencer/admission/room_claim.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

constexpr uint64_t least_claim = 8U << 20;
constexpr uint64_t allocated_margin = 32U << 20;
/// The exact need costs a microsecond for each module, so a need that fits the claim is only sampled.
constexpr Duration look_interval = 100ms;
constexpr Duration peak_memory = 5s;

uint64_t claim_for(uint64_t need) {
  return std::max(3 * need, least_claim);
}

}  // namespace

uint64_t RoomClaim::review(const Need& need, bool run_is_open, Instant now) {
  if (!need.fits(claim_ / 2)) {
    peak_ = need.exact();
    peak_since_ = now;
    claim_ = claim_for(peak_);
  } else if (!run_is_open && need.fits(0)) {
    claim_ = 0;
  } else if (now >= next_look_) {
    next_look_ = now + look_interval;
    peak_ = std::max(peak_, need.exact());
    if (now >= peak_since_ + peak_memory) {
      const uint64_t enough = claim_for(std::exchange(peak_, 0));
      claim_ = enough < claim_ / 2 ? enough : claim_;
      peak_since_ = now;
    }
  }
  return claim_;
}

uint64_t RoomClaim::to_allocate() const {
  return std::min(claim_, claim_ / 2 + allocated_margin);
}

}  // namespace pluck
