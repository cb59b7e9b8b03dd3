#include "readout/reuse_mark.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

/// After `link_wait` the node knows why its links are silent, and this is time for the leader to hear it.
constexpr Duration time_to_report = 500ms;
/// Twice what the hosts' clocks may differ by.
constexpr Duration greatest_skew = 100ms;

/// A link that is silent may yet go on at its own time, and one that writes beyond the mark has done so.
bool may_need_a_fall(std::span<const ServedLink> links, SampleIndex mark) {
  return std::ranges::any_of(links, [mark](const ServedLink& link) {
    if (link.watch.is_writing()) {
      return link.ring.written() < mark;
    }
    const std::optional<LinkProgress> progress = link.watch.progress(link.id);
    return !progress || progress->trouble != LinkTrouble::stalled;
  });
}

/// The clock may have been set forward since.
DetectorTime first_written(std::span<const ServedLink> links, const Geometry& geometry) {
  DetectorTime first = end_of_time;
  for (const ServedLink& link : links) {
    if (link.ring.written() > SampleIndex{0}) {
      first = std::min(first, geometry.time_of(link.ring.started()));
    }
  }
  return first;
}

}  // namespace

ReuseMark::ReuseMark(const Config& config, SharedWord& word, SharedWord& reuses,
                     std::span<SampleRange> repeated, SharedWord& began_at, SharedWord& is_open, Instant now)
    : geometry_(config.detector),
      delay_(config.link_wait),
      reach_(config.longest_lag() + config.ring_length()),
      word_(word),
      reuses_(reuses),
      repeated_(repeated),
      began_at_(began_at),
      is_open_(is_open),
      needed_at_(now) {}

/// Once the rings have had a Keep, what is recorded after their beginning may be their own.
void ReuseMark::note_recorded(const Recorded& recorded, std::span<const ServedLink> links, Instant now,
                              DetectorTime clock) {
  const DetectorTime beginning = clock - (now - links.front().ring.served_since());
  const bool is_first = began_at_.load() == 0;
  const DetectorTime until = is_first ? end_of_time : std::min(detector_time(began_at_.load()), end_of_time);
  const DetectorTime present = is_first ? std::min(beginning, first_written(links, geometry_)) : clock;
  if (recorded.times.overlaps({present + greatest_skew, until})) {
    add_repeated(recorded, {present - reach_, until});
    // What is recorded of those times from now on is these rings' own.
    began_at_ = (present - reach_).time_since_epoch().count();
    opens_at_ = now + time_to_report;
  }
  if (is_first) {
    began_at_ = beginning.time_since_epoch().count();
  }
  // Nothing tells a link that lags from one whose clock went back while there were no rings.
  for (const ServedLink& link : links) {
    if (const Duration lag = std::min(link.ring.take_first_lag(), reach_); lag > greatest_skew) {
      const DetectorTime first = geometry_.time_of(link.ring.started());
      add_repeated(recorded, {first, std::min(first + lag, detector_time(began_at_.load()))});
    }
  }
  if (now >= opens_at_ && is_open_.load() == 0) {
    is_open_ = 1;
  }
}

void ReuseMark::update(const Claims& claims, std::span<const ServedLink> links, Instant now,
                       DetectorTime clock) {
  const SampleIndex needed = std::max(geometry_.sample_from(clock), claims.end());
  if (needed.value >= word_.load()) {
    needed_at_ = now;
    fall_.reset();
    word_.store(needed.value);
  } else if (!fall_ && now - needed_at_ >= delay_ && may_need_a_fall(links, SampleIndex{word_.load()})) {
    fall_ = {now, needed};
    note_repeats(links, needed);
    ++reuses_;
  } else if (fall_) {
    fall_->to = std::max(fall_->to, needed);
    if (now - fall_->announced_at >= time_to_report) {
      word_.store(std::exchange(fall_, std::nullopt)->to.value);
    }
  }
}

SampleSet ReuseMark::repeated() const {
  SampleSet repeated;
  for (const SampleRange range : repeated_) {
    repeated.add(range & SampleRange{SampleIndex{0}, geometry_.sample_from(end_of_time)});
  }
  return repeated;
}

void ReuseMark::note_repeats(std::span<const ServedLink> links, SampleIndex from) {
  SampleSet reusable;
  for (const ServedLink& link : links) {
    reusable.add(link.ring.reusable_from(from));
  }
  add_repeated(std::move(reusable));
}

void ReuseMark::add_repeated(const Recorded& recorded, TimeRange within) {
  SampleSet again;
  for (const TimeRange times : recorded.times.ranges) {
    if (const TimeRange part = times & within; !part.empty()) {
      again.add(geometry_.samples_in(part));
    }
  }
  add_repeated(std::move(again));
}

void ReuseMark::add_repeated(SampleSet more) {
  more.add(repeated());
  more.coarsen(repeated_.size());
  more.ranges.resize(repeated_.size());
  std::ranges::copy(more.ranges, repeated_.begin());
}

}  // namespace pluck
