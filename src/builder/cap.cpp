#include "builder/cap.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

constexpr Duration long_round_trip = 250us;
/// What a long path's queue is to have at its emptiest. The rest is for replies that come unevenly.
constexpr uint64_t standing_queue = 64U << 10;
/// Replies that come unevenly leave the port idle at times, which one part in this many of their spread makes
/// up.
constexpr int64_t uneven_parts = 8;
constexpr int64_t least_replies_in_round = 16;
/// A round with a lull takes one part in this many off the path's bytes.
constexpr uint64_t fading_parts = 32;
/// What any class may have under way, whatever the others take, so that none starves. It counts bytes,
/// because a trigger on the whole detector can be hundreds of tiny requests.
constexpr uint64_t least_per_class = 24U << 10;
/// Behind a slow port, a larger cap would only make urgent requests wait longer.
constexpr Duration longest_prompt_reply = 40ms;
/// A port that passes a reply on in this time is so fast that bulk work delays nobody by filling the least
/// cap.
constexpr Duration longest_swift_reply = 1ms;
/// After an overflow each reply adds one part in this many, so that probing costs a tiny share of the
/// packets.
constexpr uint64_t growth_parts = 8192;
/// Each reply forgives this part of the losses that are tolerated.
constexpr double forgiven_per_reply = 0.001;
constexpr double tolerance_factor = 16;
constexpr double most_tolerated_losses = 256;

/// Bulk requests leave most of the cap free, which bounds how much they delay others.
constexpr uint64_t bulk_part_of(uint64_t cap) {
  return cap * 3 / 8;
}

}  // namespace

uint64_t Cap::bytes() const {
  if (fixed_ > 0 || round_trip_ == no_network) {
    return fixed_ > 0 ? fixed_ : window_;
  }
  return std::clamp(on_path_ + standing_queue, least, window_);
}

bool Cap::allows(JobClass job_class, uint64_t bytes) const {
  const uint64_t all = this->bytes();
  const bool is_its_due =
      lent_to_[job_class] == 0 || lent_to_[job_class] + bytes <= std::min(least_per_class, all / 4);
  const uint64_t for_bulk =
      std::clamp(std::max(swift_bytes_, on_path_ + standing_queue / 2), bulk_part_of(all), all);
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

void Cap::on_asked(bool do_more_wait) {
  round_.lent = std::min(round_.lent, lent_);
  round_.had_lull = round_.had_lull || !do_more_wait;
}

/// All replies wait in the port's queue, whatever else they wait for. So the quickest of a round shows it.
void Cap::measure_path(const Reply& reply) {
  quickest_ = std::min(quickest_, reply.took);
  round_.quickest = std::min(round_.quickest, reply.took);
  round_.took += reply.took;
  round_.bytes += reply.bytes;
  if (++round_.replies < least_replies_in_round || round_.bytes < 2 * bytes()) {
    return;
  }
  const Round round = std::exchange(round_, {});
  if (round.had_lull || round.took == 0ns) {
    on_path_ -= on_path_ / fading_parts;
  } else {
    const Duration mean = round.took / round.replies;
    const Duration queued = round.quickest - quickest_;
    const double on_path = seconds(mean - queued + (mean - round.quickest) / uneven_parts) / seconds(mean);
    on_path_ = static_cast<uint64_t>(static_cast<double>(std::min(round.lent, bytes())) * on_path);
  }
}

void Cap::on_reply(const Reply& reply) {
  round_trip_ = std::min(round_trip_, reply.least_round_trip);
  if (fixed_ == 0 && round_trip_ >= long_round_trip && round_trip_ != no_network) {
    measure_path(reply);
  } else {
    on_path_ = 0;
  }
  swift_bytes_ = reply.took < longest_swift_reply ? std::min(swift_bytes_ + reply.bytes / 8, least)
                                                  : swift_bytes_ - std::min(swift_bytes_, reply.bytes);
  bytes_until_next_cut_ -= std::min(bytes_until_next_cut_, reply.bytes);
  losses_ = std::max(0.0, losses_ - forgiven_per_reply * tolerated_losses_);
  const bool is_overflow = reply.was_lost && losses_ > tolerated_losses_ - 1 && bytes_until_next_cut_ == 0;
  losses_ = std::min(losses_ + (reply.was_lost ? 1 : 0), tolerated_losses_);
  if (is_overflow && bytes() < least + least / 2 && has_overflowed_) {
    // So small a cap fits any queue, so the path loses or reorders this much by itself.
    tolerated_losses_ = std::min(tolerance_factor * tolerated_losses_, most_tolerated_losses);
    has_overflowed_ = false;
  } else if (is_overflow) {
    has_overflowed_ = true;
    bytes_until_next_cut_ = bytes();
    window_ = std::max(least, bytes() / 2);
  } else if (lent_ + reply.bytes >= bulk_part_of(window_)) {
    const uint64_t step = has_overflowed_ ? window_ / growth_parts : std::min(reply.bytes, least) / 8;
    window_ = std::clamp(reply.took < longest_prompt_reply ? window_ + step : window_ - step, least, most);
  }
}

}  // namespace pluck
