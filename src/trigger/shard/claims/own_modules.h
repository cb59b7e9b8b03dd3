#pragma once

#include <span>
#include <vector>

#include "core/config.h"
#include "trigger/model/rows.h"

namespace pluck {

/// So many windows, once for each of their modules, and their lengths added up.
struct WindowSum {
  int64_t windows = 0;
  int64_t samples = 0;

  void add(WindowSum more, int64_t sign = 1) {
    windows += sign * more.windows;
    samples += sign * more.samples;
  }
};

/// The modules of one shard's readout nodes. A row names those of all shards.
class OwnModules {
 public:
  OwnModules(const Config& config, std::span<const uint32_t> readouts) {
    for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
      size_ += is_own_.emplace_back(std::ranges::any_of(
          runs, [&](const LinkRun& run) { return std::ranges::binary_search(readouts, run.readout); }));
    }
  }

  int64_t size() const { return size_; }
  /// Of the whole detector.
  size_t of_all() const { return is_own_.size(); }

  bool contains(ModuleId module) const { return is_own_[module.value] != 0; }
  ModuleList of(const TriggerRow& row) const {
    ModuleList own;
    std::ranges::copy_if(row.modules, std::back_inserter(own),
                         [this](ModuleId module) { return contains(module); });
    return own;
  }
  int64_t count_in(const TriggerRow& row) const {
    int64_t count = 0;
    for (const ModuleId module : row.modules) {
      count += is_own_[module.value];
    }
    return count;
  }

 private:
  std::vector<uint8_t> is_own_;
  int64_t size_ = 0;
};

}  // namespace pluck
