#pragma once

#include <vector>

#include "core/silence.h"
#include "format/readout_messages.h"
#include "trigger/context.h"
#include "trigger/peers/demand.h"
#include "trigger/peers/detector_clock.h"
#include "trigger/trigger.h"

namespace pluck {

/// The leader's dealings with the readout nodes. It tells each in turn what to keep (R3), and learns from the
/// answers what time it is, which nodes are silent, and how far a lagging module has got.
///
/// A Keep has all that is unsaved, so one that is lost is made good by the next, and a new leader's first one
/// replaces its predecessor's claims without a moment in between.
class ReadoutWatch {
 public:
  ReadoutWatch(const TriggerContext& context, Epoch epoch);

  /// Triggers are claimed in ascending order, and released once their records are committed.
  void claim(const Trigger& trigger);
  void release(const Trigger& trigger);
  /// Whether each of the module's nodes has fewer windows claimed than this.
  bool has_fewer_windows(ModuleId module, int64_t limit) const;
  const Demand& demand() const { return demand_; }
  /// Every readout node has acknowledged the claims of the triggers up to this one, but for those that are
  /// passed over for being silent.
  TriggerId secured() const { return secured_; }
  /// For a trigger up to secured(): whether it still needs the word of a node that is passed over.
  bool awaits_silent_node(const Trigger& trigger) const;
  /// Whether a node that was passed over has answered since the last call.
  bool take_return() { return std::exchange(has_return_, false); }

  DetectorTime detector_now() const { return clock_.now(); }

  /// A builder got no answer for this module. Until it has caught up, can_answer() relies on its nodes' word.
  void suspect(ModuleId module);
  bool any_suspect() const { return suspects_ > 0; }
  bool can_answer(ModuleId module, SampleIndex end) const;
  /// The links of nodes that have been silent for so long that records no longer wait for them.
  const RangeSet<LinkId>& unreachable() const { return unreachable_; }
  bool is_reachable(ModuleId module) const;

  void on_kept(uint32_t readout, const Kept& kept);
  void on_open(uint32_t readout);
  void on_close(uint32_t readout);
  Instant step();

 private:
  struct Readout {
    std::vector<ModuleProgress> modules;
    Silence silence;
    Instant asked_at;
    bool awaits_answer = false;
    bool is_urgent = false;
    bool is_passed_over = false;
    bool is_out = false;
    TriggerId acknowledged;
    int64_t windows = 0;  ///< As for max_claimed_windows.
  };
  struct Module {
    std::vector<uint32_t> readouts;
    bool is_suspect = false;
    SampleIndex answerable;  ///< While it is suspect.
  };

  void count_windows(const Trigger& trigger, int64_t sign);
  void send_keep(uint32_t readout);
  void hurry(const Module& module);
  void review();
  void restart_silences(Instant now);
  void review_secured(Instant now);
  void review_silences(Instant now);
  void review_suspect(ModuleId id);

  TriggerContext context_;
  std::span<const Node> nodes_;
  Epoch epoch_;
  Duration round_;
  std::vector<Readout> readouts_;
  std::vector<Module> modules_;
  Demand demand_;
  DetectorClock clock_;
  uint64_t serial_ = 0;
  TriggerId claimed_;
  TriggerId secured_;
  bool any_passed_over_ = false;
  bool has_return_ = false;
  size_t suspects_ = 0;
  RangeSet<LinkId> unreachable_;
  /// Samples before this one could leave the ring before the next round.
  SampleIndex endangered_;
  Instant last_review_;
  Instant alone_at_;  ///< When it last heard from no builder.
  Duration round_progress_{};
};

}  // namespace pluck
