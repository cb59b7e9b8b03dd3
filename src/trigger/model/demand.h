#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/decision.h"
#include "trigger/model/recent_windows.h"
#include "trigger/model/window_count.h"

namespace pluck {

/// The frames of each module that unsaved triggers need. Overlapping windows count once towards a module's
/// size, which is what its hold areas would have to keep. All ranges are of whole frames.
///
/// No call takes longer for a longer window. An exact size costs a microsecond or so after a change, so each
/// module also has a bound on its size, which settles nearly all of admission's questions.
///
/// Nearly all windows are saved a moment after they end, long before anything depends on just where they lie.
/// So short windows in the recent past may be left uncounted: they add their lengths to the bound, and one
/// coarse range, the cover, claims them all. They are counted when they grow old, or an exact answer is
/// needed.
class Demand {
 public:
  /// Such a window loosens a bound too little for its overlaps to be worth finding.
  static constexpr int64_t most_short_samples = 16 * frame_samples;

  explicit Demand(size_t modules) : modules_(modules) {}

  /// Returns at least the number of samples by which the total size has grown. Only a window that comes with
  /// its trigger's number may be left uncounted.
  int64_t add(SampleRange range, std::span<const ModuleId> modules, std::optional<TriggerId> trigger = {});
  /// They must have been added.
  void remove(SampleRange range, std::span<const ModuleId> modules, std::optional<TriggerId> trigger = {});

  /// Windows within `recent`, which may be empty, need not be counted. A module is covered only while its
  /// claims then have at most `room` samples.
  void set_recent(SampleRange recent, int64_t room);
  /// All windows on these modules are counted, until each such call has been taken back by one with false.
  void forbid_cover(std::span<const ModuleId> modules, bool is_forbidden);

  /// The number of samples that are needed.
  int64_t size(ModuleId module) const;
  /// Of all modules. Uncounted windows add their whole lengths, even where they overlap.
  int64_t total_size() const;
  /// At least that, and at no cost.
  int64_t most_total_size() const { return most_total_size_; }
  /// By how much size() would grow with this range.
  int64_t growth(ModuleId module, SampleRange range) const;
  /// Whether size() would be at most `limit` with this range added, which may be empty.
  bool fits(ModuleId id, SampleRange range, int64_t limit) const {
    const Module& module = modules_[id.value];
    return module.most_size + range.size() <= limit ||
           module.most_size + module.most_growth(range) <= limit || size(id) + growth(id, range) <= limit;
  }
  /// A quick test that the range fits each of the modules. It may fail though the range does.
  bool surely_fits(std::span<const ModuleId> modules, SampleRange range, int64_t limit) const {
    const int64_t most = limit - range.size();
    return std::ranges::all_of(modules, [&](ModuleId id) { return modules_[id.value].most_size <= most; });
  }
  /// Whether total_size() is at most `limit`.
  bool total_fits(int64_t limit) const { return most_total_size_ <= limit || total_size() <= limit; }
  /// The first `most` ranges that are needed within this one.
  std::vector<SampleRange> ranges(ModuleId module, SampleRange within, size_t most) const;
  /// The same with the module's cover, as of the last take_changed(). They may touch.
  std::vector<SampleRange> claims(ModuleId module, SampleRange within, size_t most) const;
  /// A set that includes all frames whose claims may have changed since the last call.
  SampleSet take_changed(ModuleId module);

 private:
  struct Module {
    /// `uncounted`, the size of `windows` when it was last worked out, and all that they may have gained
    /// since.
    int64_t most_size = 0;
    int64_t uncounted = 0;  ///< The lengths of its uncounted windows.
    SampleRange cover;
    bool is_exact = true;
    int32_t vetoes = 0;        ///< From forbid_cover().
    SampleRange counted;       ///< The latest long windows that overlap. `most_size` includes them.
    SampleRange last_changed;  ///< A part of `changed`.
    WindowCount windows;
    SampleSet changed;

    int64_t most_growth(SampleRange range) const { return range.size() - (range & counted).size(); }
    void note_change(SampleRange range) {
      is_exact = false;
      if (range.begin < last_changed.begin || last_changed.end < range.end) [[unlikely]] {
        add_to_changed(range);
      }
    }
    void add_to_changed(SampleRange range);
    /// Returns most_growth().
    int64_t add_to_counted(SampleRange range);
  };

  /// Counts the windows that are not within `spared`.
  void count_windows(SampleRange spared = {}) const;
  /// Makes `most_size` exact but for the uncounted windows, and returns it.
  int64_t tighten(Module& module) const;

  mutable std::vector<Module> modules_;
  mutable RecentWindows uncounted_;
  SampleRange recent_;
  SampleIndex uncounted_end_;  ///< No uncounted window ends later.
  int64_t room_ = 0;
  mutable int64_t most_total_size_ = 0;
};

}  // namespace pluck
