// What other decisions may have cost a leader while it judged one. It goes by what the clients have sent and
// heard, and by the ledger, and never by the leader's own account.
#pragma once

#include "sim/clients.h"
#include "sim/ledger.h"

namespace pluck::sim {

/// The part of each limit that no type has reserved.
double common_share(const Config& config);

class WorkAhead {
 public:
  WorkAhead(SimLoop& loop, const Config& config, const Ledger& ledger)
      : loop_(loop), config_(config), ledger_(ledger) {}

  void note_sent(const Attempt& attempt) { sent_.push_back(&attempt); }

  // Each of these is about the time from the attempt's sending until now.
  /// Whether its window and the unsaved ones exceed the common part of a module's hold area.
  bool fills_a_hold(const Attempt& attempt) const;
  /// Whether a trigger had waited long for its record, or too many waited. A clock may have been `lead`
  /// ahead.
  bool is_behind(const Attempt& attempt, Duration lead) const;
  /// Whether more decisions were open than the least credit allows.
  bool is_flood(const Attempt& attempt) const;
  /// Whether it came late, and so many windows of late decisions were open as fill their bound.
  bool is_among_many_late(const Attempt& attempt) const;

 private:
  Duration done_by(const Attempt& other) const;
  bool any_rival(const Attempt& attempt, const std::function<bool(const Attempt&)>& test) const;
  ModuleList possible_modules(const Decision& decision) const;

  SimLoop& loop_;
  const Config& config_;
  const Ledger& ledger_;
  std::vector<const Attempt*> sent_;
};

}  // namespace pluck::sim
