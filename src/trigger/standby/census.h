#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "format/page.h"
#include "log/log_scan.h"

namespace pluck {

/// Which folders hold this cluster's log, for the first leader of a new etcd cluster (S5).
///
/// The history that most folders agree with is the cluster's. One folder from elsewhere counts as an empty
/// disk. With more, or without a majority, no answer is safe, so nothing starts and nothing is written.
struct Census {
  /// Why each is not used, as the end of a sentence about its folder.
  std::map<StorageId, std::string> strangers;
  /// The latest that a folder of the cluster has. It has no eras if all are blank or of version 1.
  Lineage lineage;
  LogPlace reached;  ///< The furthest that the stamp of such a folder says was committed.
  std::map<StorageId, LogPosition> stamps;  ///< Of all such folders.
  /// Folders of version 1 that an Adoption has yet to prove.
  std::map<StorageId, LogPosition> unproven;
  std::optional<std::string> refusal;
};

/// The folders of the nodes that are `gone` have no vote, and stop nothing.
Census take_census(const std::map<StorageId, std::optional<PageSurvey>>& surveys,
                   const std::set<StorageId>& gone);

/// Finds the lineage that a new etcd cluster continues. Folders of version 1 have no identity, and are
/// adopted only if the newest page of each was written by a leader of the head's own chain. One without pages
/// must have a pack of a builder that the log names. A stamp that is older than the listed eras is looked up
/// in the log too. If it is not there, its node refuses the folder.
class Adoption {
 public:
  /// `head` is the newest page on the folders that are not strangers.
  Adoption(BlobStore& blobs, const Census& census, const std::optional<Page>& head);

  /// The answer, once it is known.
  std::optional<Result<Lineage>> poll();

 private:
  void sort_out_old_stamps(const Census& census);
  void prove(const Page& page);
  void prove_old_stamps(const PageHeader& page);
  void prove_version_1(const Page& page);
  void prove_packs(const Page& page);

  Lineage lineage_;
  std::map<StorageId, LogPosition> unproven_;
  std::vector<LogPosition> old_stamps_;
  std::string head_holder_;
  std::unique_ptr<LogScan> scan_;
};

}  // namespace pluck
