#include "readout/reuse_mark.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

/// A link that is silent, or is not believed, may yet go on at its own time. One that writes may have
/// returned from a leap, whose times lie ahead of it.
bool waits_for_a_mark(const ServedLink& link, SampleIndex mark) {
  if (!link.watch.is_stalled()) {
    return !link.ring.reusable_from(std::max(mark, link.ring.written())).empty();
  }
  const LinkProgress progress = link.watch.progress(link.id).value();
  return progress.trouble != LinkTrouble::stalled && progress.doubt == Doubt::none &&
         !link.ring.reusable_from(mark).empty();
}

}  // namespace

ReuseMark::ReuseMark(const Config& config, SharedWord& word, const Claims& claims, Passes& passes,
                     Instant now)
    : geometry_(config.detector),
      delay_(config.link_wait),
      word_(word),
      claims_(claims),
      passes_(passes),
      sufficed_at_(now) {}

void ReuseMark::update(std::span<const ServedLink> links, Instant now, DetectorTime clock) {
  const SampleIndex needed = std::max(geometry_.sample_from(clock), claims_.end());
  raise_to(needed);
  SampleSet reusable;
  for (const ServedLink& link : links) {
    reusable.add(link.ring.reusable_from(needed));
  }
  if (reusable.empty() || word_ == needed.value) {
    sufficed_at_ = now;
  }
  if (std::ranges::none_of(links, [=](const ServedLink& link) { return waits_for_a_mark(link, needed); })) {
    next_.reset();
    word_ = 0;
  } else if (next_ && passes_.is_heard()) {
    word_ = std::exchange(next_, std::nullopt)->value;
    sufficed_at_ = now;
  } else if (!next_ && now - sufficed_at_ >= delay_) {
    next_ = needed;
    word_ = geometry_.sample_from(end_of_time).value;
    passes_.add_reused(reusable);
  }
}

void ReuseMark::raise_to(SampleIndex needed) {
  if (next_) {
    next_ = std::max(*next_, needed);
  } else if (const int64_t mark = word_; mark != 0 && mark < needed.value) {
    word_ = needed.value;
  }
}

}  // namespace pluck
