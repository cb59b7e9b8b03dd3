#include "dump/share_clock.h"

#include "format/decision.h"

namespace pluck {

void ShareClock::order(const SamplesByLink& wanted, Duration ends_in) {
  const Instant now = tools_.world.now();
  DetectorTime end;
  for (const auto& [link, samples] : wanted.sets()) {
    links_.try_emplace(link, tools_.source.ring_of(link).written(), now);
    end = std::max(end, tools_.config.detector.time_of(samples.ranges.back().end));
  }
  if (end > schedule_.end) {
    const DetectorTime present = std::min(tools_.source.clock(), end - ends_in);
    const bool is_first = schedule_.end == DetectorTime{};
    schedule_ = {end, {}, is_first ? present : std::min(present, schedule().present), end - max_dump_lead};
    noted_at_ = now;
  }
}

void ShareClock::look() {
  const Instant now = tools_.world.now();
  passed_ = std::min(schedule().present, tools_.source.clock());
  for (auto& [link, seen] : links_) {
    if (const SampleIndex written = tools_.source.ring_of(link).written(); written != seen.written) {
      seen = {written, now, true};
    }
    // Nobody knows how old the last timestamp is of a link that has been silent all along.
    if (const Duration since = now - seen.since; seen.has_moved || since < tools_.config.link_wait) {
      passed_ = std::min(passed_, tools_.config.detector.time_of(seen.written) + since);
    }
  }
  passed_ = std::max(passed_, schedule().at_least);
}

SampleIndex ShareClock::passed_for(Duration wait) const {
  return tools_.config.detector.sample_from(std::max(passed_ - wait, DetectorTime{}));
}

/// A link that is behind, and that the node has not given up, is waited for as long as a trigger would wait.
/// A trigger asks only at its window's end. Until then a silent link has the buffer's length to catch up.
ShareClock::Settlement ShareClock::settlement(LinkId link) const {
  const Config& config = tools_.config;
  const Ring ring = tools_.source.ring_of(link);
  const SampleIndex answerable = tools_.source.answerable(link);
  SampleIndex overdue = std::clamp(answerable, passed_for(config.link_wait + config.longest_lag()),
                                   passed_for(config.link_wait));
  auto [settled, written] = ring.course();
  if (passed_ - config.link_wait < schedule_.end) {
    overdue = std::min(overdue, std::max(written, passed_for(config.buffer)));
  }
  settled.add({SampleIndex{0}, overdue});
  const bool is_silent = answerable > written;
  return {std::move(settled), is_silent ? overdue : written, overdue};
}

std::optional<SampleRange> ShareClock::first_settled(LinkId link, const SampleSet& samples,
                                                     int64_t slice_samples) const {
  const auto [settled, written, overdue] = settlement(link);
  for (const SampleSet parts = samples & settled; const SampleRange part : parts.ranges) {
    const SampleIndex slice_end{(part.begin.value / slice_samples + 1) * slice_samples};
    const bool grows = (part.end == written || part.end == overdue) && samples.contains(part.end);
    if (part.end >= slice_end || !grows) {
      return SampleRange{part.begin, std::min(part.end, slice_end)};
    }
  }
  return std::nullopt;
}

SamplesByLink ShareClock::worth_claiming(const SamplesByLink& samples) const {
  SamplesByLink leapt;
  for (const auto& [link, set] : samples.sets()) {
    const auto [used, written] = tools_.source.ring_of(link).course();
    for (const SampleSet unused = used.empty() ? SampleSet{} : set - used;
         const SampleRange range : unused.ranges) {
      leapt.add(link, {range.begin, std::min(range.end - 1, written)});
    }
  }
  return samples - leapt;
}

}  // namespace pluck
