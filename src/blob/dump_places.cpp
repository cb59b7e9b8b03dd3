#include "blob/dump_places.h"

#include "blob/saving_domains.h"
#include "blob/storage_view.h"

namespace pluck {

std::vector<DumpPlace> dump_places(const Config& config, const std::vector<StorageId>& retired) {
  const std::span<const Node> nodes = config.nodes_of(Role::storage);
  const std::span<const Node> readouts = config.nodes_of(Role::readout);
  std::vector<DumpPlace> places(readouts.size());
  if (nodes.empty()) {
    return places;
  }
  const StorageOrders orders{.retired = retired};
  const std::vector<uint32_t> domains = saving_domains(config, orders);
  const std::vector<LogDuty> duties = log_duties(config);

  std::vector<uint32_t> shares(nodes.size());
  // Among equals it takes the first from `start` on.
  const auto take_best = [&](size_t start, auto drawbacks_of) {
    const auto node_at = [&](size_t step) { return StorageId{nodes[(start + step) % nodes.size()].index}; };
    const StorageId best = std::ranges::min(
        std::views::iota(size_t{0}, nodes.size()) | std::views::transform(node_at), {}, [&](StorageId node) {
          return std::tuple(orders.is_retired(node), drawbacks_of(node), shares[node.value]);
        });
    ++shares[best.value];
    return best;
  };
  for (const bool wants_local : {true, false}) {
    for (const Node& readout : readouts) {
      const auto is_local = [&](const Node& node) {
        return node.host == readout.host && !orders.is_retired(StorageId{node.index});
      };
      if (std::ranges::any_of(nodes, is_local) == wants_local) {
        places[readout.index].first = take_best(0, [&](StorageId node) {
          return std::pair(!is_local(nodes[node.value]), duties[node.value] == LogDuty::control);
        });
      }
    }
  }
  for (DumpPlace& place : places) {
    place.second = take_best(place.first.value + nodes.size() / 2, [&](StorageId node) {
      return std::tuple(domains[node.value] == domains[place.first.value],
                        duties[node.value] == LogDuty::control);
    });
  }
  return places;
}

}  // namespace pluck
