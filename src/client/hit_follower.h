#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/hit_collector.h"
#include "net/socket_world.h"

namespace pluck {

/// Follows the finders' hits. It needs no run and no leader. If its batches are taken too slowly, the finders
/// drop their oldest slices, and it lists their time as `missed`.
class HitFollower final : private Machine {
 public:
  /// Does not wait for the cluster. `config` must outlive the follower.
  static Result<std::unique_ptr<HitFollower>> start(const Config& config, HitRequest request);
  ~HitFollower() override;

  /// Waits for news, and gives all since the last call. Nothing if the deadline, by
  /// std::chrono::steady_clock, came first. It fails if no finder has ever answered. Once one has, it waits
  /// for them without end.
  Result<std::optional<HitBatch>> next(Instant deadline = never);

 private:
  HitFollower(std::unique_ptr<SocketWorld> world, std::unique_ptr<HitCollector> collector);

  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

  std::unique_ptr<SocketWorld> world_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::unique_ptr<HitCollector> collector_;
  std::optional<Error> error_;
  std::thread thread_;
};

}  // namespace pluck
