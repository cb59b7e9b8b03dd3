#include "trigger/dumps/dump_reserve.h"

namespace pluck {
namespace {

/// The pages and the stray packs that follow the last trigger must not cost the dump its last second.
constexpr double margin = 17.0 / 16;

/// What other programs have taken does not count. A node offers packs at least seven eighths of the rest.
uint64_t half_of(const PackRoom& room) {
  return std::min(room.capacity / 2, (room.free + room.held) / 7 * 4);
}

}  // namespace

DiskDivision divide_disks(std::span<const PackRoom> rooms, std::span<const DumpPlace> places,
                          std::span<const double> rates, Duration length) {
  DumpReserve reserve{std::vector<uint64_t>(rooms.size())};
  for (size_t readout = 0; readout < rates.size() && !rooms.empty(); ++readout) {
    const auto bytes = static_cast<uint64_t>(margin * rates[readout] * seconds(length));
    reserve.by_node[places[readout].first.value] += bytes;
    reserve.by_node[places[readout].second.value] += bytes;
    reserve.bytes += bytes;
  }
  std::vector<NodeRoom> wholes;
  std::vector<NodeRoom> halves;
  for (size_t node = 0; node < rooms.size(); ++node) {
    const PackRoom& room = rooms[node];
    reserve.by_node[node] = std::min(reserve.by_node[node], half_of(room));
    wholes.push_back({room.domain, room.free + room.held});
    halves.push_back({room.domain, half_of(room)});
  }
  reserve.bytes = std::min(reserve.bytes, assured_room(halves));
  const uint64_t in_all = assured_room(wholes) - reserve.bytes;
  for (size_t node = 0; node < rooms.size(); ++node) {
    wholes[node].bytes -= reserve.by_node[node];
  }
  return {std::move(reserve), std::min(in_all, assured_room(wholes))};
}

}  // namespace pluck
