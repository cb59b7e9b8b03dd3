#include "sim/host_clock.h"

namespace pluck::sim {
namespace {

/// Steps back that are no longer than this make a slow clock.
constexpr Duration longest_drift = 1ms;

/// How exactly a step shows in the stamps.
Duration blur_of(const Config& config) {
  return config.detector.sample_period * frame_samples + link_turn;
}

}  // namespace

void HostClock::set(Duration now, Duration offset) {
  Period& current = periods_.back();
  if (offset < current.last_offset && current.last_offset - offset <= longest_drift) {
    current.last_offset = offset;
  } else {
    current.moments.end = now;
    periods_.push_back({{now, never}, offset, offset});
  }
}

Duration HostClock::lead(Range<Duration> during) const {
  Duration most{};
  for (const Period& period : periods_) {
    most = period.moments.overlaps(during) ? std::max(most, period.first_offset) : most;
  }
  return most;
}

Duration HostClock::lag(Range<Duration> during) const {
  Duration most{};
  for (const Period& period : periods_) {
    most = period.moments.overlaps(during) ? std::max(most, -period.last_offset) : most;
  }
  return most;
}

bool HostClock::was_right(Range<Duration> during) const {
  return std::ranges::none_of(
      periods_, [&](const Period& period) { return period.is_wrong() && period.moments.overlaps(during); });
}

RangeSet<Duration> HostClock::given_up(const Config& config, Range<Duration> life) const {
  RangeSet<Duration> stamps;
  for (size_t index = 1; index < periods_.size(); ++index) {
    const Period& period = periods_[index];
    const Range<Duration> shared = period.moments & life;
    if (!shared.empty() && -period.last_offset > config.longest_lag()) {
      stamps.add({shared.begin + period.last_offset - link_turn, never});
    }
    // Links that wait after a step back are silent, and so lack what is due by the steady clock.
    const Duration moment = period.moments.begin;
    const Duration left_offset = periods_[index - 1].last_offset;
    const Range<Duration> silence{moment, std::min(reaches(moment + left_offset, index), life.end)};
    if (silence.size() >= config.link_wait - link_turn) {
      stamps.add({moment + left_offset - link_turn, silence.end + left_offset + link_turn});
    }
  }
  return stamps;
}

Duration HostClock::reaches(Duration stamp, size_t from) const {
  for (const Period& period : std::span(periods_).subspan(from)) {
    if (period.moments.begin + period.first_offset >= stamp) {
      return period.moments.begin;
    }
    if (const Duration moment = stamp - period.last_offset; moment < period.moments.end) {
      return std::max(moment, period.moments.begin);
    }
  }
  return never;
}

RangeSet<Duration> HostClock::disturbed(const Config& config, Duration claimed_by, Duration saved_at) const {
  const Duration blur = blur_of(config);
  RangeSet<Duration> stamps;
  Range<Duration> kept;  // From the pass of the claim. No later step may cost these.
  for (size_t next = 1; next < periods_.size() && periods_[next].moments.begin <= saved_at; ++next) {
    const Period& last = periods_[next - 1];
    const Duration from = last.moments.end + last.last_offset;
    const Duration to = last.moments.end + periods_[next].first_offset;
    if (last.moments.contains(claimed_by)) {
      kept = {claimed_by + last.first_offset - config.buffer, from - blur};
    }
    RangeSet<Duration> cost;
    if (std::chrono::abs(to - from) > config.buffer - blur) {  // They are skipped, or come twice.
      cost.add({std::min(from, to) - blur, std::max(from, to) + blur});
    } else if (to < from) {  // Two passes meet here. After as short a leap ahead, the links catch up.
      cost.add({from - blur, from + blur});
    }
    cost.remove(kept);
    stamps.add(cost);
  }
  return stamps;
}

RangeSet<Duration> HostClock::spells(const Config& config) const {
  const Duration settling = config.ring_length() + config.link_wait + 1s;
  RangeSet<Duration> moments;
  for (const Period& period : periods_) {
    if (period.is_wrong()) {
      moments.add({period.moments.begin, period.moments.end + settling});
    }
  }
  return moments;
}

RangeSet<Duration> HostClock::confused(const Config& config, const RangeSet<Duration>& troubles,
                                       Duration claimed_by, Duration saved_at) const {
  RangeSet<Duration> stamps;
  for (const Range<Duration> spell : spells(config).ranges) {
    Range<Duration> near{spell.begin - config.ring_length(), spell.begin};
    const bool met_trouble = troubles.overlaps({near.begin, spell.end});
    int settings = 0;
    for (const Period& period : periods_) {
      if (spell.contains(period.moments.begin) && period.is_wrong()) {
        ++settings;
        near = {
            std::min(near.begin, spell.begin + period.last_offset - config.ring_length()),
            std::max(near.end, period.moments.end + std::max(period.first_offset, 0ns) + blur_of(config))};
      }
    }
    if (spell.begin <= saved_at && (settings > 1 || met_trouble)) {
      RangeSet<Duration> cost{{near}};
      if (claimed_by < spell.begin) {
        cost.remove({claimed_by - config.buffer, spell.begin - config.link_wait - link_turn});
      }
      stamps.add(cost);
    }
  }
  return stamps;
}

Range<Duration> HostClock::offsets_at(Duration moment) const {
  Range<Duration> offsets{never, -never};
  for (const Period& period : periods_) {
    if (period.moments.begin <= moment && moment <= period.moments.end) {
      offsets = {std::min(offsets.begin, period.last_offset), std::max(offsets.end, period.first_offset)};
    }
  }
  return offsets;
}

bool HostClock::stepped_at(Range<Duration> stamps) const {
  for (size_t next = 1; next < periods_.size(); ++next) {
    const Duration moment = periods_[next].moments.begin;
    const Duration from = moment + periods_[next - 1].last_offset;
    const Duration to = moment + periods_[next].first_offset;
    if (stamps.overlaps({std::min(from, to), std::max(from, to) + 1ns})) {
      return true;
    }
  }
  return false;
}

bool HostClock::was_slow_at(Range<Duration> stamps) const {
  return std::ranges::any_of(periods_, [&](const Period& period) {
    return period.last_offset < period.first_offset &&
           stamps.overlaps({period.moments.begin + period.first_offset,
                            period.moments.end + period.last_offset + longest_drift});
  });
}

}  // namespace pluck::sim
