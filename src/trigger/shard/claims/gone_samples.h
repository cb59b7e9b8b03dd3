#pragma once

#include <map>
#include <vector>

#include "core/config.h"
#include "format/decision.h"
#include "format/readout_messages.h"
#include "trigger/model/node_sets.h"

namespace pluck {

/// The claimed samples that readout nodes no longer had when the claims arrived, by each node's last answer.
/// A trigger that needs any of them is never secured, and so is not called `accepted` (R3).
///
/// A node that does not name them may lack whatever its rings were too young or too short for.
class GoneSamples {
 public:
  explicit GoneSamples(const Config& config) : config_(config), sets_(config) {}

  void on_kept(uint32_t readout, const Kept& kept);
  bool has_any(SampleRange samples, std::span<const ModuleId> modules) const {
    return samples.begin < end_ && overlaps(samples, modules);
  }

 private:
  struct Gone {
    SampleIndex before;  ///< On all of the node's modules.
    std::map<ModuleId, SampleSet> named;
  };

  bool overlaps(SampleRange samples, std::span<const ModuleId> modules) const;

  const Config& config_;
  NodeSets sets_;
  std::vector<Gone> by_node_ = std::vector<Gone>(sets_.on_node.size());
  SampleIndex end_;  ///< Of all that was ever gone.
};

}  // namespace pluck
