// Notices when a link's timestamps leap, by holding them against the times at which its packets arrive.
//
// Packets that share a wrong clock are in order among themselves, so their order cannot show the fault. Two
// things do:
//  - The link skips ahead, and its samples now arrive before they can have been taken. After a true loss
//    they arrive no earlier than usual.
//  - The link goes back, and sends other values for a run of samples that it has sent already.
// Its packets are then dropped until it returns, which no single packet can show: it takes several in
// sequence, that jump back by about the leap and arrive when true ones would. A clock that stays at its new
// time is believed after a probation, since the old one may have been the wrong one.
//
// A delay only makes a packet later, so neither the network nor a pause of this process can feign a leap.
// Arrivals are compared by the steady clock, so a step of the host's clock can neither feign nor hide one.
#pragma once

#include <optional>
#include <utility>

#include "core/geometry.h"
#include "link/usual_lead.h"

namespace pluck {

/// In packets: how far one may be out of place and tell nothing by it.
inline constexpr int64_t ordinary_disorder = 3;
/// A sender that is quiet for less than this may only have been held up.
inline constexpr Duration ordinary_pause = 250ms;

class LeapWatch {
 public:
  struct Packet {
    SampleRange range;
    Duration lead;  ///< How far its end was ahead of the host's clock when it arrived.
    Instant at;
    bool in_sequence = false;
  };
  enum class Verdict : uint8_t {
    plausible,
    /// It is plausible, and lasts so long that its arrival alone tells its place from its neighbours'.
    punctual,
    /// It skips more than the silence before it explains, but not past the host's clock. A link that lags
    /// does that when it drops its backlog, so the next packets must tell.
    early,
    /// It skips past the host's clock, but may only have overtaken others on a link whose clock is ahead.
    suspect,
    misstamped,
    /// It may be one of the first after a leap.
    undecided,
    /// It is true, and so are the undecided ones that lead up to it.
    returned,
    /// The clock has stayed where it leapt to, and is believed from here on.
    new_time
  };

  /// `patience` is how far a packet may overtake others. `kept` is as in UsualLead.
  LeapWatch(const Geometry& geometry, Duration patience, SharedWord* kept)
      : geometry_(geometry), patience_(patience), usual_lead_(kept) {}

  Verdict judge(const Packet& packet);
  /// The latest packet is for samples that the link had passed, having got to `front`. Either it contradicts
  /// what came for them then, or nothing did.
  void note_going_back(SampleRange range, SampleIndex front, bool contradicts);
  /// The latest packet only repeats another, and so tells nothing.
  void note_repeat() { leap_ = leap_before_; }
  /// The next packets are of another sender, whose clock should be like the last one's.
  void forget_leap() { leap_ = leap_before_ = {}; }
  void forget_pace() { usual_lead_.set(std::nullopt); }

 private:
  /// Packets in a row that share a wrong clock.
  struct Leap {
    Duration size{};    ///< Positive for one ahead.
    SampleIndex front;  ///< Where the link was, for one back.
    SampleIndex end;
    int64_t packets = 0;
    /// When the first packet came that was surely wrong. Until then they may all just be late.
    std::optional<Instant> shown_at;
    SampleIndex return_end;  ///< Of the packets in sequence that may be the return.
    int64_t return_packets = 0;

    bool is_certain() const { return shown_at && packets > ordinary_disorder; }
    /// It allows for a packet or two that are lost or swapped.
    bool goes_on_with(SampleRange range) const {
      return packets > 0 && std::abs(range.begin - end) < ordinary_disorder * range.size();
    }
    /// Whether it is the latest packet of a leap back, or the next one. That may fit a hole.
    bool goes_on_behind(SampleRange range) const {
      return shown_at && size < 0ns && range.end <= front && (range.begin == end || range.end == end);
    }
    /// A repeat does not count.
    void add(SampleRange range) { packets += std::exchange(end, range.end) == range.end ? 0 : 1; }
  };

  Duration length_of(const Packet& packet) const { return packet.range.size() * geometry_.sample_period; }
  Duration slack_of(const Packet& packet) const;
  Duration steady_lead(const Packet& packet) const;
  Verdict judge_in_leap(const Packet& packet);
  Verdict doubt(const Packet& packet, Duration earliness);
  void trust(const Packet& packet);

  Geometry geometry_;
  Duration patience_;
  UsualLead usual_lead_;
  Instant trusted_at_;
  Instant heard_at_;

  Leap leap_;
  Leap leap_before_;  ///< What the latest packet goes on with, if it turns out to go back.
};

}  // namespace pluck
