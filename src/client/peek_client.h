#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/node_list.h"
#include "client/peeker.h"

namespace pluck {

/// Peeks at the readout nodes' buffers, for any number of threads. It needs no run and no leader, and nothing
/// is claimed, logged or stored. Deadlines are of std::chrono::steady_clock.
class PeekClient final : private Machine {
 public:
  /// With the place of the request in its batch. It is called on the client's thread, once for each request
  /// and in any order. It must not block for long, or call this class.
  using Done = std::function<void(size_t, PeekResult)>;

  /// send() waits while this many peeks, or this many bytes of their samples, are open.
  static constexpr uint64_t max_open_peeks = 1U << 16;
  static constexpr uint64_t max_open_bytes = 256U << 20;

  /// Does not wait for the cluster. `config` must outlive the client.
  static Result<std::unique_ptr<PeekClient>> start(const Config& config);
  /// Peeks that are still open end with an error.
  ~PeekClient() override;

  /// Waits for the samples.
  PeekResult peek(PeekRequest request);
  /// Queues the batch, and then waits while too much is open. False if the deadline came first; the batch is
  /// queued all the same.
  bool send(std::vector<PeekRequest> batch, Done done, Instant deadline = never);
  /// Waits until no peek is open. False if the deadline came first.
  bool drain(Instant deadline = never);

 private:
  PeekClient(std::unique_ptr<SocketWorld> world, const Config& config);

  void on_open(Peer peer) override { peeker_.on_open(peer); }
  void on_close(Peer peer) override { peeker_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override { return peeker_.on_message(peer, message); }
  Instant step() override;
  uint64_t bytes_of(const PeekRequest& request) const;

  struct Load {
    uint64_t peeks = 0;
    uint64_t bytes = 0;
  };

  const Config& config_;
  std::unique_ptr<SocketWorld> world_;
  NodeList nodes_;
  Peeker peeker_;
  Load ended_;  ///< Since the last step.

  std::mutex mutex_;
  std::condition_variable changed_;
  Load open_;
  std::thread thread_;
};

}  // namespace pluck
