#include "blob/storage_layout.h"

#include <algorithm>
#include <map>
#include <set>

#include "core/groups.h"

namespace pluck {
namespace {

/// Two partners leave a writer no way round a slow one, and many cost connections and comparisons.
constexpr size_t usual_partners = 8;
constexpr size_t backup_hosts = 8;

using HostNames = std::set<std::string_view>;

HostNames hosts_with(const Config& config, Role role) {
  HostNames hosts;
  for (const Node& node : config.nodes_of(role)) {
    hosts.insert(node.host);
  }
  return hosts;
}

struct StorageHosts {
  std::vector<StorageHost> control;
  std::vector<StorageHost> others;  ///< Rack by rack, and in the order of their first nodes.
  bool are_real = false;            ///< Otherwise all nodes share one host.
};

StorageHosts find_storage_hosts(const Config& config, const StorageRacks& racks) {
  const HostNames all = hosts_with(config, Role::storage);
  const HostNames triggers = hosts_with(config, Role::trigger);
  const HostNames readouts = hosts_with(config, Role::readout);
  const auto is_control = [&](std::string_view host) {
    return triggers.contains(host) && !readouts.contains(host);
  };
  const auto controls = static_cast<size_t>(std::ranges::count_if(all, is_control));
  const bool has_control = controls >= 2 && all.size() - controls >= 2;

  StorageHosts hosts{.are_real = all.size() > 1};
  std::map<std::string_view, size_t> places;
  for (const Node& node : config.nodes_of(Role::storage)) {
    std::vector<StorageHost>& kind = has_control && is_control(node.host) ? hosts.control : hosts.others;
    const size_t place = places.emplace(hosts.are_real ? node.host : node.name, kind.size()).first->second;
    kind.resize(std::max(kind.size(), place + 1));
    kind[place].emplace_back(node.index);
  }
  std::ranges::stable_sort(hosts.others, {}, [&](const StorageHost& host) { return racks.of(host.front()); });
  return hosts;
}

/// Orders the hosts so that any stretch of them has each rack's share.
void interleave_racks(std::vector<StorageHost>& hosts, const StorageRacks& racks) {
  std::map<uint32_t, double> sizes;
  std::map<StorageId, double> places;
  for (const StorageHost& host : hosts) {
    places[host.front()] = sizes[racks.of(host.front())]++ + 0.5;
  }
  std::ranges::stable_sort(hosts, {}, [&](const StorageHost& host) {
    return places.at(host.front()) / sizes.at(racks.of(host.front()));
  });
}

/// The hosts that are in a group with this one.
HostNames group_of(const ReadoutGroups& groups, std::string_view host) {
  HostNames hosts{host};
  for (const ReadoutGroup& group : groups) {
    if (std::ranges::binary_search(group.hosts, host)) {
      hosts.insert(group.hosts.begin(), group.hosts.end());
    }
  }
  return hosts;
}

/// `count` distances round a ring, evenly spread and none shorter than `margin` either way. Each comes with
/// its opposite, which makes partners mutual.
std::vector<size_t> spread_distances(size_t ring, size_t margin, size_t count) {
  margin = std::min(margin, (ring + 1 - count) / 2);
  std::vector<size_t> distances;
  for (size_t pair = 0; 2 * pair < count; ++pair) {
    distances.push_back(margin + pair * (ring - 2 * margin) / std::max<size_t>(count - 1, 1));
    distances.push_back(ring - distances.back());
  }
  return distances;
}

/// Enough for the writers to use every host twice over.
size_t partners_for(size_t hosts, size_t writers) {
  return std::max(usual_partners, 2 * ((hosts + writers - 1) / writers));
}

}  // namespace

std::vector<LogDuty> log_duties(const Config& config) {
  std::vector<LogDuty> duties(config.nodes_of(Role::storage).size(), LogDuty::none);
  const auto assign = [&](const StorageHost& host, LogDuty duty) {
    for (const StorageId node : host) {
      duties[node.value] = duty;
    }
  };
  const StorageHosts hosts = find_storage_hosts(config, StorageRacks(config));
  for (const StorageHost& host : hosts.control) {
    assign(host, LogDuty::control);
  }
  for (size_t backup = 0; backup < backup_hosts && !hosts.others.empty(); ++backup) {
    assign(hosts.others[backup * hosts.others.size() / backup_hosts], LogDuty::backup);
  }
  return duties;
}

PartnerOrder partner_order(const Config& config, const Node& builder) {
  const StorageRacks racks(config);
  StorageHosts all = find_storage_hosts(config, racks);
  std::vector<StorageHost>& ring = all.others;
  const auto name_of_host = [&](const StorageHost& host) -> std::string_view {
    return config.nodes_of(Role::storage)[host.front().value].host;
  };
  const ReadoutGroups groups(config);
  const HostNames group = all.are_real ? group_of(groups, builder.host) : HostNames{};
  PartnerOrder order;
  const auto is_in_other_rack = [&](const StorageHost& host) {
    return racks.is_new(host.front(), order.local);
  };
  const auto is_outside = [&](const StorageHost& host) {
    return !group.contains(name_of_host(host)) && is_in_other_rack(host);
  };

  const size_t builders = config.nodes_of(Role::builder).size();
  size_t home = builder.index * ring.size() / builders;
  size_t partners = std::min(partners_for(ring.size(), builders), ring.size());
  std::vector<size_t> distances;
  if (const auto own = std::ranges::find(ring, builder.host, name_of_host);
      all.are_real && own != ring.end()) {
    order.local = *own;
    home = own - ring.begin();
    partners = std::min(partners_for(ring.size(), hosts_with(config, Role::builder).size()), ring.size() - 1);
    distances =
        spread_distances(ring.size(), ring.size() - std::ranges::count_if(ring, is_outside), partners);
  } else {
    interleave_racks(ring, racks);
  }
  for (size_t distance = 0; distance < ring.size(); ++distance) {
    // The nearest hosts outside a rack are the same few for all of its builders.
    distances.push_back(distance + (racks.matter() ? ring.size() / 2 : 0));
  }
  std::vector<bool> is_listed(ring.size());
  for (const size_t distance : distances) {
    if (const size_t place = (home + distance) % ring.size();
        !is_listed[place] && ring[place] != order.local) {
      is_listed[place] = true;
      order.hosts.push_back(ring[place]);
    }
  }
  std::ranges::stable_partition(order.hosts, is_in_other_rack);
  // A writer needs a choice more than it needs quiet partners, but half the usual number is choice enough.
  const auto outside = static_cast<size_t>(std::ranges::stable_partition(order.hosts, is_outside).begin() -
                                           order.hosts.begin());
  order.wanted = outside >= usual_partners / 2 ? std::min(partners, outside) : partners;
  if (!order.local.empty()) {
    order.hosts.insert(order.hosts.begin(), order.local);
    ++order.wanted;
  }
  order.hosts.insert(order.hosts.end(), all.control.begin(), all.control.end());
  return order;
}

}  // namespace pluck
