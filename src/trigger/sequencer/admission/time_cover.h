#pragma once

#include <absl/container/inlined_vector.h>

#include "trigger/model/window_count.h"

namespace pluck {

/// A bound on the union of many windows, whatever their modules. They come and go by the batch.
///
/// At high rates a busy module's windows add up to more than its hold, though they all lie in the last tenth
/// of a second.
class TimeCover {
 public:
  /// The windows of one batch, as a few ranges around those that lie close together. Windows that fit none of
  /// those count by their lengths.
  struct Outline {
    static constexpr size_t most_ranges = 4;

    absl::InlinedVector<SampleRange, most_ranges> ranges;
    int64_t stray_samples = 0;
  };

  /// A range of an outline may bridge holes of up to this many samples.
  explicit TimeCover(int64_t widest_hole) : widest_hole_(widest_hole) {}

  /// The window is of whole frames.
  void extend(Outline& outline, SampleRange window) const {
    for (SampleRange& range : outline.ranges) {
      if (window.begin - range.end <= widest_hole_ && range.begin - window.end <= widest_hole_) {
        range = {std::min(range.begin, window.begin), std::max(range.end, window.end)};
        return;
      }
    }
    if (outline.ranges.size() == Outline::most_ranges) {
      outline.stray_samples += window.size();
    } else if (!window.empty()) {
      outline.ranges.push_back(window);
    }
  }

  void add(const Outline& outline);
  /// It must have been added.
  void remove(const Outline& outline);

  /// In samples.
  int64_t size() const;
  /// At least that, and at no cost.
  int64_t most_size() const { return most_covered_ + stray_samples_; }

 private:
  int64_t widest_hole_;
  WindowCount ranges_;
  int64_t stray_samples_ = 0;
  mutable int64_t most_covered_ = 0;
  mutable bool is_exact_ = true;
};

}  // namespace pluck
