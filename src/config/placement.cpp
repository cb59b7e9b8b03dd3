#include "config/placement.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <regex>
#include <set>

#include "config/limits.h"
#include "config/numbering.h"
#include "core/wording.h"

namespace pluck {
namespace {

constexpr uint32_t last_port = 65535;

bool is_host_name(std::string_view text) {
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_'; };
  return text.size() <= 200 && std::ranges::all_of(text, allowed);
}

/// The resolver would take 10.0.0.010 for 10.0.0.8, and 10.0.1 for 10.0.0.1.
bool is_malformed_address(const std::string& text) {
  in_addr ignored{};
  return text.find_first_not_of("0123456789.") == std::string::npos &&
         inet_pton(AF_INET, text.c_str(), &ignored) != 1;
}

std::vector<std::string> read_host_names(Section& host, std::string_view key) {
  std::vector<std::string> names;
  for (const std::string& pattern : host.texts(key)) {
    std::ranges::move(expand_names(pattern), std::back_inserter(names));
    if (names.size() > max_hosts) {
      host.refuse(key, fmt::format("the limit is {} hosts", max_hosts));
      return {};
    }
    if (!is_host_name(names.back()) || names.back() == "0.0.0.0") {
      host.refuse(key, fmt::format("\"{:.64}\" is not the name or IPv4 address of one machine, nor a rising "
                                   "range of them such as \"daq{{1..8}}\"",
                                   pattern));
    }
  }
  return names;
}

/// One for each of the table's hosts, which is empty if it names none.
std::vector<std::string> read_racks(Section& host, size_t hosts) {
  std::vector<std::string> racks;
  for (const std::string& pattern : host.texts("rack")) {
    std::ranges::move(expand_names(pattern), std::back_inserter(racks));
    if (racks.back().empty() || !is_host_name(racks.back())) {
      host.refuse("rack",
                  fmt::format("\"{:.64}\" is not a name of letters, digits, dots, hyphens and underscores, "
                              "nor a rising range of them such as \"r{{1..3}}\"",
                              pattern));
    }
    if (racks.size() > max_hosts) {
      break;
    }
  }
  if (host.has("rack") && racks.size() != 1 && racks.size() != hosts) {
    host.refuse("rack", fmt::format("has {} names for {}; give one, or one for each", racks.size(),
                                    counted(hosts, "host")));
  }
  racks.resize(hosts, racks.empty() ? "" : racks.front());
  return racks;
}

/// One on each storage host, numbered as the hosts' first storage nodes are ordered.
std::vector<NodePlace> archivers_beside(std::span<const NodePlace> places) {
  std::vector<NodePlace> archivers;
  std::set<std::string_view> hosts;
  for (const NodePlace& place : places) {
    if (place.role == Role::storage && hosts.insert(place.host).second) {
      archivers.push_back(
          {.role = Role::archiver, .index = static_cast<uint32_t>(archivers.size()), .host = place.host});
    }
  }
  return archivers;
}

}  // namespace

std::vector<std::string> expand_names(const std::string& pattern) {
  static const std::regex range(R"(\{(\d{1,6})\.\.(\d{1,6})\})");
  std::smatch match;
  if (!std::regex_search(pattern, match, range) || std::stoul(match[1]) > std::stoul(match[2])) {
    return {pattern};
  }
  const auto width = match.str(1).starts_with('0') ? match.length(1) : 1;
  const uint64_t last = std::stoul(match[2]);
  std::vector<std::string> texts;
  for (uint64_t number = std::stoul(match[1]); number <= last && texts.size() <= max_hosts; ++number) {
    texts.push_back(fmt::format("{}{:0{}}{}", match.prefix().str(), number, width, match.suffix().str()));
  }
  return texts;
}

Placement::Placement(Section& root, Section& cluster, const Config& config)
    : root_(root),
      cluster_(cluster),
      base_port_(cluster.integer("base_port", {1, last_port}, 7000)),
      has_archivers_(config.archive.is_on()),
      folders_{{"", config.dir}} {
  const std::vector<Section*> hosts = root.sections("host");
  const auto counted = [&](Role role, std::string_view key, Bounds<int64_t> total, uint32_t usual) {
    return Kind{role, key, total,
                static_cast<uint32_t>(cluster.integer(key, total, hosts.empty() ? usual : 0))};
  };
  // A new cluster's ports count up in this order, so that those of the first three kinds are fixed.
  kinds_ = {{Role::monitor, "monitor", {1, 1}, 1},
            {Role::trigger, "triggers", {3, 3}, 3},
            {Role::etcd, "etcd", {3, 3}, 3},
            counted(Role::readout, "readouts", {1, config.detector.links()}, config.detector.modules),
            counted(Role::builder, "builders", {1, max_builders}, 4),
            counted(Role::storage, "storage", {2, max_storage_nodes}, 3)};

  size_t machines = 0;
  for (Section* host : hosts) {
    groups_.push_back(read_group(*host));
    machines += groups_.back().machines.size();
    if (machines > max_hosts) {
      host->refuse("name", fmt::format("the limit is {} hosts", max_hosts));
      groups_.pop_back();
    }
  }
  if (hosts.empty()) {
    Group& only = groups_.emplace_back(Group{&cluster, {{"localhost", "127.0.0.1"}}});
    for (const Kind& kind : kinds_) {
      only.shares.push_back({kind.wanted});
    }
  }
}

std::vector<Placement::Machine> Placement::read_machines(Section& host) {
  const std::vector<std::string> names = read_host_names(host, "name");
  const std::vector<std::string> addresses = host.has("address") ? read_host_names(host, "address") : names;
  if (names.empty()) {
    host.refuse("name", "is missing");
  } else if (addresses.size() != names.size()) {
    host.refuse("address",
                fmt::format("there are {} names but {} addresses", names.size(), addresses.size()));
  } else if (const auto bad = std::ranges::find_if(addresses, is_malformed_address); bad != addresses.end()) {
    host.refuse("address",
                fmt::format("{:.64} is not four numbers from 0 to 255 without leading zeros", *bad));
  }
  const std::vector<std::string> racks = read_racks(host, names.size());
  std::vector<Machine> machines;
  for (size_t i = 0; i < std::min(names.size(), addresses.size()); ++i) {
    machines.push_back({names[i], addresses[i], racks[i]});
  }
  return machines;
}

std::string Placement::read_folder(Section& host, std::string_view key, std::string written) {
  folders_.emplace(written, host.folder(key, written));
  return written;
}

Placement::Group Placement::read_group(Section& host) {
  Group group{&host, read_machines(host), host.has("dir") ? read_folder(host, "dir", host.text("dir")) : ""};
  for (const std::string& written : host.texts("storage_dirs")) {
    group.storage_dirs.push_back(read_folder(host, "storage_dirs", written));
  }
  for (const Kind& kind : kinds_) {
    Share& share = group.shares.emplace_back();
    if (host.has_list(kind.key)) {
      share.numbers = host.integers(kind.key, {0, kind.total.most - 1});
      share.count = share.numbers.size();
    } else {
      const size_t usual = kind.role == Role::storage ? group.storage_dirs.size() : 0;
      share.count = host.integer(kind.key, {0, kind.total.most}, usual);
    }
    if (kind.role == Role::storage && !group.storage_dirs.empty() &&
        group.storage_dirs.size() != share.count) {
      host.refuse("storage_dirs",
                  fmt::format("has {} folders for {} storage nodes", group.storage_dirs.size(), share.count));
    }
  }
  return group;
}

std::vector<NodePlace> Placement::places(std::span<const NodePlace> earlier) const {
  check_names();
  std::vector<NodePlace> places;
  for (size_t kind = 0; kind < kinds_.size(); ++kind) {
    if (check_total(kind)) {
      std::ranges::move(places_of(kind, earlier), std::back_inserter(places));
    }
  }
  if (has_archivers_) {
    std::ranges::move(archivers_beside(places), std::back_inserter(places));
  }
  assign_ports(places, earlier);
  uint64_t ports = 0;
  for (const NodePlace& place : places) {
    ports = std::max(ports, uint64_t{place.port_offset} + ports_of(place.role));
  }
  if (base_port_ + ports - 1 > last_port) {
    cluster_.refuse("base_port",
                    fmt::format("the cluster needs {} ports, which would run past {}", ports, last_port));
  }
  return places;
}

std::vector<Node> Placement::nodes(std::span<const NodePlace> places) const {
  std::map<std::string_view, const Machine*> machines;
  for (const Group& group : groups_) {
    for (const Machine& machine : group.machines) {
      machines[machine.name] = &machine;
    }
  }
  std::vector<Node> nodes;
  for (const NodePlace& place : places) {
    Node node{.role = place.role,
              .index = place.index,
              .host = place.host,
              .address = machines.at(place.host)->address,
              .port = static_cast<uint16_t>(base_port_ + place.port_offset),
              .dir = folders_.at(place.disk),
              .rack = machines.at(place.host)->rack};
    nodes.push_back(node);
    if (node.role == Role::readout) {
      node.role = Role::link;
      node.port = 0;
      nodes.push_back(std::move(node));
    }
  }
  std::ranges::stable_sort(nodes, {}, &Node::role);
  for (NodeId id; id.value < nodes.size(); ++id) {
    Node& node = nodes[id.value];
    node.id = id;
    node.name = fmt::format("{}-{}", name_of(node.role), node.index);
    node.dir /= node.name;
  }
  return nodes;
}

void Placement::check_names() const {
  std::set<std::string_view> seen;
  std::map<std::string, std::string_view> racks;
  for (const Group& group : groups_) {
    for (const Machine& machine : group.machines) {
      if (!seen.insert(machine.name).second) {
        group.section->refuse("name", fmt::format("there is already a host \"{}\"", machine.name));
      }
      // Two names for one rack would let both copies lie in it.
      const auto spelling = racks.emplace(absl::AsciiStrToLower(machine.rack), machine.rack).first->second;
      if (spelling != machine.rack) {
        group.section->refuse("rack", fmt::format("\"{}\" and \"{}\" differ only in case; write one rack's "
                                                  "name in one way",
                                                  spelling, machine.rack));
      }
    }
  }
}

bool Placement::check_total(size_t kind) const {
  const auto& [role, key, bounds, wanted] = kinds_[kind];
  int64_t total = 0;
  for (const Group& group : groups_) {
    total += static_cast<int64_t>(group.machines.size() * group.shares[kind].count);
  }
  if (cluster_.has(key) && total != wanted) {
    cluster_.refuse(key, fmt::format("is {}, but the hosts run {} in all", wanted, total));
    return false;
  }
  if (total < bounds.least || total > bounds.most) {
    const std::string allowed = bounds.least == bounds.most
                                    ? fmt::to_string(bounds.least)
                                    : fmt::format("from {} to {}", bounds.least, bounds.most);
    root_.refuse("host", fmt::format("the hosts' {} add up to {}, and must be {}", key, total, allowed));
    return false;
  }
  return true;
}

std::vector<NodePlace> Placement::places_of(size_t kind, std::span<const NodePlace> earlier) const {
  const Role role = kinds_[kind].role;
  std::vector<NodePlace> places;
  for (const Group& group : groups_) {
    const Share& share = group.shares[kind];
    for (const Machine& machine : group.machines) {
      for (uint32_t i = 0; i < share.count; ++i) {
        const bool own_folder = role == Role::storage && !group.storage_dirs.empty();
        places.push_back(
            {.role = role,
             .index = share.numbers.empty() ? unnumbered : static_cast<uint32_t>(share.numbers[i]),
             .host = machine.name,
             .disk = own_folder ? group.storage_dirs[i] : group.dir});
      }
    }
  }
  assign_numbers(places, earlier);
  std::ranges::stable_sort(places, {}, &NodePlace::index);
  for (uint32_t index = 0; index < places.size(); ++index) {
    if (places[index].index != index) {
      const bool twice = places[index].index < index;
      root_.refuse("host", fmt::format("{}-{} is placed {}", name_of(role), twice ? index - 1 : index,
                                       twice ? "twice" : "nowhere"));
      break;
    }
  }
  return places;
}

void Placement::describe(const Config& config, KeyValues& values) const {
  std::erase_if(values, [](const auto& entry) { return entry.first.starts_with("host."); });
  for (const Kind& kind : kinds_) {
    values[fmt::format("cluster.{}", kind.key)] = fmt::to_string(config.nodes_of(kind.role).size());
  }
  for (const NodePlace& place : config.source.places) {
    const Node& node = config.nodes_of(place.role)[place.index];
    values[fmt::format("host of {}", node.name)] =
        fmt::format("{} at {}{}{}", node.host, node.address, place.disk.empty() ? "" : ", in ", place.disk);
    if (!node.rack.empty()) {
      values[fmt::format("rack of {}", node.host)] = node.rack;
    }
  }
}

}  // namespace pluck
