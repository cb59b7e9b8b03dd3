#include "builder/cap.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr Duration long_round_trip = 250us;
/// What any lane may have under way, whatever the others take, so that none starves. It counts bytes, because
/// a trigger on the whole detector can be hundreds of tiny requests.
constexpr uint64_t least_per_lane = 24U << 10;
/// Each reply adds one part in this many.
constexpr uint64_t growth_parts = 8192;

}  // namespace

uint64_t Cap::bytes() const {
  const bool is_long_path = round_trip_ >= long_round_trip && round_trip_ != Duration::max();
  const uint64_t fitted = is_long_path ? on_long_path_ : least;
  return fixed_ > 0 ? fixed_ : fitted;
}

/// Bulk requests leave most of the cap free, which bounds how much they delay others.
bool Cap::allows(Lane lane, uint64_t bytes) const {
  const uint64_t all = this->bytes();
  const bool is_its_due = lent_to_[lane] == 0 || lent_to_[lane] + bytes <= std::min(least_per_lane, all / 4);
  return is_its_due || lent_ + bytes <= (is_bulk(lane) ? all * 3 / 8 : all);
}

Cap::Loan Cap::lend(Lane lane, uint64_t bytes) {
  lent_ += bytes;
  lent_to_[lane] += bytes;
  return {this, GiveBack{lane, bytes}};
}

void Cap::GiveBack::operator()(Cap* cap) const {
  PLUCK_CHECK(bytes <= cap->lent_to_[lane]);
  cap->lent_ -= bytes;
  cap->lent_to_[lane] -= bytes;
}

void Cap::on_reply(uint64_t bytes, Duration least_round_trip, bool was_lost) {
  round_trip_ = std::min(round_trip_, least_round_trip);
  bytes_until_next_cut_ -= std::min(bytes_until_next_cut_, bytes);
  if (was_lost && bytes_until_next_cut_ == 0) {
    bytes_until_next_cut_ = on_long_path_;
    on_long_path_ = std::max(least, on_long_path_ / 2);
  } else {
    on_long_path_ = std::min(most, on_long_path_ + on_long_path_ / growth_parts);
  }
}

}  // namespace pluck
