#pragma once

#include "trigger/model/window_tree.h"

namespace pluck {

/// From the first frame to the last that any detector has.
inline constexpr SampleRange all_time{SampleIndex{0}, SampleIndex{int64_t{1} << 62}};

/// How many windows cover each frame of one module. All ranges are of whole frames.
///
/// Nearly all modules have a few dozen unsaved windows, whose ends fit some cache lines in a sorted list. A
/// tree would cost more than that in nodes, so only a module with hundreds gets one.
class WindowCount {
 public:
  /// A tree is made beyond this many windows, and dropped at a quarter of them.
  static constexpr int64_t most_listed = 256;

  void add(SampleRange range) { change(range, 1); }
  /// It must have been added.
  void remove(SampleRange range) { change(range, -1); }

  /// The lengths of all windows, added up.
  int64_t total_length() const { return total_length_; }
  /// The number of samples in the range that some window covers.
  int64_t covered(SampleRange within) const;
  /// The first `most` stretches of the range that windows cover.
  std::vector<SampleRange> stretches(SampleRange within, size_t most) const;

 private:
  void change(SampleRange range, int32_t by);
  void list(WindowTree::Step step);
  template <class Visit>
  void walk_list(SampleRange within, Visit visit) const;

  int64_t windows_ = 0;
  int64_t total_length_ = 0;
  std::vector<WindowTree::Step> steps_;  ///< Ascending, and none by 0. Empty if there is a tree.
  std::unique_ptr<WindowTree> tree_;
};

}  // namespace pluck
