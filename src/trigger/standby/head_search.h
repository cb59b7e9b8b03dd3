#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/lifetime.h"
#include "format/page.h"
#include "trigger/context.h"

namespace pluck {

/// Finds the head of the log on the storage nodes, for the first leader of a new etcd cluster (T8). It must
/// be started after that cluster's token has been read, when no earlier cluster can commit any more.
///
/// A page is written only when its predecessor is on two disks, and an epoch writes a second page only when
/// its opening page is committed. So the newest page that is not an opening page has every answered commit
/// behind it. The search hears from every node, but for those that an operator has declared gone.
class HeadSearch {
 public:
  struct Found {
    std::optional<BlobRef> head;  ///< On two disks.
    Epoch highest_epoch;
  };

  explicit HeadSearch(const TriggerContext& context);

  /// `gone` has the nodes that an operator has said not to wait for.
  std::optional<Found> advance(const std::set<StorageId>& gone);

  /// Whether the newest page could not be read after all. Then it takes a new search.
  bool has_failed() const { return has_failed_; }

  /// The nodes that it is waiting for.
  std::vector<StorageId> awaited(const std::set<StorageId>& gone) const;

 private:
  void on_survey(StorageId node, const PageSurvey& survey);
  void read_newest();

  BlobStore& blobs_;
  std::set<StorageId> unheard_;
  Epoch highest_epoch_;
  std::optional<LabelledBlob> newest_;
  bool reading_ = false;
  bool has_failed_ = false;
  std::optional<Bytes> newest_bytes_;
  std::vector<StorageId> retired_;  ///< According to the newest page.
  bool restoring_ = false;
  std::optional<Found> found_;
  Lifetime lifetime_;
};

}  // namespace pluck
