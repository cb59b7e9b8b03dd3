// Lets one sender at a time feed a link.
//
// A sender keeps the link until it falls silent. A board that restarts on another port must then get it back
// quickly. But while two boards send as one link, a hiccup of the first must not hand the link to the second,
// so the wait is then longer.
#pragma once

#include "ring/link_health.h"

namespace pluck {

class SenderGate {
 public:
  enum class Verdict : uint8_t { same_sender, same_board, other_board, refused };

  /// The sender that an earlier process left in `health` keeps the link, as if it had been heard at `now`.
  SenderGate(LinkHealth& health, Instant now)
      : health_(&health), sender_(health.sender.load()), heard_at_(now) {}

  /// `length` is the time that the packet's samples cover.
  Verdict judge(PacketSource source, Duration length, Instant now);
  /// Says that all packets that had come by then have been judged. Only this shows silence: the receiver
  /// itself may have been held up.
  void caught_up(Instant at) { caught_up_at_ = at; }

 private:
  LinkHealth* health_;
  PacketSource sender_;
  Instant heard_at_;
  Duration packet_length_{};
  Instant caught_up_at_;
  /// Packets of others since the sender's last. They count against a second sender only if the first goes on.
  uint64_t refused_ = 0;
  PacketSource refused_from_;
  Instant contested_until_;
};

}  // namespace pluck
