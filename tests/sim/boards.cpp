#include "sim/boards.h"

#include "link/packet_intake.h"
#include "unit/link/link_datagrams.h"

namespace pluck::sim {
namespace {

constexpr int64_t packet_samples = 16;
/// Every second link lags, so that its wrong timestamps lie in the past and only its count shows them.
constexpr int64_t lag_samples = 128 * packet_samples;
constexpr Duration pace = 5ms;
/// What a board sends first, so that it is believed by the time that its link node starts.
constexpr Duration backlog = 300ms;
constexpr PacketSource right_board{0x0a000001, 4000, 1};
constexpr PacketSource second_board{0x0a000002, 4000, 2};
constexpr LinkId other_values{1'000'000};

class Boards final : public Machine {
 public:
  Boards(World& world, const Config& config, const Node& node, Memory rings, const CurrentHolds& holds,
         SimRandom& random)
      : world_(world),
        config_(config),
        random_(random),
        layout_(config, node.index),
        intake_(layout_, rings, config.links.reorder, world.now(), &holds),
        start_(world.clock()),
        steady_start_(world.now()),
        next_(start_of_frame(config.detector.sample_from(start_ - backlog))),
        booted_(next_ - lag_samples) {
    PLUCK_CHECK(attach_block(rings, layout_.size, layout_.identity).has_value());
    layout_.pace.in(rings).front() = pace.count();
  }

  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return false; }

  Instant step() override {
    for (; next_ + 2 * packet_samples <= config_.detector.sample_from(own_time()); ++rounds_) {
      for (const LinkId link : layout_.links) {
        send_two_packets(link);
      }
      next_ = next_ + 2 * packet_samples;
    }
    for (size_t index = 0; index < layout_.links.size(); ++index) {
      intake_.caught_up(index, host_time());
    }
    return world_.now() + pace;
  }

 private:
  HostTime host_time() const { return {world_.clock() - config_.links.clock_offset, world_.now()}; }
  DetectorTime own_time() const { return start_ + (world_.now() - steady_start_); }

  void send_two_packets(LinkId link) {
    const SampleIndex next = next_ - (link.value % 2 == 0 ? 0 : lag_samples);
    if (rounds_ > 0) {
      send(datagram(second_board, link, next, other_values), second_board);
    }
    const bool is_swapped = random_.chance(0.05);
    for (const SampleIndex first :
         {next + (is_swapped ? packet_samples : 0), next + (is_swapped ? 0 : packet_samples)}) {
      std::vector<std::byte> packet = datagram(right_board, link, first, link, error_at(link, first));
      send(packet, right_board);
      if (random_.chance(0.05)) {
        packet[random_.below(packet.size())] ^= std::byte{random_.chance(0.5)};
        send(packet, right_board);
      }
    }
    if (rounds_ % 8 == 7 && random_.chance(0.2)) {
      const auto lead = static_cast<int64_t>(1 + random_.below(100)) * packet_samples;
      send(datagram(right_board, link, next + 2 * packet_samples, link, lead), right_board);
    }
  }

  /// By how many samples the link's clock is ahead at that one.
  int64_t error_at(LinkId link, SampleIndex sample) const {
    Duration error{};
    for (const LinkFault& fault : config_.simulation.faults) {
      const TimeRange lasts{start_ + fault.start, start_ + fault.start + fault.length};
      error += fault.link == link && lasts.contains(config_.detector.time_of(sample)) ? fault.offset : 0ns;
    }
    return error / config_.detector.sample_period;
  }

  /// It has the values of `first`, and a timestamp that is later by `error`.
  std::vector<std::byte> datagram(PacketSource board, LinkId link, SampleIndex first, LinkId values_of,
                                  int64_t error = 0) const {
    const SampleRange taken{first, first + packet_samples};
    std::vector<std::byte> bytes = link_datagram(config_, {.link = link, .range = taken}, values_of);
    seal_link_packet(bytes, config_.detector,
                     {.link = link,
                      .board = board.board,
                      .count = {.boot = 1, .count = static_cast<uint64_t>(first - booted_)},
                      .range = {taken.begin + error, taken.end + error}});
    return bytes;
  }
  void send(ByteView packet, PacketSource board) { intake_.take({packet, board}, host_time()); }

  World& world_;
  const Config& config_;
  SimRandom& random_;
  RingLayout layout_;
  PacketIntake intake_;
  DetectorTime start_;
  Instant steady_start_;
  SampleIndex next_;
  SampleIndex booted_;
  int64_t rounds_ = 0;
};

}  // namespace

std::unique_ptr<Machine> make_boards(World& world, const Config& config, const Node& node, Memory rings,
                                     const CurrentHolds& holds, SimRandom& random) {
  return std::make_unique<Boards>(world, config, node, rings, holds, random);
}

}  // namespace pluck::sim
