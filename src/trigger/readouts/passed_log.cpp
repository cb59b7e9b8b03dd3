#include "trigger/readouts/passed_log.h"

#include "trigger/readouts/recorded_times.h"

namespace pluck {
namespace {

/// Neighbouring nodes that are this close share an entry, with the earliest of their times.
constexpr Duration alike = 20ms;

}  // namespace

PassedLog::PassedLog(const PassedTimes& inherited, size_t readouts)
    : asked_(inherited.asked & RangeSet<DetectorTime>{{{{}, end_of_time}}}), reached_(readouts) {
  for (const auto& [nodes, until] : inherited.reached) {
    for (uint32_t node = nodes.begin; node < std::min<size_t>(nodes.end, readouts); ++node) {
      reached_[node] = std::clamp(until, DetectorTime{}, end_of_time);
    }
  }
}

void PassedLog::add_window(TimeRange window) {
  RecordedTimes::add_window(asked_, window);
}

void PassedLog::add_windows(const Rows& rows) {
  RecordedTimes::add_windows(asked_, rows, rows.set());
}

/// Rings go on after their node's answer. Shut ones have given nothing, so their forerunners' time stands.
PassedTimes PassedLog::update(std::span<const ReadoutState> readouts, Instant now) {
  PassedTimes times{asked_};
  DetectorTime latest;
  for (uint32_t node = 0; node < reached_.size(); ++node) {
    DetectorTime& until = reached_[node];
    if (const ReadoutState& readout = readouts[node]; readout.open_rings_reached) {
      const Duration since = readout.last.has_shut_rings ? 0ns : now - readout.answered_at;
      until = *readout.open_rings_reached + std::min(since, RecordedTimes::tolerance);
    }
    if (times.reached.empty() || until < latest - alike || until > times.reached.back().until + alike) {
      times.reached.push_back({{node, node}, until});
      latest = until;
    }
    ++times.reached.back().readouts.end;
    times.reached.back().until = std::min(times.reached.back().until, until);
    latest = std::max(latest, until);
  }
  return times;
}

}  // namespace pluck
