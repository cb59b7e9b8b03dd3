// Decides what a finder's next slice covers.
//
// Slices begin and end on a grid of about 10 ms, and each goes on from the last (H1). A finder that is behind
// makes longer ones. It skips time over which the links have leapt, and what the rings are about to lose. If
// the links' clock goes back, so does the finder, but it searches no timestamp twice (H2).
#pragma once

#include <array>

#include "hits/link_front.h"
#include "hits/slice_search.h"

namespace pluck {

/// How far a finder has got. It is stored as it is.
struct SearchProgress {
  SampleIndex position;  ///< Where the next slice begins, or 0 before the first.
  /// They cover all slices in which a sample was searched.
  std::array<SampleRange, 8> searched;
};

class SlicePlanner {
 public:
  SlicePlanner(const Config& config, size_t links, const SearchProgress& progress);

  /// As LinkFront::look.
  void look(std::span<const SampleIndex> written, Instant now, DetectorTime clock);
  /// By the last look. Nothing if the links have yet to get far enough. `rings` has one for each, or none.
  std::optional<SliceOrder> next(std::span<const Ring> rings) const;
  void note(const SliceOrder& order, const SliceSearch::Outcome& outcome);

  const SearchProgress& progress() const { return progress_; }
  /// Until it is worth another look.
  Duration time_to_wait() const;
  /// How much could be searched, and has not been.
  Duration lag() const;
  Duration patience() const { return front_.patience(); }

 private:
  SampleIndex on_grid(SampleIndex sample) const;
  SampleIndex searchable_end() const;
  void skip_if_need_be(SliceOrder& order, std::span<const Ring> rings) const;

  Geometry geometry_;
  int64_t buffer_samples_;
  int64_t grid_samples_;
  int64_t most_strides_;
  int64_t strides_ = 1;  ///< The most steps of the grid in the next slice.
  LinkFront front_;
  std::optional<LinkFront::Reach> reach_;
  SearchProgress progress_;
};

}  // namespace pluck
