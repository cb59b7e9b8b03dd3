#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/config.h"

namespace pluck {

/// The different sets of readout nodes that modules have, by number.
struct NodeSets {
  explicit NodeSets(const Config& config) : on_node(config.nodes_of(Role::readout).size()) {
    std::map<std::set<uint32_t>, uint32_t> numbers;
    for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
      std::set<uint32_t> readouts;
      std::ranges::transform(runs, std::inserter(readouts, readouts.end()), &LinkRun::readout);
      const auto [known, is_new] = numbers.emplace(readouts, nodes.size());
      of_module.push_back(known->second);
      if (is_new) {
        nodes.emplace_back(readouts.begin(), readouts.end());
        for (const uint32_t readout : readouts) {
          on_node[readout].push_back(known->second);
        }
      }
    }
  }

  std::vector<std::vector<uint32_t>> nodes;  ///< By set.
  std::vector<uint32_t> of_module;
  std::vector<std::vector<uint32_t>> on_node;  ///< The sets that have it.
};

}  // namespace pluck
