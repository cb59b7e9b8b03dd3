#pragma once

#include "dump/dump_tools.h"

namespace pluck {

/// How far a share's time has come by the steady clock alone. A later process goes on from there.
struct ShareSchedule {
  DetectorTime end;  ///< Of the samples.

  Since<5> version_5;
  DetectorTime present;   ///< Counted from the time that the order came at.
  DetectorTime at_least;  ///< Counted from the earliest time that it can have come at.

  ShareSchedule after(Duration time) const { return {end, {}, present + time, at_least + time}; }
};

/// Says which of a share's samples are *settled*: a link has written them, or they are waited for no longer.
///
/// The times that a link has run through are settled, since it never writes them again. It may still come to
/// any other, even one that it has leapt over. So those are settled only once their time has passed by every
/// witness: the steady clock since the order, the node's clock, and each link's last trusted timestamp with
/// the steady time since. A wrong clock can therefore only put a gap off, and by max_dump_lead at most (T5).
/// That costs nothing, since no sample waits for an earlier gap.
class ShareClock {
 public:
  ShareClock(DumpTools tools, const ShareSchedule& schedule)
      : tools_(tools), schedule_(schedule), noted_at_(tools.world.now()) {}

  /// `ends_in` is the leader's word. It is heard only for new samples, and only if it gives them more time.
  void order(const SamplesByLink& wanted, Duration ends_in);
  /// Reads the witnesses.
  void look();

  /// As of the last look.
  SampleSet settled(LinkId link) const { return settlement(link).samples; }
  /// The first part of `samples` that is settled, and that lies within one slice. A part
  /// that is still growing is left until it fills its slice.
  std::optional<SampleRange> first_settled(LinkId link, const SampleSet& samples,
                                           int64_t slice_samples) const;
  /// The samples without the inside of what their links have leapt over, which would fill a hold with
  /// nothing.
  SamplesByLink worth_claiming(const SamplesByLink& samples) const;
  ShareSchedule schedule() const { return schedule_.after(tools_.world.now() - noted_at_); }

 private:
  struct Sighting {
    SampleIndex written;
    Instant since;
    bool has_moved = false;
  };

  struct Settlement {
    SampleSet samples;
    SampleIndex written;  ///< They grow here and at the next.
    SampleIndex overdue;
  };

  SampleIndex passed_for(Duration wait) const;
  Settlement settlement(LinkId link) const;

  DumpTools tools_;
  ShareSchedule schedule_;
  Instant noted_at_;
  std::map<LinkId, Sighting> links_;
  DetectorTime passed_;  ///< By every witness.
};

}  // namespace pluck
