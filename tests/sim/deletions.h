// Nothing that a record needs is deleted before both of the archive's folders have it (S8, S9).
//
// It looks at each committed order, and at each file that a storage node removes. What a record needs it
// takes from the ledger, so it depends neither on the leader's volumes nor on the packs' labels being right.
#pragma once

#include "sim/freed_log.h"

namespace pluck::sim {

class DeletionChecker {
 public:
  DeletionChecker(const Config& config, Cluster& cluster, const Copies& copies, const Ledger& ledger,
                  Findings& findings);

  /// Call it after each commit.
  void on_commit();
  /// For every record so far.
  void check_orders();
  /// The files of packs on all disks. It leaves out runs whose start was never committed or was given up,
  /// since no order may name those (S6).
  std::vector<std::string> pack_files(const RangeSet<VolumeId>& except = {}) const;

 private:
  void check_third_copy(const FreedPacks& ordered);
  LogPlace newest_page_on(StorageId node) const;
  void check_word_is_safe(StorageId node, const BlobId& blob);
  void check_removal(StorageId node, const std::string& file, const SimDisk::Contents& contents);
  void for_each_unarchived(const std::function<void(TriggerId, const BlobId&)>& visit) const;

  const Config& config_;
  Cluster& cluster_;
  const Copies& copies_;
  const Ledger& ledger_;
  Findings& findings_;
  FreedPacks checked_;
  FreedPacks vouched_;  ///< The last orders that waited for no page.
  FreedLogChecker log_{config_, cluster_, copies_, ledger_, findings_};
};

}  // namespace pluck::sim
