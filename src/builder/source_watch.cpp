#include "builder/source_watch.h"

#include <ranges>

namespace pluck {
namespace {

/// Long enough for TCP to recover from a lost packet by its timer.
constexpr Duration patience = 500ms;
/// For a request in the large or slow lane, to a node that goes on answering others.
constexpr Duration long_patience = 10s;
/// A source that holds up the slow lane for this long is named, so that its modules stay there.
constexpr Duration least_lag = patience / 2;
/// A source with one part in this many of the slow lane's open requests sets that lane's pace.
constexpr uint64_t parts_per_crowder = 3;
/// A source that has been silent for this long is not filling the switch's queue.
constexpr Duration credit_patience = 50ms;
constexpr Duration check_interval = 25ms;
/// A builder that is this late was frozen, perhaps with its sources, and listens for as long before it
/// judges.
constexpr Duration own_pause = 150ms;

using Source = OpenRequests::Source;

auto in_slow_lane(const Source& source) {
  return source.asked | std::views::values |
         std::views::filter([](const Pending& pending) { return pending.lane() == Lane::slow; });
}

uint64_t slow_lane_bytes(const Source& source) {
  uint64_t bytes = 0;
  for (const Pending& pending : in_slow_lane(source)) {
    bytes += pending.request.bytes;
  }
  return bytes;
}

/// A source lags if its replies are overdue, or if the slow lane's queue waits mostly for it. Either would
/// soon have it handed back in an earlier lane. A backlog that many prompt sources share names none of them.
void name_if_lagging(const Source& source, bool is_crowder, Instant path_time) {
  for (const Pending& pending : in_slow_lane(source)) {
    if (is_crowder || path_time - pending.turn_came > least_lag) {
      pending.note_lag();
    }
  }
}

void take_credit_if_silent(Source& source, Instant path_time) {
  if (path_time - source.silent_since >= credit_patience) {
    for (Pending& pending : source.asked | std::views::values) {
      pending.loan.give_back();
    }
  }
}

bool has_failed(const Source& source, Instant now, Instant path_time) {
  const auto is_overdue = [&](const Pending& pending) {
    return pending.lane() >= Lane::large ? now - pending.sent > long_patience
                                         : path_time - pending.turn_came > patience;
  };
  return path_time - source.silent_since >= patience ||
         std::ranges::any_of(source.asked | std::views::values, is_overdue);
}

}  // namespace

void SourceWatch::PathClock::on_reply(Instant sent, Instant now) {
  last_reply_at_ = now;
  newest_answered_ = std::max(newest_answered_, sent);
}

/// The switch's queue is first in, first out. So a prompt reply to a request that is older than an answered
/// one would be here, and if nothing is arriving then so would any.
Instant SourceWatch::PathClock::read(Instant now) const {
  return now - last_reply_at_ >= credit_patience ? now : newest_answered_;
}

void SourceWatch::on_request(Instant now) {
  if (next_check_ == never) {
    next_check_ = now + check_interval;
  }
}

void SourceWatch::on_reply(const Pending& pending, Instant now) {
  clock_of(pending.request.readout).on_reply(pending.sent, now);
}

std::vector<uint32_t> SourceWatch::check(Instant now, bool slow_lane_has_queue) {
  if (now < next_check_) {
    return {};
  }
  if (now - next_check_ >= own_pause) {
    next_check_ = now + own_pause;
    return {};
  }
  next_check_ = open_.empty() ? never : now + check_interval;
  find_crowders(now, slow_lane_has_queue);
  std::vector<uint32_t> failed;
  for (const uint32_t readout : open_.owing()) {
    Source& source = open_.source(readout);
    const Instant path_time = clock_of(readout).read(now);
    name_if_lagging(source, is_crowder(readout, now), path_time);
    take_credit_if_silent(source, path_time);
    if (has_failed(source, now, path_time)) {
      failed.push_back(readout);
    }
  }
  return failed;
}

void SourceWatch::find_crowders(Instant now, bool slow_lane_has_queue) {
  std::map<uint32_t, Instant> before = std::exchange(crowding_since_, {});
  if (!slow_lane_has_queue) {
    return;
  }
  const std::vector<uint32_t> owing = open_.owing();
  uint64_t all_bytes = 0;
  for (const uint32_t readout : owing) {
    all_bytes += slow_lane_bytes(open_.source(readout));
  }
  for (const uint32_t readout : owing) {
    if (slow_lane_bytes(open_.source(readout)) * parts_per_crowder > all_bytes) {
      crowding_since_[readout] = before.contains(readout) ? before[readout] : now;
    }
  }
}

bool SourceWatch::is_crowder(uint32_t readout, Instant now) const {
  const auto since = crowding_since_.find(readout);
  return since != crowding_since_.end() && now - since->second > least_lag;
}

}  // namespace pluck
