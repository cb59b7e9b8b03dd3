#include "trigger/peers/packet_loss.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace pluck {
namespace {

constexpr Duration look_interval = 50ms;
/// Each costs a system call at each look.
constexpr size_t lines_per_role = 8;
constexpr Duration heavy_span = 1s;
constexpr Duration slight_span = 5s;
constexpr uint64_t least_heavy_loss = 4;
constexpr uint64_t heavy_percent = 5;
constexpr uint64_t slight_percent = 2;

}  // namespace

PacketLoss::PacketLoss(const World& world, const Config& config, const Node& self) : world_(world) {
  std::vector<std::string_view> hosts;
  for (const Role role : {Role::builder, Role::storage, Role::readout}) {
    const std::span<const Node> nodes = config.nodes_of(role);
    for (size_t i = 0; i < nodes.size(); i += (nodes.size() + lines_per_role - 1) / lines_per_role) {
      if (nodes[i].host != self.host) {
        hosts.push_back(nodes[i].host);
        const auto first = std::ranges::find(hosts, hosts.back());
        lines_.push_back({peer_of(nodes[i]), static_cast<size_t>(first - hosts.begin())});
      }
    }
  }
}

/// A connection that delivers nothing is passed over, since its other end may be dead.
Instant PacketLoss::step() {
  const Instant now = world_.now();
  if (lines_.empty() || now < next_look_) {
    return lines_.empty() ? never : next_look_;
  }
  for (Line& line : lines_) {
    const TcpCounters counters = world_.counters(line.peer).value_or(TcpCounters{});
    if (counters.packets_delivered > line.last.packets_delivered) {
      readings_.push_back({now, line.host, counters.packets_delivered - line.last.packets_delivered,
                           counters.packets_lost - std::min(counters.packets_lost, line.last.packets_lost)});
    }
    line.last = counters.packets_delivered == line.last.packets_delivered ? line.last : counters;
  }
  while (!readings_.empty() && readings_.front().at < now - slight_span) {
    readings_.pop_front();
  }
  next_look_ = now + look_interval;
  return next_look_;
}

PacketLoss::Tally PacketLoss::tally(Duration span) const {
  Tally tally;
  std::set<size_t> reached;
  std::set<size_t> lossy;
  const auto is_recent = [since = world_.now() - span](const Reading& reading) { return reading.at > since; };
  for (const Reading& reading : readings_ | std::views::reverse | std::views::take_while(is_recent)) {
    tally.delivered += reading.delivered;
    tally.lost += reading.lost;
    reached.insert(reading.host);
    if (reading.lost > 0) {
      lossy.insert(reading.host);
    }
  }
  tally.is_widespread = lossy.size() >= 2 && 2 * lossy.size() > reached.size();
  return tally;
}

bool PacketLoss::is_heavy() const {
  const Tally recent = tally(heavy_span);
  return recent.is_widespread && recent.lost >= least_heavy_loss &&
         100 * recent.lost >= heavy_percent * recent.delivered;
}

bool PacketLoss::is_slight() const {
  const Tally recent = tally(slight_span);
  return !is_heavy() && (!recent.is_widespread || 100 * recent.lost < slight_percent * recent.delivered);
}

}  // namespace pluck
