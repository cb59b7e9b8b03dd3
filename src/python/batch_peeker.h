#pragma once

#include "client/peek_client.h"
#include "python/waiting.h"

namespace pluck {

/// Peeks that were sent together. The network's thread fills it, and never runs Python code.
class PeekBatch {
 public:
  explicit PeekBatch(size_t size) : results_(size), open_(size) {}

  void put(size_t place, PeekResult result);
  /// Whether all have ended.
  bool wait(Instant deadline);
  /// Once they have.
  std::vector<PeekResult> take();

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  std::vector<PeekResult> results_;
  size_t open_;
};

/// For any number of threads, which do not hold the interpreter's lock.
class BatchPeeker {
 public:
  explicit BatchPeeker(SharedTarget target)
      : target_(std::move(target)), client_(or_raise(PeekClient::start(target_->config))) {}

  const Config& config() const { return target_->config; }
  /// It waits while too much is open.
  std::shared_ptr<PeekBatch> send(std::vector<PeekRequest> requests);

 private:
  SharedTarget target_;
  std::unique_ptr<PeekClient> client_;
};

}  // namespace pluck
