#include "core/config.h"

#include <algorithm>
#include <array>

#include "core/bytes.h"

namespace pluck {

uint32_t deal(LinkId link, const Geometry& detector, LinkLayout layout, uint64_t readouts) {
  if (layout == LinkLayout::striped) {
    return link.value % readouts;
  }
  return link.value * readouts / detector.links();
}

std::string_view name_of(Role role) {
  constexpr std::array names{"link",    "readout", "trigger",  "etcd",   "builder",
                             "storage", "monitor", "archiver", "finder", "self_trigger"};
  return names.at(static_cast<size_t>(role));
}

std::span<const Node> Config::nodes_of(Role role) const {
  const auto found = std::ranges::equal_range(nodes, role, {}, &Node::role);
  return {found.begin(), found.end()};
}

std::span<const Node> Config::planned_nodes() const {
  return {nodes.begin(), std::ranges::upper_bound(nodes, last_of(Role{}), {}, &Node::role)};
}

std::optional<NodeId> Config::find_node(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &Node::name);
  return found == nodes.end() ? std::nullopt : std::optional(found->id);
}

uint32_t Config::readout_of(LinkId link) const {
  return deal(link, detector, layout, nodes_of(Role::readout).size());
}

std::vector<LinkId> Config::links_of_readout(uint32_t readout) const {
  const size_t readouts = nodes_of(Role::readout).size();
  std::vector<LinkId> served;
  for (LinkId link; link.value < detector.links(); ++link) {
    if (deal(link, detector, layout, readouts) == readout) {
      served.push_back(link);
    }
  }
  return served;
}

std::filesystem::path shared_memory_dir(const Config& config) {
  const Checksum name = checksum(std::as_bytes(std::span(config.dir.native())));
  return fmt::format("/dev/shm/pluck-{:016x}", static_cast<uint64_t>(name));
}

std::vector<std::vector<LinkRun>> link_runs_by_module(const Config& config) {
  std::vector<std::vector<LinkRun>> modules(config.detector.modules);
  for (LinkId link; link.value < config.detector.links(); ++link) {
    std::vector<LinkRun>& runs = modules[config.detector.module_of(link).value];
    const uint32_t readout = config.readout_of(link);
    if (runs.empty() || runs.back().readout != readout) {
      runs.push_back({readout, {link, link}});
    }
    ++runs.back().links.end;
  }
  return modules;
}

}  // namespace pluck
