#pragma once

#include <optional>
#include <string>

#include "trigger/election/slowness.h"

namespace pluck {

/// The leader's side of a planned hand-over.
///
/// 1. It offers the lead to a standby, and goes on working while that prepares (candidacy.h).
/// 2. Once the standby says that it has, the LogWriter's next swap names it in the Office. That swap commits
///    what is written, and is the epoch's last.
/// 3. The successor claims the office at once, in the way of any takeover.
///
/// So a hand-over is a takeover without the wait for silence, and rests on no rule of its own. Until the swap
/// nothing is given up, and after it any node takes over if the successor does not.
///
/// Where the network is the trouble, each of those exchanges may take a second. There the offer alone lets
/// the standby take over.
class Succession {
 public:
  Succession(const World& world, const Colleagues& colleagues, Slowness& slowness)
      : world_(world), colleagues_(colleagues), slowness_(slowness) {}

  /// Begins a hand-over to that node or to the best standby, unless something stands in the way.
  HandoverState request(std::optional<uint32_t> successor);

  Probe probe_for(const Node& colleague) const;
  /// The node that the next swap is to name.
  const std::optional<uint32_t>& named() const { return named_; }

  /// Whether the chosen standby has taken over. A leader on a bad network may not hear that from etcd for
  /// long.
  bool is_complete() const { return offer_ && offer_->to->fitness.is_in_office; }

  /// `epoch` is set while this node leads. It also begins a hand-over if its machine is slow, a standby
  /// challenges it (challenge.h), or `hang` tells of a thread that stands still.
  void step(std::optional<Epoch> epoch, std::optional<std::string_view> hang);

 private:
  using Colleague = Colleagues::Colleague;
  struct Offer {
    const Colleague* to = nullptr;
    Instant since;
    std::optional<Epoch> yields;  ///< As in Probe.
    std::string reason;
  };

  const World& world_;
  const Colleagues& colleagues_;
  Slowness& slowness_;
  Instant leads_since_ = never;
  Instant found_slow_at_ = Instant::min();
  std::optional<Offer> offer_;
  std::optional<uint32_t> named_;
};

}  // namespace pluck
