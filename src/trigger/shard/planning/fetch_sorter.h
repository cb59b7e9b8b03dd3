#pragma once

#include "trigger/model/planning.h"
#include "trigger/model/shard_layout.h"

namespace pluck {

/// Takes one shard's parts out of the triggers that it is to fetch, and sorts them into FetchBatches by their
/// terms.
class FetchSorter {
 public:
  FetchSorter(const Geometry& detector, const ShardBlock& block);

  std::vector<FetchBatch> batches_of(std::span<const FetchOrder> orders);

 private:
  void add(const FetchOrder& order, uint32_t place, FetchBatch& batch);

  Geometry detector_;
  std::vector<uint8_t> is_own_;  ///< By module.
  std::vector<ModuleId> own_;    ///< Of the row in hand.
};

}  // namespace pluck
