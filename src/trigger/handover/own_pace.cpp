#include "trigger/handover/own_pace.h"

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
    thread.lost += loss.total;
    worst = {std::max(worst.total, loss.total), std::max(worst.longest_halt, loss.longest_halt)};
  }
  // The threads of a frozen process report the same halt, one after another.
  if (!halts_.has_one_since(now - worst.longest_halt / 2)) {
    halts_.note(worst.longest_halt, now);
  }
  if (now >= span_began_ + span) {
    end_span(now);
  }
  if (effort_.id == audition_.id) {
    return never;
  }
  effort_.lost += worst.total;
  if (now >= effort_.since + audition_length) {
    audition_ = {effort_.id, seconds(effort_.lost) / seconds(now - effort_.since)};
  }
  return now;
}

void OwnPace::end_span(Instant now) {
  Duration most{};
  for (Thread& thread : threads_) {
    most = std::max(most, std::exchange(thread.lost, 0ns));
  }
  loss_before_ = std::exchange(loss_, seconds(most) / seconds(now - std::exchange(span_began_, now)));
}

}  // namespace pluck
