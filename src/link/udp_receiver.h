// Writes the link packets that come to a link node's port into its rings, on threads of its own.
#pragma once

#include <thread>

#include "link/fragment_limits.h"
#include "link/link_port.h"
#include "link/packet_intake.h"
#include "link/team_work.h"

namespace pluck {

class UdpReceiver {
 public:
  /// attach_block() has accepted `memory`. The threads run until the receiver is destroyed.
  UdpReceiver(const Config& config, uint32_t readout, const RingLayout& layout, Memory memory,
              const CurrentHolds* holds, LinkPort port);

  /// Counts what the kernel has dropped, follows its settings, and now and then logs the losses. Call it a
  /// few times a second.
  void count_losses();

 private:
  /// From the sockets of these threads.
  void receive(Range<size_t> threads, const GoOn& go_on);
  bool receive_batch(size_t socket, ReceiveBatch& batch);
  void log_losses();
  void follow_fragment_limits();

  const Config& config_;
  uint32_t readout_;
  size_t links_;
  size_t most_threads_;
  std::span<const LinkHealth> health_;
  LinkPort port_;
  PacketIntake intake_;
  Duration nap_;
  std::atomic<bool> is_joining_ = true;

  std::vector<uint32_t> drops_;  ///< By socket, as last counted.
  uint64_t fragment_failures_;
  std::optional<FragmentLimits> fragment_limits_;
  std::array<uint64_t, link_count_names.size()> logged_{};
  Instant log_at_;

  std::vector<std::jthread> threads_;
};

}  // namespace pluck
