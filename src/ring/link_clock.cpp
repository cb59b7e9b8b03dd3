#include "ring/link_clock.h"

namespace pluck {
namespace {

/// A link shows a new time by offering no other for this long. A step that is no longer goes unnoticed.
constexpr Duration proof_time = max_link_clock_lead / 2;
/// A link that is further behind a clock does not follow it. No link is waited for longer by default.
constexpr Duration longest_lag = 11s;

}  // namespace

bool LinkClock::observe(DetectorTime end, bool goes_back, HostTime now) {
  const Duration host = skew_at(now);
  const Duration kept = kept_skew();
  const Duration link = end.time_since_epoch() - since_boot(now);
  const auto follows = [&](Duration skew) {
    return skew - longest_lag < link && link <= skew + max_link_clock_lead;
  };
  const bool is_early = link > std::max(host, kept) + max_link_clock_lead;
  if (has_lasted(returns_since_, is_early && left_skew_ && follows(*left_skew_), now.steady)) {
    keep(*std::exchange(left_skew_, std::nullopt));
  } else if (has_lasted(follows_since_, goes_back && kept - host > proof_time && follows(host), now.steady)) {
    left_skew_ = kept;
    keep(host);
    return true;
  } else if (!is_early && std::min(link, host) > kept) {
    keep(std::min(link, host));
  }
  return false;
}

DetectorTime LinkClock::limit(HostTime now) const {
  const Duration skew = std::max(skew_at(now), kept_skew());
  return std::min(DetectorTime{since_boot(now) + skew + max_link_clock_lead}, end_of_time);
}

/// No word of damaged memory may make a sum overflow.
Duration LinkClock::kept_skew() const {
  const Duration word{kept_skew_->load(std::memory_order_relaxed)};
  const Duration most = end_of_time.time_since_epoch();
  return word == 0ns ? -most : std::clamp(word, -most, most);
}

bool LinkClock::has_lasted(std::optional<Instant>& since, bool holds, Instant now) {
  since = holds ? std::optional(since.value_or(now)) : std::nullopt;
  return since && now - *since >= proof_time;
}

}  // namespace pluck
