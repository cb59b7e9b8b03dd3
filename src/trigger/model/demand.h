#pragma once

#include <span>
#include <vector>

#include "format/decision.h"
#include "trigger/model/window_count.h"

namespace pluck {

/// The frames of each module that some windows need. Overlapping windows count once towards a module's size,
/// which is what its hold areas would have to keep. All ranges are of whole frames.
///
/// No call takes longer for a longer window. An exact size costs a microsecond or so after a change, so each
/// module also has a bound on its size, which settles nearly all of admission's questions.
class Demand {
 public:
  /// Such a window loosens a bound too little for its overlaps to be worth finding.
  static constexpr int64_t most_short_samples = 16 * frame_samples;

  explicit Demand(size_t modules) : modules_(modules) {}

  /// Returns at least the number of samples by which the total size has grown.
  int64_t add(SampleRange range, std::span<const ModuleId> modules);
  /// They must have been added.
  void remove(SampleRange range, std::span<const ModuleId> modules);

  /// The number of samples that are needed.
  int64_t size(ModuleId module) const { return tighten(modules_[module.value]); }
  /// Of all modules.
  int64_t total_size() const;
  // At least those, and at no cost.
  int64_t most_size(ModuleId module) const { return modules_[module.value].most_size; }
  int64_t most_total_size() const { return most_total_size_; }
  /// By how much size() would grow with this range.
  int64_t growth(ModuleId module, SampleRange range) const;
  /// Whether size() would be at most `limit` with this range added, which may be empty.
  bool fits(ModuleId id, SampleRange range, int64_t limit) const {
    const Module& module = modules_[id.value];
    return module.most_size + range.size() <= limit ||
           module.most_size + module.most_growth(range) <= limit || size(id) + growth(id, range) <= limit;
  }
  /// The first `most` ranges that are needed within this one.
  std::vector<SampleRange> ranges(ModuleId module, SampleRange within, size_t most) const {
    return modules_[module.value].windows.stretches(within, most);
  }
  /// A set that includes all frames whose need may have changed since the last call.
  SampleSet take_changed(ModuleId module);

 private:
  struct Module {
    /// The size of `windows` when it was last worked out, and all that they may have gained since.
    int64_t most_size = 0;
    bool is_exact = true;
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

  /// Makes `most_size` exact, and returns it.
  int64_t tighten(Module& module) const;

  mutable std::vector<Module> modules_;
  mutable int64_t most_total_size_ = 0;
  mutable bool is_exact_ = true;  ///< Whether all modules are.
};

}  // namespace pluck
