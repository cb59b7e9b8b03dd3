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

}  // namespace

ReuseMark::ReuseMark(const Config& config, SharedWord& word, SharedWord& reuses,
                     std::span<SampleRange> repeated, SharedWord& began_at, SharedWord& first_epoch,
                     Instant now)
    : geometry_(config.detector),
      delay_(config.link_wait),
      reach_(config.longest_lag() + config.ring_length()),
      word_(word),
      reuses_(reuses),
      repeated_(repeated),
      began_at_(began_at),
      first_epoch_(first_epoch),
      needed_at_(now) {}

void ReuseMark::note_leader(Epoch epoch) {
  if (first_epoch_.load(std::memory_order_relaxed) == 0) {
    first_epoch_ = static_cast<int64_t>(epoch.value);
  }
}

/// Once the rings have had a Keep, what is recorded after their beginning may be their own or another node's.
/// It may be their own, too, if they have served a fetch from before the cold start.
void ReuseMark::note_recorded(const Keep& keep, std::span<const ServedLink> links, DetectorTime clock,
                              Duration age) {
  const Recorded& recorded = keep.recorded;
  note_leader(keep.epoch);
  const bool is_all_older =
      recorded.is_from_before_cold_start && std::cmp_equal(first_epoch_.load(), keep.epoch.value);
  const bool is_first = began_at_.load() == 0;
  const DetectorTime until = is_first ? end_of_time : std::min(detector_time(began_at_.load()), end_of_time);
  const DetectorTime present = is_first && is_all_older ? clock - age : clock;
  if (recorded.times.overlaps({present + greatest_skew, until})) {
    add_repeated(recorded, {present - reach_, until});
    // What is recorded of those times from now on is these rings' own.
    began_at_ = (present - reach_).time_since_epoch().count();
  }
  if (is_first) {
    began_at_ = (clock - age).time_since_epoch().count();
  }
  // Nothing tells a link that lags from one whose clock went back while there were no rings.
  for (const ServedLink& link : links) {
    if (const Duration lag = std::min(link.ring.take_first_lag(), reach_); lag > greatest_skew) {
      const DetectorTime first = geometry_.time_of(link.ring.started());
      add_repeated(recorded, {first, std::min(first + lag, detector_time(began_at_.load()))});
    }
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
