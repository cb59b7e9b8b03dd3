// What trigger nodes say to each other, and to an operator, so that the lead can be handed over.
//
// All of it is advice. Who leads is decided in etcd alone (trigger/model/office.h).
#pragma once

#include <optional>
#include <string>

#include "format/message.h"

namespace pluck {

/// A leader withdraws an offer that has not led to a hand-over in this time.
inline constexpr Duration offer_lifetime = 1s;

/// From each trigger node to the others, again and again. It is answered at once with a Fitness.
struct Probe {
  static constexpr MessageKind kind = 140;
  bool offers_lead = false;  ///< The sender leads, and will name the receiver once that is prepared.
  uint64_t audition = 0;     ///< Unless it is zero, the sender leads and asks for one with this id.
  /// The network may keep the sender from naming anybody, so the receiver is to end this epoch by itself.
  std::optional<Epoch> yields;
  std::string reason;  ///< For the offer, in plain words.
};

/// What a standby got of its machine when it tried (trigger/election/own_pace.h).
struct Audition {
  uint64_t id = 0;
  double cores = 0;  ///< While it worked without a pause, on one thread.
  double loss = 0;   ///< The part of the time in which it could not run, in the worse half.
};

/// What a trigger node has measured of its machine. The sums are as in core/hold_ups.h.
struct MachinePace {
  bool is_willing = false;  ///< To take the lead from a slower node.
  uint64_t boot = 0;        ///< As in Uptime.
  Duration halts{};
  Duration path_hold_ups{};
  Audition audition;

  Since<6> version_6;
  /// The part of its machine's cores that a hypervisor has lately given to others. Nothing until that is
  /// known.
  std::optional<double> stolen;
};

struct Fitness {
  static constexpr MessageKind kind = 141;
  /// Why the node could not take over now, in plain words.
  std::optional<std::string> obstacle;
  /// It has caught up and connected since it was offered the lead.
  bool is_prepared = false;
  bool is_in_office = false;
  MachinePace pace;

  Since<6> version_6;
  /// It is trying to take over from the leader of this epoch, who is cut off from something that it reaches.
  std::optional<Epoch> challenges;
};

/// An operator's request to the leader, which may be repeated. Any trigger node answers with a HandoverState.
struct AskHandover {
  static constexpr MessageKind kind = 142;
  Epoch epoch;                        ///< No later leader heeds it.
  std::optional<uint32_t> successor;  ///< The index of a trigger node. Nothing for the best standby.
};

struct HandoverState {
  static constexpr MessageKind kind = 143;
  /// What it waits for, in plain words.
  std::string hindrance;
  /// The leader of the epoch in question has handed over to the node that answers.
  bool was_handed = false;

  Since<5> version_5;
  std::optional<uint32_t> from;  ///< The index of the node that answers, since a standby may have relayed it.
  std::optional<Epoch> leads_in;
};

}  // namespace pluck
