#include "config/numbering.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

namespace pluck {
namespace {

std::multiset<std::string> hosts_of(std::span<const NodePlace> places) {
  std::multiset<std::string> hosts;
  std::ranges::transform(places, std::inserter(hosts, hosts.end()), &NodePlace::host);
  return hosts;
}

template <class Key>
void inherit_numbers(std::span<NodePlace> places, std::span<const NodePlace> earlier,
                     std::set<uint32_t>& taken, Key key_of) {
  std::multimap<std::string, uint32_t> offered;
  for (const NodePlace& place : earlier) {
    if (place.index < places.size() && !taken.contains(place.index)) {
      offered.emplace(key_of(place), place.index);
    }
  }
  for (NodePlace& place : places) {
    const auto [first, last] = offered.equal_range(key_of(place));
    if (place.index == unnumbered && first != last) {
      place.index = offered.extract(first).mapped();
      taken.insert(place.index);
    }
  }
}

}  // namespace

void assign_numbers(std::span<NodePlace> places, std::span<const NodePlace> earlier) {
  if (places.empty()) {
    return;
  }
  const Role role = places.front().role;
  std::vector<NodePlace> of_role;
  std::ranges::copy_if(earlier, std::back_inserter(of_role),
                       [&](const NodePlace& place) { return place.role == role; });
  std::ranges::sort(of_role, {}, &NodePlace::index);
  std::set<uint32_t> taken;
  std::ranges::transform(places, std::inserter(taken, taken.end()), &NodePlace::index);
  // With other readout nodes the links are dealt anew, and their cabling must follow from the file alone.
  if (role != Role::readout || hosts_of(places) == hosts_of(of_role)) {
    inherit_numbers(places, of_role, taken,
                    [](const NodePlace& place) { return place.host + ":" + place.disk; });
    inherit_numbers(places, of_role, taken, [](const NodePlace& place) { return place.host; });
  }
  uint32_t next = 0;
  for (NodePlace& place : places) {
    while (taken.contains(next)) {
      ++next;
    }
    if (place.index == unnumbered) {
      place.index = next++;
    }
  }
}

void assign_ports(std::span<NodePlace> places, std::span<const NodePlace> earlier) {
  std::map<std::pair<Role, uint32_t>, uint32_t> earlier_ports;
  for (const NodePlace& place : earlier) {
    earlier_ports[{place.role, place.index}] = place.port_offset;
  }
  std::set<uint32_t> taken;
  const auto give = [&](NodePlace& place, uint32_t offset) {
    place.port_offset = offset;
    for (uint32_t port = 0; port < ports_of(place.role); ++port) {
      taken.insert(offset + port);
    }
  };
  std::vector<NodePlace*> added;
  for (NodePlace& place : places) {
    if (const auto kept = earlier_ports.find({place.role, place.index}); kept != earlier_ports.end()) {
      give(place, kept->second);
    } else {
      added.push_back(&place);
    }
  }
  uint32_t next = 0;
  for (NodePlace* place : added) {
    while (taken.lower_bound(next) != taken.lower_bound(next + ports_of(place->role))) {
      ++next;
    }
    give(*place, next);
  }
}

}  // namespace pluck
