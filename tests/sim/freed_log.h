// The log is freed only as far as nobody needs the storage nodes for it (S10).
//
// It looks at each committed order to free pages, and at each file of pages that a storage node removes.
#pragma once

#include "sim/ledger.h"

namespace pluck::sim {

/// Or on all that are in service.
bool is_on_three_nodes(const Copies& copies, const LoggedPage& page);

class FreedLogChecker {
 public:
  FreedLogChecker(const Config& config, Cluster& cluster, const Copies& copies, const Ledger& ledger,
                  Findings& findings)
      : config_(config), cluster_(cluster), copies_(copies), ledger_(ledger), findings_(findings) {}

  void on_commit();
  void check_removal(StorageId node, const std::string& file, std::set<BlobId> blobs);

 private:
  void check_freed(const LoggedPage& page);
  void check_stretches(const RangeSet<PageNumber>& fresh);
  void check_kept(std::span<const LoggedPage> kept);
  void check_third_copy(PageNumber freed);

  const Config& config_;
  Cluster& cluster_;
  const Copies& copies_;
  const Ledger& ledger_;
  Findings& findings_;
  size_t checked_ = 0;  ///< How many pages.
  size_t vouched_ = 0;  ///< The same, when their deletion last waited for no page.
  RangeSet<PageNumber> checked_stretches_;
  RangeSet<PageNumber> vouched_stretches_;
  std::set<BlobId> ever_freed_;
};

}  // namespace pluck::sim
