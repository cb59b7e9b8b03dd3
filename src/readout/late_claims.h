// Claims on frames that were already old enough to be copied when a Keep first named them.
//
// Nearly all of them end before the next Keep, so each gets a grace in which it is not copied early. Until it
// has ended or been copied, it holds back the acknowledgement, and so no client is told `accepted` on its
// strength. Nothing here outlives the process: the next one copies all that is old, with no grace.
#pragma once

#include <map>
#include <vector>

#include "format/readout_messages.h"

namespace pluck {

class LateClaims {
 public:
  /// `keep` replaces `before`. What it adds before `first_young` is late, and has grace until `grace_ends`.
  /// Returns a sample before which all that it claims is late.
  SampleIndex note(const Keep& before, const Keep& keep, SampleIndex first_young, Instant grace_ends);
  /// All that was out of grace at this time has been copied.
  void settle(Instant time);

  SampleSet in_grace(ModuleId module, Instant now) const;
  /// The first end of a grace after this time.
  Instant next_end(Instant after) const;
  /// The last trigger before those whose claims may be late, if any are.
  std::optional<TriggerId> last_safe() const;

 private:
  using Frames = std::map<ModuleId, SampleSet>;
  struct Arrival {
    Frames frames;  ///< Those that are still claimed. There are some, and no other arrival has them.
    Instant grace_ends;
    TriggerId last_before;
  };

  std::vector<Arrival> arrivals_;  ///< The earliest first.
};

}  // namespace pluck
