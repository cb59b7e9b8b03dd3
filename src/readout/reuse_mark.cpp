#include "readout/reuse_mark.h"

#include <algorithm>

namespace pluck {
namespace {

/// After `link_wait` the node knows why its links are silent, and this is time for the leader to hear it.
constexpr Duration time_to_report = 500ms;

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
                     std::span<SampleRange> repeated, Instant now)
    : geometry_(config.detector),
      delay_(config.link_wait),
      word_(word),
      reuses_(reuses),
      repeated_(repeated),
      needed_at_(now) {}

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
  SampleSet all = repeated();
  for (const ServedLink& link : links) {
    all.add(link.ring.reusable_from(from));
  }
  all.coarsen(repeated_.size());
  all.ranges.resize(repeated_.size());
  std::ranges::copy(all.ranges, repeated_.begin());
}

}  // namespace pluck
