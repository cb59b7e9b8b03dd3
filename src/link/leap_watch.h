// Notices when a link's timestamps leap, by holding them against the times at which its packets arrive.
//
// Packets that share a wrong clock are in order among themselves, so their order cannot show the fault. Two
// things do:
//  - The link skips ahead, and its samples now arrive before they can have been taken. After a true loss
//    they arrive no earlier than usual.
//  - The link goes back, and sends other values for a run of samples that it has sent already.
// Its packets are then dropped until it returns. A clock that stays at its new time is believed after a
// probation, since the old one may have been the wrong one.
//
// A delay only makes a packet later, so neither the network nor a pause of this process can feign a leap.
#pragma once

#include <optional>

#include "core/geometry.h"

namespace pluck {

/// In packets: how far one may be out of place and tell nothing by it.
inline constexpr int64_t ordinary_disorder = 3;
/// A sender that is quiet for less than this may only have been held up.
inline constexpr Duration ordinary_pause = 250ms;

class LeapWatch {
 public:
  struct Packet {
    SampleRange range;
    Duration length;  ///< The time that its samples cover.
    Duration lead;    ///< How far its end was ahead of the host's clock when it arrived.
    Instant at;
    bool in_sequence = false;
  };
  enum class Verdict : uint8_t {
    plausible,
    /// It skips more than the silence before it explains, but not past the host's clock. A link that lags
    /// does that when it drops its backlog, so the next packets must tell.
    early,
    misstamped
  };

  Verdict judge(const Packet& packet);
  /// Notes that the latest packet has other values than the ring for the same samples.
  void contradicted(SampleRange range);

 private:
  bool follows_leap(const Packet& packet) const;
  void trust(const Packet& packet);

  /// The greatest lead of late, which is that of a packet that nothing has held up.
  std::optional<Duration> usual_lead_;
  Instant watched_since_;
  Instant trusted_at_;

  SampleIndex doubted_end_;
  int64_t run_ = 0;  ///< Contradicted packets in sequence up to `doubted_end_`, with no other between them.
  int64_t run_before_ = 0;  ///< The run that the latest packet would continue.
  bool has_leapt_ = false;
};

}  // namespace pluck
