// Decides when a link whose clock has leapt is believed again. That takes evidence of one of two kinds.
//
//  - It has returned: a run of packets in sequence arrives at the link's old pace. A clock that is still
//    ahead can do that if it is delayed, so it must also have been seen to go back. One that is still behind
//    can if an older delay ends, so a run that only catches up must follow skips that undo the step.
//  - It has kept to one new time for a second of packets. Any further step begins that second again.
//
// Nothing here depends on how far the clock leapt, or how often.
#pragma once

#include <optional>

#include "core/geometry.h"

namespace pluck {

class Probation {
 public:
  /// What a link loses if its clock is stepped for good. It is less than the default `link_wait_s`.
  static constexpr Duration length = 1s;

  struct Packet {
    SampleRange range;
    Duration earliness;  ///< Against the old pace.
    Duration slack;      ///< A step or an earliness of no more than this tells nothing.
  };
  enum class Verdict : uint8_t { misstamped, undecided, returned, served };

  /// It takes `proof` packets in a row to show anything.
  Probation(Duration sample_period, int64_t proof) : sample_period_(sample_period), proof_(proof) {}

  Verdict judge(const Packet& packet, bool may_return);
  /// The packet that began the probation, which cannot end it.
  void note_leap(const Packet& packet) {
    follow_run(packet);
    follow_spell(packet);
  }
  /// The probation began with a step back of this size, whose latest packet ended there.
  void note_step_back(Duration size, SampleIndex end, bool was_late) {
    behind_ = size;
    reached_ = end;
    run_ = {.end = end, .was_late = was_late};
  }
  /// Of the least delayed packet at the new time, once that has been served.
  Duration best_earliness() const { return spell_ ? spell_->best_earliness : 0ns; }
  /// The same, but only of late, so it has followed a lasting delay.
  Duration usual_earliness() const { return spell_ ? spell_->earliness : 0ns; }
  /// The clock may have been set unseen since the last packet.
  void interrupt() { *this = {sample_period_, proof_}; }

 private:
  /// The packets since the clock's last step.
  struct Spell {
    SampleSet seen;           ///< With all that lies before its first packet.
    Duration earliness;       ///< Of a packet that nothing has held up.
    Duration best_earliness;  ///< The same, but it never follows a delay.
    /// The link has come back from a delay to a pace that it had before. It may do so for ever, so its delays
    /// are no longer taken for steps back.
    bool has_varying_delay = false;
    Duration latest_earliness = Duration::min();
    Duration front_earliness{};  ///< Of the packet that has gone furthest.
    Duration served{};
    /// After a skip, a greater earliness shows a step that a delay had hidden.
    bool has_skipped = false;
    int64_t seen_again = 0;  ///< Packets, since the last that went further than all before.
    int64_t strays = 0;      ///< The latest packets, if they have skipped ahead and are too few for a step.
    SampleIndex strays_begin;
    SampleIndex strays_end;  ///< Of all that the spell has had.

    SampleIndex end() const { return seen.ranges.back().end; }
    void add(const Packet& packet, Duration lasts);
  };
  /// The latest packets, as far as they are in sequence.
  struct Run {
    SampleIndex end;
    int64_t packets = 0;
    bool may_be_true = false;
    bool was_late = false;
  };

  void follow_run(const Packet& packet);
  void undo_restart(const Packet& packet);
  bool may_be_stray(const Packet& packet);
  bool stays_behind(const Packet& packet) const;
  bool follow_spell(const Packet& packet);

  Duration sample_period_;
  int64_t proof_;
  std::optional<Spell> spell_;
  std::optional<Spell> before_going_back_;  ///< Until the link has passed its end.
  Run run_;
  bool is_ahead_ = false;  ///< A packet has come early, and no run has gone back since.
  Duration behind_{};      ///< What no skip has made up for, of the step back that began the probation.
  SampleIndex reached_;    ///< The furthest end since that step.
};

}  // namespace pluck
