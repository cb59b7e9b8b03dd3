#include "storage/read_queue.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr size_t max_waiting = 4096;
constexpr size_t reads_at_rest = 64;
constexpr size_t reads_beside_writes = 2;
/// Beside writes, a read is under way for one part in this many of the time.
constexpr int time_share = 4;
/// So that one read that stalls does not stop the others for longer still.
constexpr Duration longest_counted_read = 10ms;
/// A node takes data for this long after a write. At a lower rate of writes, reads fill the gaps.
constexpr Duration write_memory = 20ms;

}  // namespace

bool ReadQueue::add(Peer peer, Read read) {
  if (waiting_.size() >= max_waiting) {
    return false;
  }
  uint64_t& next_round = next_rounds_[peer];
  next_round = std::max(next_round, round_);
  waiting_.emplace(next_round++, Waiting{peer, std::move(read)});
  return true;
}

void ReadQueue::on_close(Peer peer) {
  if (next_rounds_.erase(peer) > 0) {
    std::erase_if(waiting_, [peer](const auto& entry) { return entry.second.peer == peer; });
  }
}

Instant ReadQueue::step(bool is_writing) {
  const Instant now = world_.now();
  if (is_writing) {
    takes_data_until_ = now + write_memory;
  }
  const bool takes_data = now < takes_data_until_;
  while (!waiting_.empty() && under_way_ < (takes_data ? reads_beside_writes : reads_at_rest)) {
    if (takes_data && now < pace_.ready_at()) {
      return std::min(pace_.ready_at(), takes_data_until_);
    }
    const auto next = waiting_.extract(waiting_.begin());
    round_ = next.key();
    ++under_way_;
    next.mapped().read([this, now, takes_data] {
      PLUCK_CHECK(under_way_ > 0);
      --under_way_;
      if (takes_data) {
        pace_.spend(std::min<Duration>(world_.now() - now, longest_counted_read) * time_share, world_.now());
      }
    });
  }
  return waiting_.empty() || !takes_data ? never : takes_data_until_;
}

}  // namespace pluck
