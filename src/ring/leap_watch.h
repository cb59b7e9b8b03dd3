// Notices when a link's timestamps leap, by holding them against the times at which its packets arrive.
//
// Packets that share a wrong clock are in order among themselves, so their order cannot show the fault. Two
// things do:
//  - The link skips ahead, and its samples now arrive before they can have been taken. After a true loss
//    they arrive no earlier than usual.
//  - The link goes back, and sends other values for a run of samples that it has sent already.
// Its packets are then dropped until a Probation ends: when the clock has returned, or has stayed at its new
// time, since the old one may have been the wrong one.
//
// A delay only makes a packet later, so neither the network nor a pause of this process can feign a leap.
// Arrivals are compared by the steady clock, so a step of the host's clock can neither feign nor hide one.
#pragma once

#include <optional>
#include <utility>

#include "core/geometry.h"
#include "ring/probation.h"
#include "ring/ring.h"
#include "ring/usual_lead.h"

namespace pluck {

/// In packets: how far one may be out of place and tell nothing by it.
inline constexpr int64_t ordinary_disorder = 3;
/// A sender that is quiet for less than this may only have been held up.
inline constexpr Duration ordinary_pause = 250ms;

class LeapWatch {
 public:
  struct Packet {
    SampleRange range;
    Duration lead{};  ///< How far its end was ahead of the host's clock when it arrived.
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
    /// The same on a link that does not seem to be ahead. Only a delay of all its other packets could hide
    /// that.
    unlikely,
    misstamped,
    /// It may be one of the first after a leap.
    undecided,
    /// It is true, and so are the undecided ones that lead up to it.
    returned,
    /// The clock has stayed where it leapt to, and is believed from here on.
    new_time
  };

  /// `patience` is how far a packet may overtake others. It is nothing for a source that keeps their order,
  /// of which one packet is proof enough. `kept` is as in UsualLead.
  LeapWatch(const Geometry& geometry, std::optional<Duration> patience, SharedWord* kept);

  Verdict judge(const Packet& packet);
  /// Until then every packet is plausible.
  bool knows_pace() const { return usual_lead_.value().has_value(); }
  bool is_on_probation() const { return usual_lead_.is_left(); }
  /// A packet has come that is too far ahead even to be judged.
  void note_too_early(SampleRange range, Instant at);
  /// Whether a packet lies further behind `front` than any reordering, where the ring cannot contradict it.
  /// It is then not to be judged, and a run of such packets shows a leap back.
  bool note_if_too_late(SampleRange range, SampleIndex front, const Ring& ring);
  /// The latest packet is for samples that the link had passed, having got to `front`. Either it contradicts
  /// what came for them then, or nothing did.
  void note_going_back(SampleRange range, SampleIndex front, bool contradicts);
  /// The latest packet only repeats another, and so tells nothing.
  void note_repeat() { leap_ = leap_before_; }
  /// The link's other packets have borne out the timestamp of one that came at `at`. Only for as long as the
  /// pace is not known.
  void note_confirmed(SampleRange range, Instant at);
  /// The next packets are of another sender, whose clock should be like the last one's.
  void note_new_sender();
  /// The link has followed its host's clock back.
  void forget_all();

 private:
  /// Packets in a row that share a wrong clock, while they are too few to be certain of it.
  struct Leap {
    Duration size{};        ///< Positive for one ahead.
    SampleIndex front;      ///< Where the link was, for one back.
    Duration step_back{};   ///< None if a new time only has yet to pass the front.
    bool was_late = false;  ///< Its first packet, or it may have been, for one back.
    SampleIndex end;
    int64_t packets = 0;
    bool is_shown = false;  ///< Whether one was surely wrong. Until then they may all just be late.

    /// It allows for a packet or two that are lost or swapped.
    bool goes_on_with(SampleRange range) const {
      return packets > 0 && std::abs(range.begin - end) < ordinary_disorder * range.size();
    }
    bool goes_on_ahead(SampleRange range) const { return size > 0ns && goes_on_with(range); }
    /// Whether it is the latest packet of a leap back, or the next one. That may fit a hole.
    bool goes_on_behind(SampleRange range) const {
      return is_shown && size < 0ns && range.end <= front && (range.begin == end || range.end == end);
    }
    /// A repeat does not count.
    void add(SampleRange range) { packets += std::exchange(end, range.end) == range.end ? 0 : 1; }
  };

  /// The usual lead when the link last skipped. A delay may have hidden that the skip was a leap.
  struct Skip {
    std::optional<Duration> usual;
    Instant at;
    std::optional<Duration> best;  ///< The best lead then. Up to that, the end of a delay explains a packet.
  };

  /// What a probation has set aside, if nothing but very late packets began it.
  struct Interlude {
    std::optional<Duration> best;
    Skip skip;
  };

  Duration length_of(const Packet& packet) const { return packet.range.size() * geometry_.sample_period; }
  Duration slack_of(const Packet& packet) const;
  Duration steady_lead(const Packet& packet) const;
  Duration earliness_of(const Packet& packet, std::optional<Duration> usual) const;
  Verdict judge_unsuspected(const Packet& packet);
  Verdict judge_on_probation(const Packet& packet);
  void end_interlude(const Packet& packet);
  bool ends_a_delay(const Packet& packet, Duration earliness) const;
  Verdict doubt(const Packet& packet, Duration earliness);
  void review_best_lead(const Packet& packet);
  void forget_best_lead();
  void note_skip(const Packet& packet, bool is_early);
  bool shows_hidden_leap(const Packet& packet);
  bool is_certain() const { return leap_.is_shown && leap_.packets > disorder_; }
  bool shows_far_leap(SampleRange range);
  void begin_probation();
  bool may_be_stray(const Packet& packet);
  void trust(const Packet& packet);

  Geometry geometry_;
  Duration patience_;
  int64_t disorder_;  ///< As ordinary_disorder, for this source.
  UsualLead usual_lead_;
  UsualLead best_lead_;  ///< It outlasts a long delay, but nothing that may be a step of the clock.
  Instant best_is_sure_at_;
  Instant may_return_at_{};      ///< Until then, no pace ends a probation.
  Probation probation_;          ///< It counts while the usual lead is left.
  Packet trusted_{};             ///< The last one.
  SampleIndex furthest_;         ///< The end of those that were trusted at the present time of the clock.
  SampleIndex furthest_before_;  ///< The same, without the latest.
  SampleSet late_skips_;  ///< The last sample of each skip after which the link was later, while it may come.
  Packet latest_{};
  int64_t trusted_in_sequence_ = 0;  ///< In a row.
  int64_t passed_over_ = 0;          ///< As possible strays, while the usual lead has been unknown.
  bool run_began_near_ = false;      ///< Whether reordering explains the last skip.
  Skip skip_;
  std::optional<Interlude> interlude_;  ///< Until the next packet is judged.
  Leap out_of_reach_;                   ///< Too early or too late to be judged.

  Leap leap_;
  Leap leap_before_;  ///< What the latest packet goes on with, if it turns out to go back.
};

}  // namespace pluck
