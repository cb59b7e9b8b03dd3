// What the clock of one readout host has done, and what docs/operate/links.md lets that cost the host's
// links.
//
// A moment is a SimLoop::elapsed(). A stamp is the time of a sample, counted so that the two are equal while
// the clock is right.
#pragma once

#include <vector>

#include "core/config.h"

namespace pluck::sim {

/// At least the time between two writes of a link process.
inline constexpr Duration link_turn = 10ms;

class HostClock {
 public:
  /// From this moment on, it is so far ahead.
  void set(Duration now, Duration offset);

  /// The most that it was ahead between the two moments, and never less than zero.
  Duration lead(Range<Duration> during) const;
  /// Likewise, behind.
  Duration lag(Range<Duration> during) const;
  bool was_right(Range<Duration> during) const;
  /// The stamps still to come that a trigger, which was open between the two moments, need not wait for.
  RangeSet<Duration> given_up(const Config& config, Range<Duration> life) const;
  /// The stamps that its steps may have cost a trigger that had its claim and its record at these moments.
  RangeSet<Duration> disturbed(const Config& config, Duration claimed_by, Duration saved_at) const;
  /// The manual says what one wrong setting costs. Where it met another, or one of the host's other
  /// `troubles`, the stamps that the rings had or the clock used may be lost, but for those that were claimed
  /// and written before. None is lost after those.
  RangeSet<Duration> confused(const Config& config, const RangeSet<Duration>& troubles, Duration claimed_by,
                              Duration saved_at) const;
  /// The least and the most that it was ahead in the period of this moment. That of a step has two.
  Range<Duration> offsets_at(Duration moment) const;
  /// Whether a step began at one of those stamps, ended at one, or passed over one.
  bool stepped_at(Range<Duration> stamps) const;
  /// A slow clock is made of tiny steps back. A link that follows one loses the rest of a frame.
  bool was_slow_at(Range<Duration> stamps) const;

 private:
  static constexpr Duration never = 10'000h;

  /// From one step to the next. A slow clock falls behind meanwhile.
  struct Period {
    Range<Duration> moments;
    Duration first_offset{};
    Duration last_offset{};

    bool is_wrong() const { return first_offset != 0ns || last_offset != 0ns; }
  };

  /// The moment by which it shows that stamp or a later one, from that period on.
  Duration reaches(Duration stamp, size_t from) const;
  /// The moments in which it was wrong, and some time for the links to settle after each.
  RangeSet<Duration> spells(const Config& config) const;

  std::vector<Period> periods_{{.moments = {-never, never}}};
};

}  // namespace pluck::sim
