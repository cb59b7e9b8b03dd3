#pragma once

#include <vector>

#include "core/config.h"

namespace pluck {

/// The links of a module that one node serves.
struct ModulePart {
  uint32_t readout = 0;
  RangeSet<LinkId> links;
};

/// `Part` extends ModulePart.
template <class Part>
std::vector<Part> parts_of(const std::vector<LinkRun>& module) {
  std::vector<Part> parts;
  for (const LinkRun& run : module) {
    const auto part = std::ranges::find(parts, run.readout, &ModulePart::readout);
    (part == parts.end() ? parts.emplace_back(Part{{run.readout}}) : *part).links.add(run.links);
  }
  return parts;
}

}  // namespace pluck
