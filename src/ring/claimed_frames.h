// The frames that the leader claims on one module, or that dumps claim on one link, in a form that a ring's
// writer can search where it lies.
//
// Like the Keep it has two copies, and one word says which counts. The readout node writes only the
// other one, so a search during which that word has not changed has seen one whole list.
#pragma once

#include "ring/frame.h"
#include "ring/layout.h"

namespace pluck {

class ClaimedFrames {
 public:
  /// Those of `layout.modules[place]`. Their word is ClaimCounters::keeps.
  static ClaimedFrames by_keep(const HoldLayout& layout, Memory memory, size_t place);
  /// Those of `rings.links[index]`. Their word is HoldLayout::dump_claims.
  static ClaimedFrames by_dumps(const HoldLayout& layout, Memory memory, size_t index);

  size_t most_ranges() const { return copies_[0].size() / 2; }
  /// Fills the copy that the next change of the word puts in force. If there are too many ranges, the latest
  /// are left out.
  void prepare(const SampleSet& frames);
  /// It never waits. If the claims keep changing under it, the answer is yes.
  bool contains(FrameIndex frame) const;

 private:
  ClaimedFrames(const SharedWord& version, const std::array<Region<SharedWord>, 2>& lists, Memory memory,
                size_t place, size_t places);
  SampleIndex first_claimed(int64_t version) const;
  bool search(int64_t version, SampleIndex sample) const;

  const SharedWord* version_;
  /// No earlier sample is claimed while the word is `searched_version_`. A writer asks about each frame that
  /// it overwrites, and each list is in a page of its own.
  mutable SampleIndex first_claimed_;
  mutable std::optional<int64_t> searched_version_;
  /// In each, the number of ranges, and then the beginning and the end of each range, ascending.
  std::array<std::span<SharedWord>, 2> copies_;
};

}  // namespace pluck
