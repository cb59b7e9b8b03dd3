#pragma once

#include "ring/layout.h"

namespace pluck {

/// A set of times in shared memory, which becomes coarser if it does not fit. One process writes it.
class SharedTimes {
 public:
  explicit SharedTimes(std::span<SharedWord> bounds) : bounds_(bounds) {}

  SampleSet load() const;
  void store(SampleSet times) const;
  /// Whether the range overlaps or adjoins it.
  bool touches(SampleRange range) const;

 private:
  SampleRange at(size_t place) const {
    return {SampleIndex{bounds_[place]}, SampleIndex{bounds_[place + 1]}};
  }

  std::span<SharedWord> bounds_;
};

/// The timestamps under which a node may have given out the samples of an earlier pass of the clock (R2).
/// The readout node keeps them in the rings' memory, and says in readout/passes.h what they are for.
struct SpentTimes {
  SpentTimes(const RingLayout& layout, Memory memory);

  /// Whether a reader other than the readout node may use the samples that it has just copied.
  bool are_clear_of(SampleRange range) const;

  SharedTimes by_earlier_rings;
  SharedTimes by_these_rings;
  SharedWord& is_open;     ///< As in RingLayout.
  SharedWord& reuse_mark;  ///< The same.
};

}  // namespace pluck
