#include "bench/outage.h"

#include <algorithm>

namespace pluck {

Result<OutageTally> OutageTally::create(const Config& config, const std::vector<std::string>& names) {
  OutageTally outage;
  outage.names = names;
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

void OutageTally::add(const Record& record, std::span<const TriggerWait> waits) {
  const auto found = std::ranges::lower_bound(waits, record.accepted.trigger, {}, &TriggerWait::trigger);
  if (found == waits.end() || found->trigger != record.accepted.trigger) {
    return;
  }
  const bool is_touched = std::ranges::any_of(record.accepted.modules,
                                              [&](ModuleId module) { return is_touched_[module.value]; });
  (is_touched ? touched : untouched).at(static_cast<size_t>(found->kind)).add(found->wait);
  const auto is_excused = [&](const Gap& gap) { return links_.contains(gap.link); };
  excused += !record.complete() && std::ranges::all_of(record.missing, is_excused) ? 1 : 0;
}

}  // namespace pluck
