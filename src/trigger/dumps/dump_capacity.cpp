#include "trigger/dumps/dump_capacity.h"

#include <map>
#include <ranges>
#include <set>

#include "blob/assured_room.h"
#include "core/wording.h"
#include "format/decision.h"

namespace pluck {
namespace {

/// A writer that falls behind shares the hold areas with the ordinary triggers.
constexpr double part_of_hold = 0.5;
/// It stands for the disk of a node that does not answer. Many of them add up without overflow.
constexpr uint64_t any_capacity = uint64_t{1} << 50;
constexpr Duration room_precision = 100ms;

uint64_t for_two_copies(std::span<const WriterLoad> loads) {
  uint64_t bytes = 0;
  for (const WriterLoad& load : loads) {
    bytes += load.unwritten + load.uncopied;
  }
  return bytes / 2;
}

/// By storage node.
std::vector<uint64_t> needs_of(const DumpCapacity& capacity, std::span<const WriterLoad> loads) {
  std::vector<uint64_t> needs(capacity.rooms.size());
  for (size_t readout = 0; readout < loads.size(); ++readout) {
    needs[capacity.places[readout].first.value] += loads[readout].unwritten;
    needs[capacity.places[readout].second.value] += loads[readout].uncopied;
  }
  return needs;
}

/// The copies that are meant for a node that is full, or that does not answer, go to any other. But a writer
/// cannot wait, and no host is expected to keep up with more than one other's links beside its own. So each
/// writer's host that lacks the room needs a host of its own that has some to spare.
std::optional<std::string> lack_of_room(const DumpCapacity& capacity, const DumpDemand& demand) {
  const std::vector<uint64_t> owed = needs_of(capacity, capacity.owed);
  const std::vector<uint64_t> added = needs_of(capacity, demand.loads);
  const auto lack = [](std::string_view who, uint64_t room, uint64_t taken, uint64_t wanted) {
    const uint64_t left = room - std::min(room, taken);
    return wanted <= left
               ? std::nullopt
               : std::optional(fmt::format("{} has room for {:.0f} MB of the dump, and would get {:.0f} MB",
                                           who, megabytes(left), megabytes(wanted)));
  };
  struct Disks {
    uint64_t free = 0;
    uint64_t owed = 0;
    uint64_t added = 0;
  };
  std::map<std::string_view, Disks> by_host;
  for (const Node& node : capacity.config.nodes_of(Role::storage)) {
    if (const PackRoom& room = capacity.rooms[node.index]; room.answers) {
      Disks& disks = by_host[node.host];
      disks = {disks.free + room.free, disks.owed + owed[node.index], disks.added + added[node.index]};
    }
  }
  const auto stand_ins = std::ranges::count_if(
      by_host | std::views::values, [](const Disks& disks) { return disks.free > disks.owed + disks.added; });
  std::set<std::string_view> full;
  for (const Node& node : capacity.config.nodes_of(Role::readout)) {
    const Disks disks = by_host[node.host];
    if (auto found = lack("the host of " + node.name, disks.free, disks.owed, disks.added);
        found && demand.loads[node.index].unwritten > 0) {
      full.insert(node.host);
      if (std::ssize(full) > stand_ins) {
        return found;
      }
    }
  }
  return lack("storage", capacity.assured_bytes, capacity.owed_bytes(), for_two_copies(demand.loads));
}

/// When the window's last sample leaves the buffer, what is not written yet must fit the hold area.
std::optional<std::string> lack_of_speed(const DumpCapacity& capacity, const DumpDemand& demand) {
  const Config& config = capacity.config;
  const Duration head_start = std::max(demand.window.begin, 0ns);
  const double time = seconds(demand.window.end + config.buffer - head_start);
  for (const Node& node : config.nodes_of(Role::readout)) {
    const WriterLoad& load = demand.loads[node.index];
    const auto speed = static_cast<double>(capacity.speeds[node.index]);
    const double earlier =
        std::max(0.0, static_cast<double>(capacity.owed[node.index].unwritten) - speed * seconds(head_start));
    const double bytes =
        earlier + static_cast<double>(load.unwritten) - part_of_hold * seconds(config.hold) * load.rate;
    if (speed > 0 && load.unwritten > 0 && bytes > speed * time) {
      return fmt::format("{} writes {:.0f} MB of samples a second, and the dump needs {:.0f}", node.name,
                         speed / 1e6, bytes / std::max(time, 1e-3) / 1e6);
    }
  }
  return std::nullopt;
}

DumpDemand whole_detector(std::span<const double> rates, Duration length) {
  DumpDemand demand{.window = {0ns, length}};
  for (const double rate : rates) {
    const auto bytes = static_cast<uint64_t>(rate * seconds(length));
    demand.loads.push_back({bytes, bytes, rate});
  }
  return demand;
}

DumpDemand shortened(DumpDemand demand, Duration length) {
  const double part = seconds(length) / seconds(demand.window.size());
  for (WriterLoad& load : demand.loads) {
    load.uncopied = load.unwritten = static_cast<uint64_t>(part * static_cast<double>(load.unwritten));
  }
  demand.window.end = demand.window.begin + length;
  return demand;
}

Duration longest_that_fits(const DumpCapacity& capacity, Duration most, auto demand_for) {
  const auto steps = std::views::iota(1, static_cast<int>(most / room_precision) + 1);
  const auto fits = [&](int step) { return !capacity.lack_for(demand_for(step * room_precision)); };
  return (std::ranges::partition_point(steps, fits) - steps.begin()) * room_precision;
}

Duration longest_dump(const DumpCapacity& capacity, std::span<const double> rates) {
  return longest_that_fits(capacity, max_dump_lead, std::bind_front(whole_detector, rates));
}

}  // namespace

uint64_t DumpCapacity::owed_bytes() const {
  return for_two_copies(owed);
}

DumpCapacity DumpCapacity::at_best() const {
  DumpCapacity best = *this;
  best.owed.assign(owed.size(), {});
  std::vector<NodeRoom> empty;
  for (PackRoom& room : best.rooms) {
    room.free = room.answers ? std::max(room.capacity, room.free) : any_capacity;
    empty.push_back({room.domain, room.free});
  }
  best.assured_bytes = assured_room(empty);
  return best;
}

std::optional<std::string> DumpCapacity::lack_for(const DumpDemand& demand) const {
  const std::optional<std::string> lack = lack_of_speed(*this, demand);
  return lack ? lack : lack_of_room(*this, demand);
}

Duration DumpCapacity::longest_like(const DumpDemand& demand) const {
  return longest_that_fits(*this, demand.window.size(), std::bind_front(shortened, std::cref(demand)));
}

DumpRoom DumpCapacity::room(std::span<const double> rates) const {
  DumpRoom room{longest_dump(*this, rates), longest_dump(at_best(), rates)};
  if (room.now < max_dump_lead) {
    room.limit = lack_for(whole_detector(rates, room.now + room_precision)).value_or("");
  }
  return room;
}

}  // namespace pluck
