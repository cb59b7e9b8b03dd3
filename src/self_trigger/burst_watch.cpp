#include "self_trigger/burst_watch.h"

namespace pluck {

bool BurstWatch::add(const Pulse& first, uint32_t dump_clusters) {
  forget_before(first.t - burst_span);
  if (dump_clusters == 0 || first.t < begin_) {
    return false;
  }
  if (const uint32_t most = detector_.links() == 1 ? dump_clusters : (dump_clusters + 1) / 2;
      std::exchange(most_of_link_, most) != most) {
    count_ = 0;
    for (const auto& [link, wires] : of_link_) {
      count_ += std::min(wires, most);
    }
  }
  const auto [latest, is_new] = latest_.try_emplace(first.wire, first.t);
  if (is_new) {
    change(first.wire, 1);
  }
  by_time_.erase({latest->second, first.wire});
  latest->second = std::max(latest->second, first.t);
  by_time_.emplace(latest->second, first.wire);
  return count_ >= dump_clusters;
}

void BurstWatch::forget_before(DetectorTime time) {
  begin_ = std::max(begin_, time);
  for (; !by_time_.empty() && by_time_.begin()->first < begin_; by_time_.erase(by_time_.begin())) {
    latest_.erase(by_time_.begin()->second);
    change(by_time_.begin()->second, -1);
  }
}

void BurstWatch::change(uint32_t wire, int by) {
  uint32_t& wires = of_link_[wire / detector_.channels];
  count_ -= std::min(wires, most_of_link_);
  wires += by;
  count_ += std::min(wires, most_of_link_);
}

}  // namespace pluck
