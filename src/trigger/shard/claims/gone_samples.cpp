#include "trigger/shard/claims/gone_samples.h"

namespace pluck {

void GoneSamples::on_kept(uint32_t readout, const Kept& kept) {
  Gone& gone = by_node_[readout] = {};
  if (!kept.in_force) {
    // The other half of the rings' margin is for links that are ahead of their host's clock.
    Duration reach = (config_.buffer + config_.ring_length()) / 2;
    reach = kept.served ? std::min(reach, kept.served->size()) : reach;
    gone.before = config_.detector.sample_from(std::max(kept.clock - reach, DetectorTime{}));
    end_ = std::max(end_, gone.before);
  }
  for (const auto& [module, ranges] : kept.gone) {
    for (const SampleRange range : ranges) {
      gone.named[module].add(range);
      end_ = std::max(end_, range.end);
    }
  }
}

bool GoneSamples::overlaps(SampleRange samples, std::span<const ModuleId> modules) const {
  return std::ranges::any_of(modules, [&](ModuleId module) {
    return std::ranges::any_of(sets_.nodes[sets_.of_module[module.value]], [&](uint32_t readout) {
      const Gone& gone = by_node_[readout];
      const auto named = gone.named.find(module);
      return samples.begin < gone.before || (named != gone.named.end() && named->second.overlaps(samples));
    });
  });
}

}  // namespace pluck
