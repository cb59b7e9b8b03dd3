#include "storage/read_queue.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr size_t max_waiting = 4096;
/// A smaller share is kept by pauses.
constexpr double least_reads_at_once = 2;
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
  const double at_once = takes_data ? std::max(share_.reads(), least_reads_at_once) : ReadShare::most;
  while (!waiting_.empty() && static_cast<double>(under_way_) < at_once) {
    if (takes_data && now < pace_.ready_at()) {
      has_held_back_ = true;
      return std::min(pace_.ready_at(), takes_data_until_);
    }
    const auto next = waiting_.extract(waiting_.begin());
    round_ = next.key();
    ++under_way_;
    next.mapped().read([this, now, takes_data] {
      PLUCK_CHECK(under_way_ > 0);
      --under_way_;
      if (takes_data) {
        const Duration took = std::min<Duration>(world_.now() - now, longest_counted_read);
        pace_.spend(std::chrono::duration_cast<Duration>(took / share_.reads()), world_.now());
      }
    });
  }
  has_held_back_ = has_held_back_ || !waiting_.empty();
  return waiting_.empty() || !takes_data ? never : takes_data_until_;
}

}  // namespace pluck
