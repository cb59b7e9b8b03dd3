#include "bench/outage.h"

#include <algorithm>

namespace pluck {

Result<ExpectedOutage> ExpectedOutage::create(const Config& config, const std::vector<std::string>& names,
                                              RunSettings settings) {
  ExpectedOutage outage;
  outage.names = names;
  outage.settings = std::move(settings);
  outage.is_touched_.resize(config.detector.modules);
  for (const std::string& name : names) {
    bool is_known = false;
    for (const Node& node : config.nodes_of(Role::readout)) {
      if (node.name != name && node.host != name) {
        continue;
      }
      is_known = true;
      for (const LinkId link : config.links_of_readout(node.index)) {
        outage.links_.add({link, link + 1});
        outage.is_touched_[config.detector.module_of(link).value] = true;
      }
    }
    if (!is_known) {
      return bad_input("--apart: {:?} is no readout node, and no host that has one", name);
    }
  }
  return outage;
}

bool ExpectedOutage::touches(const Decision& decision, ModuleSelection& selection) const {
  if (std::holds_alternative<SequentialModules>(decision.selector)) {
    return true;
  }
  const Result<ModuleList> modules = selection.of(decision, 0);
  return modules &&
         std::ranges::any_of(*modules, [this](ModuleId module) { return is_touched_[module.value]; });
}

bool ExpectedOutage::excuses(const Record& record) const {
  return !record.complete() &&
         std::ranges::all_of(record.missing, [this](const Gap& gap) { return links_.contains(gap.link); });
}

}  // namespace pluck
