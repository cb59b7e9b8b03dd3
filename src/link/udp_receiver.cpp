#include "link/udp_receiver.h"

#include <spdlog/spdlog.h>

#include "format/link_packet.h"
#include "link/frame_sorter.h"
#include "link/udp_socket.h"

namespace pluck {
namespace {

constexpr Duration expiry_interval = 1ms;
constexpr Duration report_interval = 5s;

class Receiver {
 public:
  Receiver(const Config& config, const LinkRings& rings) : geometry_(config.detector), links_(rings.links()) {
    for (size_t index = 0; index < links_.size(); ++index) {
      sorters_.emplace_back(rings.writer(index), geometry_, config.links.reorder, counts_);
    }
  }

  [[noreturn]] void run(UdpSocket& socket) {
    for (;;) {
      const Instant before = std::chrono::steady_clock::now();
      const std::span<const ByteView> datagrams = socket.receive();
      const Moment moment{std::chrono::steady_clock::now(), std::chrono::system_clock::now()};
      for (const ByteView datagram : datagrams) {
        take(datagram, moment);
      }
      report(moment.now);
      // Only an empty queue shows that a frame had not come by `before`, however long this process was held
      // up.
      if (datagrams.size() < UdpSocket::max_batch) {
        expire({before, moment.clock});
        socket.wait(is_waiting_ ? expiry_interval : report_interval);
      }
    }
  }

 private:
  void take(ByteView datagram, Moment moment) {
    const auto packet = parse_link_packet(datagram, geometry_);
    if (!packet) {
      refuse(packet.error());
      return;
    }
    const auto link = std::ranges::lower_bound(links_, packet->link);
    if (link == links_.end() || *link != packet->link) {
      refuse("its link is not one of this node's");
      return;
    }
    FrameSorter& sorter = sorters_[link - links_.begin()];
    const size_t frame_bytes = geometry_.frame_bytes();
    FrameIndex frame = frame_of(packet->range.begin);
    for (ByteView rest = packet->samples; !rest.empty(); rest = rest.subspan(frame_bytes), ++frame) {
      sorter.add(frame, rest.first(frame_bytes), moment);
    }
    is_waiting_ = is_waiting_ || sorter.is_waiting();
  }

  void refuse(std::string_view cause) {
    ++refused_;
    last_refusal_ = cause;
  }

  void expire(Moment moment) {
    if (is_waiting_ && moment.now >= expire_at_) {
      expire_at_ = moment.now + expiry_interval;
      for (FrameSorter& sorter : sorters_) {
        sorter.expire(moment);
      }
      is_waiting_ = std::ranges::any_of(sorters_, &FrameSorter::is_waiting);
    }
  }

  void report(Instant now) {
    if (now < report_at_) {
      return;
    }
    report_at_ = now + report_interval;
    if (const FrameCounts counts = std::exchange(counts_, {});
        counts.lost + counts.stale + counts.early > 0) {
      spdlog::warn("frames: {} written, {} lost, {} repeated or too late, {} ahead of this host's clock",
                   counts.written, counts.lost, counts.stale, counts.early);
    }
    if (refused_ > 0) {
      spdlog::warn("dropped {} datagrams, the last because {}", std::exchange(refused_, 0), last_refusal_);
    }
  }

  Geometry geometry_;
  std::span<const LinkId> links_;
  FrameCounts counts_;  ///< Since the last report, as is refused_.
  uint64_t refused_ = 0;
  std::string_view last_refusal_;
  std::vector<FrameSorter> sorters_;
  bool is_waiting_ = false;
  Instant expire_at_;
  Instant report_at_;
};

}  // namespace

Result<> receive_links(const Config& config, uint32_t readout, LinkRings& rings) {
  Receiver receiver(config, rings);
  const Result<std::unique_ptr<UdpSocket>> socket = UdpSocket::listen(config, readout);
  PLUCK_TRY(socket);
  PLUCK_TRY(rings.announce());
  spdlog::info("receiving {} links on the UDP port {}, with a queue of {} bytes", rings.links().size(),
               (*socket)->name(), (*socket)->queue_bytes());
  receiver.run(**socket);
}

}  // namespace pluck
