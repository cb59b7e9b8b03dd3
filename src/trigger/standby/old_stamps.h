// Folders whose stamp is older than the eras that the log lists. Such a folder is used only once the log's
// own pages have shown that it went through that stamp (S5).
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "log/log_scan.h"

namespace pluck {

Range<PageNumber> pages_that_may_prove(const LogPosition& stamp);
/// `page` must be part of the log.
bool proves(const PageHeader& page, const LogPosition& stamp);

/// Looks up the stamp of a node that is being reinstated. A cold start does that for every folder, but would
/// wait for the dead node that this one may have to stand in for.
///
/// What it finds is not logged, since no page can be written until then. Each trigger node looks for itself,
/// and once the folder has obeyed a leader, its stamp is a new one.
class OldStamps {
 public:
  explicit OldStamps(BlobStore& blobs) : blobs_(blobs) {}

  void look_at(StorageId node);
  /// Goes on with the lookups, and returns the lineage with the stamps that have been found. `head` is a
  /// committed page of that lineage.
  Lineage extend(Lineage lineage, const std::optional<BlobRef>& head);

 private:
  struct Lookup {
    LogPosition stamp;
    std::unique_ptr<LogScan> scan;
  };

  /// Returns whether it is over.
  bool advance(Lookup& lookup, const Lineage& lineage, const BlobRef& head);

  BlobStore& blobs_;
  std::set<StorageId> asked_;  ///< And not yet heard.
  std::map<StorageId, Lookup> lookups_;
  EraId era_;  ///< For which the scans and `proven_` hold.
  std::vector<LogPosition> proven_;
  Lifetime lifetime_;
};

}  // namespace pluck
