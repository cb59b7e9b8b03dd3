#include "client/peek_client.h"

#include <future>

namespace pluck {

Result<std::unique_ptr<PeekClient>> PeekClient::start(const Config& config) {
  Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  return std::unique_ptr<PeekClient>(new PeekClient(std::move(*world), config));
}

PeekClient::PeekClient(std::unique_ptr<SocketWorld> world, const Config& config)
    : config_(config),
      world_(std::move(world)),
      nodes_(*world_, config),
      peeker_(*world_, config, [this](NodeId node) { return world_->objection_of(node); }),
      thread_([this] { world_->run(*this); }) {}

PeekClient::~PeekClient() {
  world_->post([this] {
    peeker_.give_up();
    world_->stop();
  });
  thread_.join();
}

PeekResult PeekClient::peek(PeekRequest request) {
  const auto promise = std::make_shared<std::promise<PeekResult>>();
  std::future<PeekResult> future = promise->get_future();
  send({std::move(request)}, [promise](size_t, PeekResult result) { promise->set_value(std::move(result)); });
  return future.get();
}

uint64_t PeekClient::bytes_of(const PeekRequest& request) const {
  return request.checked_bytes(config_.detector).value_or(0);
}

bool PeekClient::send(std::vector<PeekRequest> batch, Done done, Instant deadline) {
  uint64_t bytes = 0;
  for (const PeekRequest& request : batch) {
    bytes += bytes_of(request);
  }
  std::unique_lock lock(mutex_);
  open_.peeks += batch.size();
  open_.bytes += bytes;
  lock.unlock();
  world_->post([this, batch = std::move(batch), done = std::make_shared<Done>(std::move(done))]() mutable {
    for (size_t place = 0; place < batch.size(); ++place) {
      const auto end = [this, done, place, size = bytes_of(batch[place])](PeekResult result) {
        (*done)(place, std::move(result));
        ++ended_.peeks;
        ended_.bytes += size;
      };
      peeker_.peek(std::move(batch[place]), end);
    }
  });
  lock.lock();
  return changed_.wait_until(lock, deadline,
                             [this] { return open_.peeks < max_open_peeks && open_.bytes < max_open_bytes; });
}

bool PeekClient::drain(Instant deadline) {
  std::unique_lock lock(mutex_);
  return changed_.wait_until(lock, deadline, [this] { return open_.peeks == 0; });
}

Instant PeekClient::step() {
  if (nodes_.follow()) {
    for (const Node& node : config_.nodes_of(Role::readout)) {
      peeker_.on_close(peer_of(node));
    }
  }
  const Instant next = peeker_.step();
  if (ended_.peeks > 0) {
    const std::lock_guard lock(mutex_);
    open_.peeks -= std::exchange(ended_.peeks, 0);
    open_.bytes -= std::exchange(ended_.bytes, 0);
    changed_.notify_all();
  }
  return next;
}

}  // namespace pluck
