#pragma once

#include <span>
#include <vector>

#include "trigger/model/module_parts.h"
#include "trigger/model/readout_state.h"

namespace pluck {

/// Follows the links from which a builder got no samples, until their nodes say that they have caught up.
class LagWatch {
 public:
  /// `readouts` must outlive the watch.
  LagWatch(const Config& config, std::span<const ReadoutState> readouts);

  /// Until these links have caught up, can_answer() relies on their nodes' word.
  void note_behind(const RangeSet<LinkId>& links);
  /// Takes in the nodes' latest answers. It costs nothing while no link is behind.
  void review(const RangeSet<LinkId>& excluded);

  const RangeSet<LinkId>& links_behind(ModuleId id) const { return modules_[id.value].behind; }
  bool can_answer(ModuleId id, SampleIndex end) const;
  /// The nodes of the links that are behind, once for each module.
  std::span<const uint32_t> awaited() const { return awaited_; }

 private:
  struct Part : ModulePart {
    uint64_t stale_answers = 0;  ///< The node's count when these links fell behind.
    bool has_caught_up = true;
  };
  struct Module {
    std::vector<Part> parts;
    RangeSet<LinkId> behind;
    SampleIndex answerable;  ///< By those links.
  };

  void review(ModuleId id, const RangeSet<LinkId>& excluded);

  const Config& config_;
  std::span<const ReadoutState> readouts_;
  std::vector<Module> modules_;
  std::vector<uint32_t> awaited_;
  bool is_any_behind_ = false;
};

}  // namespace pluck
