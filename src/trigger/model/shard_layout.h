#pragma once

#include <vector>

#include "core/config.h"

namespace pluck {

inline constexpr uint32_t most_shards = 8;

/// The part of the detector that one shard owns. All lists ascend.
struct ShardBlock {
  std::vector<uint32_t> groups;
  std::vector<ModuleId> modules;
  std::vector<uint32_t> readouts;
  uint32_t shards = 1;  ///< How many there are in all.
};

/// Deals the readout groups out to shards, in blocks of about as many modules. A Keep replaces all of a
/// node's claims, so groups that have a host in common stay together.
class ShardLayout {
 public:
  /// It has from one to `most` shards.
  ShardLayout(const Config& config, uint32_t most);

  uint32_t size() const { return blocks_.size(); }
  const ShardBlock& operator[](uint32_t shard) const { return blocks_[shard]; }
  uint32_t of(ModuleId module) const { return shard_of_[module.value]; }

 private:
  std::vector<ShardBlock> blocks_;
  std::vector<uint8_t> shard_of_;
};

/// The most threads that a trigger node with so many cores gives to shards. With few hosts it is one, or
/// none on a small machine.
uint32_t shard_threads(const Config& config, uint32_t cores);

}  // namespace pluck
