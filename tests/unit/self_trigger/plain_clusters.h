// The self-trigger's rule for clusters, written as it is stated, with all pulses at hand.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "self_trigger/clusterer.h"

namespace pluck {

inline std::vector<HitCluster> in_order(std::vector<HitCluster> clusters) {
  std::ranges::sort(clusters, {},
                    [](const HitCluster& one) { return std::pair(one.first.t, one.first.wire); });
  return clusters;
}

class PlainClusters {
 public:
  PlainClusters(const Geometry& detector, const std::vector<Pulse>& pulses,
                std::function<Duration(DetectorTime)> gap_at)
      : detector_(detector), gap_at_(std::move(gap_at)) {
    for (const Pulse& pulse : pulses) {
      cells_[{row_at(pulse.t).begin, module_of(pulse)}].push_back(pulse);
    }
  }

  std::vector<HitCluster> all() const {
    std::vector<HitCluster> clusters;
    std::set<Cell> seen;
    for (const auto& [cell, pulses] : cells_) {
      if (!seen.contains(cell)) {
        const std::set<Cell> group = reached_from(cell, [&](Cell one, Cell other) {
          return period_begin(one.first) == period_begin(other.first) || !is_cut(std::min(one, other));
        });
        seen.insert(group.begin(), group.end());
        clusters.push_back(sum_up(group));
      }
    }
    return in_order(std::move(clusters));
  }

 private:
  using Cell = std::pair<DetectorTime, int64_t>;

  int64_t module_of(const Pulse& pulse) const { return detector_.module_of(pulse.link(detector_)).value; }

  TimeRange row_at(DetectorTime time) const {
    const Duration gap = gap_at_(time);
    const DetectorTime end = period_begin(time) + search_period;
    DetectorTime begin = period_begin(time);
    while (begin + gap <= time && begin + 2 * gap <= end) {
      begin += gap;
    }
    return {begin, begin + 2 * gap <= end ? begin + gap : end};
  }

  std::vector<Cell> touching(Cell cell) const {
    std::vector<Cell> found;
    for (const DetectorTime row : {row_at(cell.first - 1ns).begin, cell.first, row_at(cell.first).end}) {
      for (int64_t module = cell.second - 1; module <= cell.second + 1; ++module) {
        if (cells_.contains({row, module})) {
          found.emplace_back(row, module);
        }
      }
    }
    return found;
  }

  std::set<Cell> reached_from(Cell start, const std::function<bool(Cell, Cell)>& links) const {
    std::set<Cell> group{start};
    for (std::vector<Cell> open{start}; !open.empty();) {
      const Cell cell = open.back();
      open.pop_back();
      for (const Cell& other : touching(cell)) {
        if (!group.contains(other) && links(cell, other)) {
          group.insert(other);
          open.push_back(other);
        }
      }
    }
    return group;
  }

  /// Whether what it is joined to within its period touches the period before.
  bool is_cut(Cell cell) const {
    const DetectorTime begin = period_begin(cell.first);
    const auto within = [&](Cell one, Cell other) {
      return one.first >= begin && other.first < begin + search_period;
    };
    return reached_from(cell, within).begin()->first < begin;
  }

  HitCluster sum_up(const std::set<Cell>& group) const {
    std::vector<Pulse> pulses;
    for (const Cell& cell : group) {
      pulses.insert(pulses.end(), cells_.at(cell).begin(), cells_.at(cell).end());
    }
    std::ranges::sort(pulses, {}, [](const Pulse& pulse) { return std::pair(pulse.t, pulse.wire); });
    HitCluster cluster{.first = pulses.front(), .hits = pulses.size()};
    std::map<int64_t, Pulse> strongest;
    for (const Pulse& pulse : pulses) {
      cluster.end = std::max(cluster.end, pulse.t + (pulse.later_samples + 1) * detector_.sample_period);
      Pulse& kept = strongest.try_emplace(module_of(pulse), pulse).first->second;
      kept = pulse.charge > kept.charge ? pulse : kept;
    }
    cluster.first_module = ModuleId(strongest.begin()->first);
    for (const auto& [module, pulse] : strongest) {
      cluster.strongest.push_back(pulse);
    }
    return cluster;
  }

  Geometry detector_;
  std::function<Duration(DetectorTime)> gap_at_;
  std::map<Cell, std::vector<Pulse>> cells_;
};

}  // namespace pluck
