#include "trigger/election/theft_watch.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

constexpr Duration span = 1s;
/// A hand-over costs more than a short spell does, and one halt of the whole machine says nothing.
constexpr size_t spans_kept = 4;

}  // namespace

void TheftWatch::step(Instant now) {
  if (!stolen_time_ || now < read_at_ + span) {
    return;
  }
  const std::optional<Duration> before = std::exchange(reading_, stolen_time_());
  if (before && reading_) {
    spans_.push_back(std::clamp(seconds(*reading_ - *before) / seconds(now - read_at_), 0.0, 1.0));
  } else {
    spans_.clear();
  }
  if (spans_.size() > spans_kept) {
    spans_.pop_front();
  }
  read_at_ = now;
}

std::optional<double> TheftWatch::least() const {
  return spans_.size() == spans_kept ? std::optional(std::ranges::min(spans_)) : std::nullopt;
}

std::optional<double> TheftWatch::most() const {
  return spans_.size() == spans_kept ? std::optional(std::ranges::max(spans_)) : std::nullopt;
}

}  // namespace pluck
