#pragma once

#include <vector>

#include "core/config.h"
#include "format/builder_messages.h"
#include "format/stage_times.h"

namespace pluck {

/// Times the stages of records' waits from what the leader hears anyway, and finds the slow machines. It
/// costs a few additions for each trigger and each part, and no message.
class StageMeter {
 public:
  StageMeter(const Config& config, Epoch epoch);

  void count_ready(Duration waited) { times_.ready.add(waited); }
  /// `lag` is as in Order.
  void count_batch(uint32_t group, Instant created, Instant sent, Instant now, std::span<const Part> parts,
                   Duration lag = {});
  /// These builders' hosts stay slow, however quickly others make their parts. But the spell is only known
  /// to have lasted until their last late part, or until they were last relieved anew.
  void count_relieved(uint32_t group, Instant sent, const RangeSet<uint32_t>& builders);
  void count_commit(Duration waited) { times_.commit.add(waited); }

  const StageTimes& times() const { return times_; }
  SlowestHosts slowest(Instant now) const;

 private:
  struct Host {
    HostPace pace;
    Duration suspect_for{};
    Instant last_judged{};
    // Of the period in hand.
    Duration time{};
    uint32_t parts = 0;
    bool was_relieved = false;
    bool was_late = false;

    bool is_judged() const { return parts > 0 || was_relieved; }
  };

  /// As a group's newest job had them.
  struct Relieved {
    Instant sent{};
    RangeSet<uint32_t> builders;
  };

  void compare_hosts(Instant now);
  void rank(std::vector<Host*> working);

  StageTimes times_;
  std::vector<Host> hosts_;
  std::vector<Relieved> relieved_;
  std::vector<uint32_t> host_of_builder_;
  Instant period_start_ = never;
  SlowestHosts slowest_;
};

}  // namespace pluck
