// A wake-up costs as much as dozens of packets, so one thread does the work of several while it keeps up. See
// journal/receiving.md.
#pragma once

#include <functional>
#include <stop_token>

#include "core/range.h"
#include "core/units.h"

namespace pluck {

/// Tells from a thread's rounds when it should share its work out, or take all of it back.
class TeamPace {
 public:
  /// Far less than the shortest queue.
  static constexpr Duration longest_backlog = 10ms;
  static constexpr Duration time_apart = 10s;

  TeamPace(bool is_alone, Instant now) : is_alone_(is_alone), since_(now) {}

  /// Call it after each round.
  bool should_change(bool has_more, Instant now) {
    if (!is_alone_) {
      return !has_more && now >= since_ + time_apart;
    }
    since_ = has_more ? since_ : now;
    return now >= since_ + longest_backlog;
  }

 private:
  bool is_alone_;
  Instant since_;
};

/// Asked after each round, with whether that left work undone.
using GoOn = std::function<bool(bool has_more)>;
/// Works in rounds for these members of a team.
using MembersWork = std::function<void(Range<size_t> members, const GoOn& go_on)>;

/// Has the team's work done until `stop`: by this thread alone, or by a thread for each member. No two
/// threads ever work for one member at once.
void work_as_team(Range<size_t> members, const MembersWork& work, const std::stop_token& stop);

}  // namespace pluck
