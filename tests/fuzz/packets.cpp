// One link's UDP packets, which anyone may send, on their way into its ring. Whatever their order, length,
// sender, counts and timestamps, and however the host's clock jumps, the ring must give each sample its own
// value or none.
#include "fuzz/target.h"
#include "link/packet_intake.h"
#include "unit/link/link_datagrams.h"

namespace pluck::fuzz {
namespace {

constexpr size_t max_arrivals = 40;
constexpr LinkId first_link{0};

struct Arrival {
  NumberChange sample{0};  ///< From the one that is due.
  NumberChange count{0};   ///< Likewise.
  int8_t clock_step = 1;   ///< In frames.
  uint8_t samples = frame_samples - 1;
  uint8_t boot = 0;
  uint8_t sender = 0;
};

std::vector<Bytes> seeds() {
  const LinkPacket packet{.link = first_link, .range = samples_of(FrameIndex{1})};
  return {Bytes::copy_of(link_datagram(small_detector(), packet, first_link)),
          bytes_of(std::array{Arrival{}, Arrival{}, Arrival{}, Arrival{}, Arrival{{64}, {64}},
                              Arrival{{-64}, {-64}}, Arrival{{-1}, {0}, -100, 7, 1},
                              Arrival{{0}, {0}, 120, 255, 2, 1}})};
}

void receive(ByteView input) {
  Config config = small_detector();
  config.links.source = LinkSettings::Source::udp;
  HeapRings rings(config);
  const Geometry& geometry = rings.config.detector;
  const auto raw = parse_link_packet(input, geometry);
  PLUCK_CHECK(!raw || raw->samples.size() == raw->range.size() * geometry.sample_bytes());

  HostTime moment{detector_time(1'800'000'000'000'000'000), {}};
  PacketIntake intake(rings.layout, rings.memory, 200ms, moment.steady);
  if (!raw || raw->link != first_link) {  // A sound one could bring any values.
    intake.take({input, {1, 1}}, moment);
  }
  for (const Arrival& arrival : structs_in<Arrival>(input, max_arrivals)) {
    moment = {moment.clock + arrival.clock_step * geometry.frame_period(),
              moment.steady + geometry.frame_period()};
    const FrameIndex due = frame_of(geometry.sample_from(moment.clock));
    const SampleIndex first{
        static_cast<int64_t>(arrival.sample.applied_to(samples_of(due).begin.value) % (INT64_MAX / 2))};
    const auto taken = static_cast<uint64_t>(moment.steady.time_since_epoch() / geometry.sample_period);
    const LinkPacket packet{first_link,
                            arrival.sender % 2U,
                            {arrival.boot, arrival.count.applied_to(taken)},
                            {first, first + arrival.samples + 1}};
    intake.take({link_datagram(rings.config, packet, first_link), {1, 1}}, moment);
    intake.caught_up(first_link.value, moment);
    rings.readable(first_link.value, {samples_of(due - 4).begin, samples_of(due + 4).end});
  }
}

}  // namespace

const Target packets_target{seeds, receive};

}  // namespace pluck::fuzz
