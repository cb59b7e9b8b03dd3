#include "bench/installed_part.h"

#include <algorithm>

namespace pluck {

InstalledPart::InstalledPart(const Geometry& whole, const ModuleSet& uninstalled) : detector_(whole) {
  detector_.modules -= length_of(uninstalled);
  for (ModuleId module; !uninstalled.empty() && module.value < whole.modules; ++module) {
    if (!uninstalled.contains(module)) {
      modules_.push_back(module);
    }
  }
}

TrafficSpec InstalledPart::within(TrafficSpec spec) const {
  if (modules_.empty()) {
    return spec;
  }
  for (std::vector<ModuleId>& group : spec.groups) {
    std::erase_if(group, [this](ModuleId module) { return !std::ranges::binary_search(modules_, module); });
    for (ModuleId& module : group) {
      module = ModuleId(std::ranges::lower_bound(modules_, module) - modules_.begin());
    }
  }
  std::erase_if(spec.groups, [](const std::vector<ModuleId>& group) { return group.empty(); });
  return spec;
}

void InstalledPart::renumber(Selector& selector) const {
  if (modules_.empty()) {
    return;
  }
  if (auto* listed = std::get_if<ListedModules>(&selector)) {
    for (ModuleId& module : listed->modules) {
      module = modules_[module.value];
    }
  } else if (auto* active = std::get_if<ActiveModules>(&selector)) {
    for (Hit& hit : active->hits) {
      hit.link = detector_.links_of(modules_[detector_.module_of(hit.link).value]).begin +
                 hit.link.value % detector_.links_per_module;
    }
  }
}

}  // namespace pluck
