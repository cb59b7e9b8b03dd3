#pragma once

#include <vector>

#include "core/silence.h"
#include "format/readout_messages.h"
#include "trigger/context.h"
#include "trigger/peers/claim_book.h"
#include "trigger/peers/detector_clock.h"

namespace pluck {

/// The leader's dealings with the readout nodes. It sends each in turn a Keep from the ClaimBook, and learns
/// from the answers what time it is, which nodes are silent, and how far a lagging module has got.
class ReadoutWatch {
 public:
  ReadoutWatch(const TriggerContext& context, Epoch epoch, ClaimBook& claims);

  DetectorTime detector_now() const { return clock_.now(); }
  /// Whether that comes from the readout nodes yet, and not from this host's clock.
  bool knows_time() const { return clock_.is_measured(); }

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
    bool is_out = false;
  };
  struct Module {
    std::vector<uint32_t> readouts;
    bool is_suspect = false;
    SampleIndex answerable;  ///< While it is suspect.
  };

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
  ClaimBook& claims_;
  Duration round_;
  std::vector<Readout> readouts_;
  std::vector<Module> modules_;
  DetectorClock clock_;
  size_t suspects_ = 0;
  RangeSet<LinkId> unreachable_;
  Instant last_review_;
  Instant alone_at_;  ///< When it last heard from no builder.
  Duration round_progress_{};
};

}  // namespace pluck
