#include "trigger/election/own_pace.h"

#include <utility>

namespace pluck {

void OwnPace::begin_audition(uint64_t id, Instant now) {
  if (id != effort_.id) {
    effort_ = {id, now};
  }
}

Instant OwnPace::step(Instant now) {
  ThreadMeter::Loss worst;
  for (Thread& thread : threads_) {
    const ThreadMeter::Loss loss = thread.meter->take();
    // A thread that wakes just after this one tells of a halt that belongs to the span before.
    thread.lost = std::min(thread.lost + loss.total, now - span_began_);
    work_ += loss.work;
    worst = {std::max(worst.total, loss.total), std::max(worst.longest_halt, loss.longest_halt)};
  }
  // The threads of a frozen process report the same halt, one after another.
  if (!halts_.has_one_since(now - worst.longest_halt / 2)) {
    halts_.note(worst.longest_halt, now);
  }
  if (now >= span_began_ + span) {
    end_span(now);
  }
  return effort_.id == audition_.id ? never : go_on_with_audition(now, worst.total);
}

Instant OwnPace::go_on_with_audition(Instant now, Duration lost) {
  constexpr Duration nap = 1ms;
  effort_.lost += lost;
  if (now >= effort_.since + span) {
    const double loss = std::min(1.0, seconds(effort_.lost) / seconds(now - effort_.since));
    if (effort_.cores) {
      audition_ = {effort_.id, *effort_.cores, std::max(loss, 1 - *effort_.cores)};
    }
    effort_ = {.id = effort_.id, .since = now, .cores = 1 - loss};
  }
  return effort_.cores ? now + nap : now;
}

void OwnPace::end_span(Instant now) {
  Duration most{};
  for (Thread& thread : threads_) {
    most = std::max(most, std::exchange(thread.lost, 0ns));
  }
  cores_ = seconds(std::exchange(work_, 0ns)) / seconds(now - span_began_);
  loss_before_ = std::exchange(loss_, seconds(most) / seconds(now - std::exchange(span_began_, now)));
}

}  // namespace pluck
