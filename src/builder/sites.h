#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/config.h"
#include "format/builder_messages.h"

namespace pluck {

/// Where the parts of a batch are best made. A readout host with builders is a site, since they can read its
/// rings and keep a copy beside them. All other readout hosts are one site together: their samples cross the
/// network whoever pulls them, and one large pack costs less than many small ones.
class Sites {
 public:
  Sites(const Config& config, const Node& self);

  /// The job's links, by site.
  std::map<uint32_t, RangeSet<LinkId>> cut(const Job& job) const;
  /// This builder if it is at the site or the site has none. Otherwise the site's builders take turns.
  uint32_t builder_for(uint32_t site, uint64_t turn) const;

  /// Who is to pull the samples of a relieved builder's host. Each of the others stands in for only one such
  /// host while there are enough of them, and all builders agree on which. So the stalls of two slow hosts do
  /// not add up, and their replies do not meet at one port. This builder is the first choice, and a spared
  /// one none.
  uint32_t stand_in_for(uint32_t builder, const Job& job) const;

  /// The storage nodes on the hosts of the builders that the job names as slow.
  std::vector<StorageId> storage_on_slow_hosts(const Job& job) const;

  /// The nodes on this builder's host and on the hosts that share a module with it.
  std::span<const uint32_t> neighbour_readouts() const { return neighbour_readouts_; }
  std::span<const uint32_t> neighbour_builders() const { return neighbour_builders_; }

 private:
  void find_neighbours(const Config& config, const Node& self);

  uint32_t self_;
  std::vector<std::vector<LinkRun>> link_runs_;
  std::vector<uint32_t> site_of_;                ///< By readout node.
  std::vector<std::vector<uint32_t>> builders_;  ///< By site. The first site is the one that has none.
  std::vector<std::vector<StorageId>> storage_;  ///< By builder.
  std::vector<uint32_t> neighbour_readouts_;
  std::vector<uint32_t> neighbour_builders_;
};

}  // namespace pluck
