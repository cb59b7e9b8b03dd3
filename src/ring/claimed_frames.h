// The frames that the leader claims on one module, in a form that a ring's writer can search where it lies.
//
// Like the Keep it has two copies, and the same word says which counts. The readout node writes only the
// other one, so a search during which that word has not changed has seen one whole list.
#pragma once

#include "ring/frame.h"
#include "ring/layout.h"

namespace pluck {

class ClaimedFrames {
 public:
  /// Those of `layout.modules[place]`.
  ClaimedFrames(const HoldLayout& layout, Memory memory, size_t place);

  /// Fills the copy that the next change of ClaimCounters::keeps puts in force. If there are more ranges than
  /// a hold area has slots, the latest are left out.
  void prepare(const SampleSet& frames);
  /// It never waits. If the claims keep changing under it, the answer is yes.
  bool contains(FrameIndex frame) const;

 private:
  bool search(int64_t keeps, SampleIndex sample) const;

  const SharedWord* keeps_;
  /// In each, the number of ranges, and then the beginning and the end of each range, ascending.
  std::array<std::span<SharedWord>, 2> copies_;
};

}  // namespace pluck
