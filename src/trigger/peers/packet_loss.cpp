#include "trigger/peers/packet_loss.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

namespace pluck {
namespace {

constexpr Duration look_interval = 50ms;
/// Each costs a system call at each look.
constexpr size_t lines_per_role = 8;
/// Over the longer ones, the good traffic from before would hide loss that has just begun.
constexpr std::array<Duration, 3> heavy_spans{300ms, 600ms, 1s};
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

Instant PacketLoss::step() {
  const Instant now = world_.now();
  if (lines_.empty() || now < next_look_) {
    return lines_.empty() ? never : next_look_;
  }
  for (Line& line : lines_) {
    read(line, now);
  }
  while (!readings_.empty() && readings_.front().at < now - slight_span) {
    readings_.pop_front();
  }
  is_heavy_ = has_heavy_loss();
  next_look_ = now + look_interval;
  return next_look_;
}

void PacketLoss::read(Line& line, Instant now) {
  const TcpCounters counters = world_.counters(line.peer).value_or(TcpCounters{});
  const TcpCounters last = std::exchange(line.last, counters);
  if (counters.packets_delivered < last.packets_delivered) {
    return;  // A new connection's counters begin again.
  }
  const uint32_t still_lost = std::min(last.packets_lost, counters.packets_lost);
  // The kernel takes a loss back once it hears that the packet had arrived.
  uint32_t taken_back = last.packets_lost - still_lost;
  for (auto earlier = readings_.rbegin(); taken_back > 0 && earlier != readings_.rend(); ++earlier) {
    const uint32_t undone = earlier->peer == line.peer ? std::min(taken_back, earlier->lost) : 0;
    earlier->lost -= undone;
    taken_back -= undone;
  }
  const Reading reading{now, line.peer, line.host, counters.packets_delivered - last.packets_delivered,
                        counters.packets_lost - still_lost};
  if (reading.delivered > 0 || reading.lost > 0) {
    readings_.push_back(reading);
  }
}

/// A host that has taken nothing since a loss may be dead, so that loss does not count yet.
PacketLoss::Tally PacketLoss::tally(Duration span) const {
  Tally tally;
  std::set<size_t> reached;
  std::set<size_t> lossy;
  std::set<Instant> looks;
  const auto is_recent = [since = world_.now() - span](const Reading& reading) { return reading.at > since; };
  for (const Reading& reading : readings_ | std::views::reverse | std::views::take_while(is_recent)) {
    tally.delivered += reading.delivered;
    if (reading.delivered > 0) {
      reached.insert(reading.host);
    }
    if (reading.lost > 0 && reached.contains(reading.host)) {
      tally.lost += reading.lost;
      lossy.insert(reading.host);
      looks.insert(reading.at);
    }
  }
  tally.is_widespread = looks.size() >= 2 && lossy.size() >= 2 && 2 * lossy.size() > reached.size();
  return tally;
}

bool PacketLoss::has_heavy_loss() const {
  return std::ranges::any_of(heavy_spans, [this](Duration span) {
    const Tally recent = tally(span);
    return recent.is_widespread && recent.lost >= least_heavy_loss &&
           100 * recent.lost >= heavy_percent * recent.delivered;
  });
}

bool PacketLoss::is_slight() const {
  const Tally recent = tally(slight_span);
  return !is_heavy() && (!recent.is_widespread || 100 * recent.lost < slight_percent * recent.delivered);
}

}  // namespace pluck
