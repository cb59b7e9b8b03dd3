#include "link/udp_sender.h"

#include <unistd.h>

#include <future>
#include <random>
#include <thread>

#include "core/waveform.h"
#include "format/link_packet.h"
#include "link/link_port.h"
#include "ring/frame.h"
#include "ring/host_time.h"

namespace pluck {
namespace {

/// Packets grow to fill the MTU, unless that would delay their samples by more than this.
constexpr Duration longest_packet = 5ms;
constexpr size_t jumbo_mtu = 9000;
constexpr Duration shortest_sleep = 1ms;
constexpr Duration misstamp_lead = 90ms;

struct Plan {
  UdpAddress to;
  SampleRecipe recipe;
  int64_t samples = 0;  ///< In each packet.
  size_t packet_bytes = 0;
  size_t packets_per_call = 1;
};

/// Whole frames where they fit, and otherwise parts of one.
Result<Plan> make_plan(const Config& config, uint32_t readout, const SenderOptions& options) {
  const Result<UdpAddress> to = link_port_to_reach(config, readout);
  PLUCK_TRY(to);
  const Result<size_t> route_mtu = mtu_towards(*to);
  PLUCK_TRY(route_mtu);
  const size_t mtu = options.mtu != 0 ? options.mtu : std::min(*route_mtu, jumbo_mtu);
  const Geometry& geometry = config.detector;
  const auto frames =
      static_cast<int64_t>((mtu - udp_header_bytes - link_packet_overhead) / geometry.frame_bytes());
  const Result<SampleRecipe> recipe = load_recipe(config);
  PLUCK_TRY(recipe);
  Plan plan{.to = *to, .recipe = *recipe};
  if (frames > 0) {
    plan.samples = std::clamp<int64_t>(longest_packet / geometry.frame_period(), 1, frames) * frame_samples;
  } else {
    plan.samples = samples_fitting_mtu(geometry, mtu);
  }
  plan.packet_bytes = link_packet_overhead + plan.samples * geometry.sample_bytes();
  if (options.batched && plan.packet_bytes + udp_header_bytes <= *route_mtu) {
    plan.packets_per_call = std::min(max_link_packet_bytes / plan.packet_bytes, UdpSocket::max_segments);
  }
  return plan;
}

/// One thread's links, from one socket.
class Sender {
 public:
  Sender(const Config& config, const Plan& plan, const Mistreatment& mistreatment,
         std::span<const LinkId> links, UdpSocket socket)
      : config_(config),
        plan_(plan),
        mistreatment_(mistreatment),
        socket_(std::move(socket)),
        board_(::getpid()),
        dice_(config.simulation.seed + links.front().value),
        batch_(plan.packets_per_call * plan.packet_bytes) {
    for (const LinkId link : links) {
      links_.push_back({link});
    }
  }

  Result<> run(DetectorTime end) {
    const Geometry& geometry = config_.detector;
    const int64_t most = plan_.samples * std::max<int64_t>(plan_.packets_per_call, 8);
    HostTime booted_at;
    for (SampleIndex first;;) {
      const HostTime host = HostTime::now();
      if (host.clock >= end) {
        return {};
      }
      const DetectorTime now = host.clock + config_.links.clock_offset;
      // At the start, after a step of the host's clock, or after a long pause.
      if (host.has_stepped_since(booted_at) ||
          now - geometry.time_of(first + plan_.samples) > config_.buffer) {
        booted_at = host;
        first = start_of_frame(geometry.sample_from(now));
        reboot(first);
      }
      const int64_t due = std::min((geometry.sample_from(now) - first) / plan_.samples * plan_.samples, most);
      for (Link& link : links_) {
        PLUCK_TRY(send_all(link, {first, first + due}));
      }
      first = first + std::max<int64_t>(due, 0);
      if (due < most) {
        std::this_thread::sleep_for(std::max(geometry.time_of(first + plan_.samples) - now, shortest_sleep));
      }
    }
  }

 private:
  struct Link {
    LinkId id;
    std::optional<SampleRange> delayed;
  };

  void reboot(SampleIndex first) {
    ++boot_;
    boot_began_ = first;
    for (Link& link : links_) {
      link.delayed.reset();
    }
  }

  bool happens(double chance) { return chance > 0 && std::bernoulli_distribution(chance)(dice_); }

  Result<> send_all(Link& link, SampleRange samples) {
    for (SampleIndex first = samples.begin; first < samples.end; first = first + plan_.samples) {
      const SampleRange range{first, first + plan_.samples};
      if (!link.delayed && happens(mistreatment_.reorder)) {
        link.delayed = range;
        continue;
      }
      PLUCK_TRY(mistreat(link.id, range));
      if (const std::optional<SampleRange> delayed = std::exchange(link.delayed, std::nullopt)) {
        PLUCK_TRY(mistreat(link.id, *delayed));
      }
    }
    return flush();  // A batch is steered by its first packet, so it has those of one link only.
  }

  Result<> mistreat(LinkId link, SampleRange range) {
    if (happens(mistreatment_.loss)) {
      return {};
    }
    PLUCK_TRY(add(link, range));
    return happens(mistreatment_.duplicate) ? add(link, range) : Result<>();
  }

  Result<> add(LinkId link, SampleRange range) {
    const Geometry& geometry = config_.detector;
    const std::span<std::byte> datagram = std::span(batch_).subspan(used_, plan_.packet_bytes);
    const std::span<std::byte> samples =
        datagram.subspan(sizeof(LinkPacketHeader), range.size() * geometry.sample_bytes());
    simulate_samples(plan_.recipe, geometry, link, range, samples);
    const int64_t lead =
        happens(mistreatment_.misstamp) ? geometry.frames_in(misstamp_lead) * frame_samples : 0;
    seal_link_packet(datagram, geometry,
                     {link,
                      board_,
                      {boot_, static_cast<uint64_t>(range.begin - boot_began_)},
                      {range.begin + lead, range.end + lead}});
    if (happens(mistreatment_.damage)) {
      samples.front() ^= std::byte{1};
    }
    used_ += datagram.size();
    return used_ == batch_.size() ? flush() : Result<>();
  }

  Result<> flush() {
    const ByteView bytes = std::span(batch_).first(std::exchange(used_, 0));
    return bytes.empty() ? Result<>() : socket_.send(plan_.to, bytes, plan_.packet_bytes);
  }

  const Config& config_;
  const Plan& plan_;
  Mistreatment mistreatment_;
  UdpSocket socket_;
  uint64_t board_;
  uint64_t boot_ = 0;
  SampleIndex boot_began_;
  std::mt19937_64 dice_;
  std::vector<Link> links_;
  std::vector<std::byte> batch_;
  size_t used_ = 0;
};

}  // namespace

Result<> send_links(const Config& config, uint32_t readout, const SenderOptions& options, DetectorTime end) {
  const Result<Plan> plan = make_plan(config, readout, options);
  PLUCK_TRY(plan);
  const std::vector<LinkId> links = config.links_of_readout(readout);
  const size_t threads = std::min(threads_for(config.detector, links.size()), links.size());
  std::vector<std::future<Result<>>> shares;
  for (size_t thread = 0; thread < threads; ++thread) {
    const size_t first = links.size() * thread / threads;
    const auto share = std::span(links).subspan(first, links.size() * (thread + 1) / threads - first);
    shares.push_back(std::async(std::launch::async, [&, share] {
      return UdpSocket::open().and_then([&](UdpSocket socket) {
        return Sender(config, *plan, options.mistreatment, share, std::move(socket)).run(end);
      });
    }));
  }
  for (std::future<Result<>>& share : shares) {
    PLUCK_TRY(share.get());
  }
  return {};
}

}  // namespace pluck
