#pragma once

#include <optional>
#include <string>

#include "trigger/election/colleagues.h"
#include "trigger/election/own_pace.h"
#include "trigger/election/theft_watch.h"

namespace pluck {

/// Judges whether the lead should leave this node, because its machine is slow and a standby's is not.
///
/// | This node                          | The standby must have                                        |
/// |------------------------------------|--------------------------------------------------------------|
/// | is held up on both of its paths    | few hold-ups of either kind                                  |
/// | keeps halting                      | the same, and not have starved in an audition                |
/// | starves                            | got much more time in an audition than this node did by then |
/// | keeps having its cores stolen      | another machine, next to none stolen, and few hold-ups       |
///
/// Only what goes on happening counts, and all three nodes measure the same things at the same time. So
/// nothing moves under overload, or when all are slow. Some slowness follows the lead all the same, as when
/// its traffic fills a port. So a node that has given way rests from both giving and taking the lead, for
/// longer each time.
class Slowness {
 public:
  struct Verdict {
    const Colleagues::Colleague* quicker = nullptr;
    std::string cause;
    bool blames_network = false;
  };

  Slowness(World& world, const Colleagues& colleagues, const OwnPace& pace,
           TheftWatch::StolenTime stolen_time = {})
      : world_(world),
        colleagues_(colleagues),
        pace_(pace),
        theft_(std::move(stolen_time)),
        started_at_(world.now()) {}

  /// Call it in each step.
  void watch() { theft_.step(world_.now()); }

  /// Call it in each step while this node leads.
  std::optional<Verdict> judge();
  /// For Probe::audition.
  uint64_t audition() const { return world_.now() < audition_.until ? audition_.id : 0; }
  /// This node has handed over on a verdict.
  void begin_rest(Duration led_for);

  /// What the others are told.
  MachinePace own() const;
  /// Whether another node's paths are much better. It holds before a leader gives way for that: while etcd is
  /// led from this host, no standby is ready.
  bool has_slow_paths() const;
  /// Whether the others should come first in a takeover.
  bool is_suspect() const { return world_.now() < rests_until_ || has_slow_paths(); }

 private:
  struct Call {
    uint64_t id = 0;
    Instant until = Instant::min();
  };

  std::optional<Verdict> judge_paths();
  std::optional<Verdict> judge_theft() const;
  std::optional<Verdict> judge_audition(const Colleagues::Colleague& colleague) const;
  bool shares_machine(const Colleagues::Colleague& colleague) const;
  bool gets_more_time(const Colleagues::Colleague& colleague) const;
  void call_audition_if_due();

  World& world_;
  const Colleagues& colleagues_;
  const OwnPace& pace_;
  TheftWatch theft_;
  Instant started_at_;
  uint64_t boot_ = world_.uptime().boot;
  Instant held_up_since_ = never;  ///< On both paths, many times.
  Call audition_;
  Duration pause_{};  ///< After that audition.
  Duration rest_{};
  Instant rests_until_ = Instant::min();
};

}  // namespace pluck
