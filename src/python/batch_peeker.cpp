#include "python/batch_peeker.h"

namespace pluck {

void PeekBatch::put(size_t place, PeekResult result) {
  const std::lock_guard lock(mutex_);
  results_[place] = std::move(result);
  if (--open_ == 0) {
    ended_.notify_all();
  }
}

bool PeekBatch::wait(Instant deadline) {
  return wait_interruptibly(deadline, [this](Instant until) {
    std::unique_lock lock(mutex_);
    return ended_.wait_until(lock, until, [this] { return open_ == 0; });
  });
}

std::vector<PeekResult> PeekBatch::take() {
  const std::lock_guard lock(mutex_);
  PLUCK_CHECK(open_ == 0);
  return std::exchange(results_, {});
}

std::shared_ptr<PeekBatch> BatchPeeker::send(std::vector<PeekRequest> requests) {
  auto batch = std::make_shared<PeekBatch>(requests.size());
  const auto put = [batch](size_t place, PeekResult result) { batch->put(place, std::move(result)); };
  if (!client_->send(std::move(requests), put, Instant{})) {
    wait_interruptibly(never, [this](Instant until) { return client_->send({}, nullptr, until); });
  }
  return batch;
}

}  // namespace pluck
