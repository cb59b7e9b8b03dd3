#pragma once

#include <atomic>
#include <memory>

#include "net/world.h"

namespace pluck {

/// A Branch whose parent can tell that it has stopped doing what it is given.
class WatchedThread {
 public:
  explicit WatchedThread(std::unique_ptr<Branch> branch) : branch_(std::move(branch)) {}
  WatchedThread(const WatchedThread&) = delete;
  WatchedThread& operator=(const WatchedThread&) = delete;
  ~WatchedThread() { branch_->stop(); }

  Branch* operator->() const { return branch_.get(); }

  /// As Branch::post().
  void give(Branch::Work work);
  /// Call it in each of the parent's steps.
  void watch(Instant now);
  /// Whether it has long finished nothing of what it was given, while the parent ran.
  bool is_hung() const;

 private:
  std::unique_ptr<Branch> branch_;
  uint64_t given_ = 0;
  std::atomic<uint64_t> done_ = 0;  ///< Only a sign of life: no memory is handed over by it.
  uint64_t seen_done_ = 0;
  Instant watched_at_;
  Duration stood_still_{};
};

}  // namespace pluck
