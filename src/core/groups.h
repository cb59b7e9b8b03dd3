// Work is planned, queued and admitted by group, so that a slow or dead host delays only its own modules.
#pragma once

#include <string>
#include <vector>

#include "core/config.h"

namespace pluck {

/// Modules that have the same readout hosts, or nearly so. Groups may have hosts in common. All lists ascend.
struct ReadoutGroup {
  std::vector<ModuleId> modules;
  std::vector<uint32_t> readouts;  ///< The nodes that serve those modules, by Node::index.
  std::vector<std::string> hosts;  ///< Theirs.
  std::vector<uint32_t> builders;  ///< The builders on those hosts, by Node::index. There may be none.
};

/// Each module is in one group. There are few groups, since each costs the leader a batch for every tick.
class ReadoutGroups {
 public:
  explicit ReadoutGroups(const Config& config);

  uint32_t size() const { return groups_.size(); }
  const ReadoutGroup& operator[](uint32_t group) const { return groups_[group]; }
  auto begin() const { return groups_.begin(); }
  auto end() const { return groups_.end(); }
  uint32_t of(ModuleId module) const { return group_of_[module.value]; }

 private:
  std::vector<ReadoutGroup> groups_;
  std::vector<uint32_t> group_of_;
};

}  // namespace pluck
