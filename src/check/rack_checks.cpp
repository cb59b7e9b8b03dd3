#include "check/rack_checks.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "blob/storage_layout.h"
#include "core/wording.h"

namespace pluck {
namespace {

constexpr size_t max_named = 4;

using Notes = std::vector<std::string>;

void note_crowded(const Config& config, Role role, std::string_view cost, Notes& notes) {
  std::map<std::string_view, std::vector<std::string_view>> by_rack;
  for (const Node& node : config.nodes_of(role)) {
    by_rack[node.rack].push_back(node.name);
  }
  for (const auto& [rack, names] : by_rack) {
    if (!rack.empty() && names.size() > 1) {
      notes.push_back(fmt::format("rack {} holds {}, so {}; put them in three racks", rack,
                                  fmt::join(names, " and "), cost));
    }
  }
}

void note_uneven_storage(const Config& config, Notes& notes) {
  const std::vector<LogDuty> duties = log_duties(config);
  std::map<std::string_view, size_t> by_rack;
  size_t all = 0;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (duties[node.index] != LogDuty::control) {
      ++by_rack[node.rack];
      ++all;
    }
  }
  by_rack.erase("");
  for (const auto& [rack, count] : by_rack) {
    if (count == all) {
      notes.push_back(fmt::format(
          "rack {} holds all storage nodes that take samples, so both copies lie in it; put some in another",
          rack));
    } else if (2 * count > all) {
      notes.push_back(
          fmt::format("rack {} holds {} of the {} storage nodes that take samples, so the others get "
                      "half of all copies, and need larger disks",
                      rack, count, all));
    }
  }
}

void note_hosts_without(const Config& config, Notes& notes) {
  std::set<std::string_view> hosts;
  for (const Node& node : config.nodes) {
    if (node.rack.empty()) {
      hosts.insert(node.host);
    }
  }
  if (!hosts.empty()) {
    notes.push_back(fmt::format("no rack is given for host {}, so each counts as a rack of its own",
                                some_of(std::vector(hosts.begin(), hosts.end()), max_named)));
  }
}

}  // namespace

Findings check_racks(const Config& config) {
  if (std::ranges::all_of(config.nodes, [](const Node& node) { return node.rack.empty(); })) {
    return {};
  }
  Notes notes;
  note_crowded(config, Role::trigger, "its loss leaves no standby", notes);
  note_crowded(config, Role::etcd, "nothing is saved while it is out", notes);
  note_uneven_storage(config, notes);
  note_hosts_without(config, notes);
  if (notes.empty()) {
    return {{"racks", Verdict::ok, "no rack holds two trigger or etcd nodes, or most of the storage nodes"}};
  }
  Findings findings;
  for (std::string& note : notes) {
    findings.push_back({"racks", Verdict::note, std::move(note)});
  }
  return findings;
}

}  // namespace pluck
