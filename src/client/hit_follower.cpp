#include "client/hit_follower.h"

namespace pluck {

Result<std::unique_ptr<HitFollower>> HitFollower::start(const Config& config, HitRequest request) {
  // A wrong request is told even if the cluster has never been up.
  PLUCK_TRY(links_by_finder(config, request.links));
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  Result<std::unique_ptr<HitCollector>> collector = HitCollector::start(**world, config, std::move(request));
  PLUCK_TRY(collector);
  return std::unique_ptr<HitFollower>(new HitFollower(std::move(*world), std::move(*collector)));
}

HitFollower::HitFollower(std::unique_ptr<SocketWorld> world, std::unique_ptr<HitCollector> collector)
    : world_(std::move(world)), collector_(std::move(collector)), thread_([this] { world_->run(*this); }) {}

HitFollower::~HitFollower() {
  world_->stop();
  thread_.join();
}

Result<std::optional<HitBatch>> HitFollower::next(Instant deadline) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_until(lock, deadline, [this] { return error_ || collector_->has_news(); })) {
    return std::nullopt;
  }
  if (error_) {
    return tl::unexpected(*error_);
  }
  HitBatch batch = collector_->take();
  lock.unlock();
  world_->post([] {});
  return batch;
}

void HitFollower::on_open(Peer peer) {
  const std::lock_guard lock(mutex_);
  collector_->on_open(peer);
}

void HitFollower::on_close(Peer peer) {
  const std::lock_guard lock(mutex_);
  collector_->on_close(peer);
}

bool HitFollower::on_message(Peer peer, const Message& message) {
  const std::lock_guard lock(mutex_);
  return collector_->on_message(peer, message);
}

Instant HitFollower::step() {
  const std::lock_guard lock(mutex_);
  const Instant next = collector_->step();
  error_ = collector_->reaches_nobody() ? no_finder_answers(world_->refusal()) : collector_->error();
  if (error_ || collector_->has_news()) {
    changed_.notify_all();
  }
  return next;
}

}  // namespace pluck
