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
  if (!is_touched) {
    untouched_series.resize(std::max<size_t>(untouched_series.size(), found->second + 1));
    untouched_series[found->second].add(found->wait);
  }
  const auto is_excused = [&](const Gap& gap) { return links_.contains(gap.link); };
  excused += !record.complete() && std::ranges::all_of(record.missing, is_excused) ? 1 : 0;
}

void OutageTally::add_refusals(const Tally& tally) {
  unexplained_refusals = tally.total(&Second::refused);
  for (size_t module = 0; module < is_touched_.size(); ++module) {
    const std::string prefix = fmt::format("module {}:", module);
    for (auto next = tally.refusal_details.lower_bound(prefix);
         is_touched_[module] && next != tally.refusal_details.end() && next->first.starts_with(prefix);
         ++next) {
      unexplained_refusals -= next->second;
    }
  }
}

}  // namespace pluck
