#include "builder/cap.h"

#include <algorithm>

namespace pluck {
namespace {

/// What any class may have under way, whatever the others take, so that none starves. It counts bytes,
/// because a trigger on the whole detector can be hundreds of tiny requests.
constexpr uint64_t least_per_class = 24U << 10;
/// Behind a slow port, a larger cap would only make urgent requests wait longer.
constexpr Duration longest_prompt_reply = 40ms;
/// A port that passes a reply on in this time, and one more round trip, is so fast that bulk work delays
/// nobody by filling the least cap.
constexpr Duration longest_swift_reply = 1ms;

/// Bulk requests leave most of the cap free, which bounds how much they delay others.
constexpr uint64_t bulk_part_of(uint64_t cap) {
  return cap * 3 / 8;
}

}  // namespace

uint64_t Cap::bytes() const {
  if (fixed_ > 0) {
    return fixed_;
  }
  return has_network_ ? least : window_;
}

bool Cap::allows(JobClass job_class, uint64_t bytes) const {
  const uint64_t all = this->bytes();
  const bool is_its_due =
      lent_to_[job_class] == 0 || lent_to_[job_class] + bytes <= std::min(least_per_class, all / 4);
  const uint64_t for_bulk = std::clamp(swift_bytes_, bulk_part_of(all), all);
  return is_its_due || lent_ + bytes <= (is_bulk(job_class) ? for_bulk : all);
}

Cap::Loan Cap::lend(JobClass job_class, uint64_t bytes) {
  lent_ += bytes;
  lent_to_[job_class] += bytes;
  return {this, GiveBack{job_class, bytes}};
}

void Cap::GiveBack::operator()(Cap* cap) const {
  PLUCK_CHECK(bytes <= cap->lent_to_[job_class]);
  cap->lent_ -= bytes;
  cap->lent_to_[job_class] -= bytes;
}

void Cap::on_reply(const Reply& reply) {
  has_network_ = has_network_ || reply.round_trip;
  const bool is_swift = reply.took < longest_swift_reply + 2 * reply.round_trip.value_or(0ns);
  swift_bytes_ = is_swift ? std::min(swift_bytes_ + reply.bytes / 8, least)
                          : swift_bytes_ - std::min(swift_bytes_, reply.bytes);
  if (lent_ + reply.bytes >= bulk_part_of(window_)) {
    const uint64_t step = std::min(reply.bytes, least) / 8;
    window_ = std::clamp(reply.took < longest_prompt_reply ? window_ + step : window_ - step, least, most);
  }
}

}  // namespace pluck
