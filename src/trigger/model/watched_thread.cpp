#include "trigger/model/watched_thread.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr Duration longest_standstill = 500ms;
/// With more time between two steps the parent was held up itself, and perhaps the whole process.
constexpr Duration longest_step = 25ms;

}  // namespace

void WatchedThread::give(Branch::Work work) {
  ++given_;
  branch_->post([this, work = std::move(work)]() mutable {
    work();
    done_.fetch_add(1, std::memory_order_relaxed);
  });
}

void WatchedThread::watch(Instant now) {
  const Duration elapsed = std::min(now - std::exchange(watched_at_, now), longest_step);
  const uint64_t before = std::exchange(seen_done_, done_.load(std::memory_order_relaxed));
  stood_still_ = seen_done_ == before && seen_done_ < given_ ? stood_still_ + elapsed : 0ns;
}

bool WatchedThread::is_hung() const {
  return stood_still_ >= longest_standstill;
}

}  // namespace pluck
