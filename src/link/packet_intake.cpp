#include "link/packet_intake.h"

namespace pluck {

PacketIntake::PacketIntake(const RingLayout& layout, Memory memory, Duration patience, Instant now,
                           const CurrentHolds* holds)
    : geometry_(layout.geometry), ids_(layout.links), port_(layout.port.in(memory).front()) {
  for (size_t index = 0; index < ids_.size(); ++index) {
    links_.emplace_back(layout, memory, index, patience, now, holds);
  }
}

bool PacketIntake::take(const Datagrams& datagrams, HostTime now) {
  const Duration queued = std::max(Duration{}, now.clock - datagrams.arrived_at.value_or(now.clock));
  // It is kept from packet to packet, since unlocking waits for all stores into the ring's cold memory.
  std::unique_lock<std::mutex> lock;
  std::optional<size_t> last;
  bool is_mixed = false;
  ByteView rest = datagrams.bytes;
  do {
    const ByteView datagram = rest.first(std::min(datagrams.each, rest.size()));
    rest = rest.subspan(datagram.size());
    const std::optional<LinkPacket> packet = parse_link_packet(datagram, geometry_);
    const std::optional<size_t> index = packet ? place_of(packet->link) : std::nullopt;
    if (!index || index != last) {
      lock = {};
    }
    if (!packet) {
      count_unparsed(datagram, datagrams.source);
      continue;
    }
    const PacketSource source{datagrams.source.address, datagrams.source.port, packet->board};
    if (!index) {
      count_stray(packet->link, source);
      continue;
    }
    Link& link = links_[*index];
    if (!lock) {
      lock = std::unique_lock(link.mutex);
    }
    is_mixed = is_mixed || (last && last != index);
    last = index;
    link.sorter.health().packets_fragmented.add(datagrams.was_fragmented ? 1 : 0);
    if (datagrams.was_fragmented && !allows_fragments_.load(std::memory_order_relaxed)) {
      link.sorter.health()[LinkCount::packets_fragments_refused].add(1);
    } else {
      take(link, *packet, source, now, queued);
    }
  } while (!rest.empty());
  return is_mixed;
}

void PacketIntake::take(Link& link, const LinkPacket& packet, PacketSource source, HostTime now,
                        Duration queued) {
  const SenderGate::Verdict verdict =
      link.gate.judge(source, packet.range.size() * geometry_.sample_period, now.steady);
  if (verdict == SenderGate::Verdict::same_board || verdict == SenderGate::Verdict::other_board) {
    link.sorter.change_sender(packet, verdict == SenderGate::Verdict::same_board, now);
  }
  if (verdict != SenderGate::Verdict::refused) {
    // The kernel notes the time of day, so a step of that clock would pass for time in the queue.
    link.sorter.add(packet, now, std::min(queued, std::max(now.steady - link.caught_up_at, 0ns)));
  }
}

void PacketIntake::caught_up(size_t index, HostTime now) {
  Link& link = links_[index];
  const std::lock_guard lock(link.mutex);
  link.caught_up_at = now.steady;
  link.gate.caught_up(now.steady);
  link.sorter.expire(now);
}

void PacketIntake::count_queue_overflow(std::optional<size_t> index, uint64_t packets) {
  if (index) {
    const std::lock_guard lock(links_[*index].mutex);
    links_[*index].sorter.health()[LinkCount::packets_queue_overflow].add(packets);
  }
  const std::lock_guard lock(port_mutex_);
  port_.packets_queue_overflow.add(packets);
}

void PacketIntake::count_fragment_failures(uint64_t packets) {
  const std::lock_guard lock(port_mutex_);
  port_.fragment_failures.add(packets);
}

void PacketIntake::allow_fragments(bool allowed, std::chrono::seconds time) {
  port_.fragment_time_s = time.count();
  allows_fragments_ = allowed;
}

std::optional<size_t> PacketIntake::place_of(std::optional<LinkId> link) const {
  const auto found = link ? std::ranges::lower_bound(ids_, *link) : ids_.end();
  return found != ids_.end() && *found == link ? std::optional<size_t>(found - ids_.begin()) : std::nullopt;
}

void PacketIntake::count_unparsed(ByteView datagram, PacketSource source) {
  if (const std::optional<size_t> index = place_of(link_named_in(datagram))) {
    const std::lock_guard lock(links_[*index].mutex);
    const bool is_outdated = is_outdated_link_packet(datagram);
    links_[*index]
        .sorter.health()[is_outdated ? LinkCount::packets_outdated : LinkCount::packets_damaged]
        .add(1);
    return;
  }
  const std::lock_guard lock(port_mutex_);
  port_.unreadable_sender.store(source);
  port_.packets_unreadable.add(1);
}

void PacketIntake::count_stray(LinkId link, PacketSource source) {
  const std::lock_guard lock(port_mutex_);
  auto* stray = std::ranges::find_if(port_.strays, [&](const PortHealth::Stray& known) {
    return known.packets.value() > 0 && known.link == link.value;
  });
  if (stray == port_.strays.end()) {
    stray = &port_.strays[next_stray_++ % port_.strays.size()];
    stray->link = link.value;
  }
  stray->sender.store(source);
  stray->packets.add(1);
  port_.packets_wrong_port.add(1);
}

}  // namespace pluck
