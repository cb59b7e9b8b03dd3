#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/lifetime.h"
#include "format/trigger_messages.h"
#include "trigger/context.h"
#include "trigger/standby/census.h"
#include "trigger/standby/end_verdict.h"

namespace pluck {

/// Finds the head of the log on the storage nodes, for the first leader of a new etcd cluster (T8). It must
/// be started after that cluster's token has been read, when no earlier cluster can commit any more.
///
/// A page is written only when its predecessor is on two disks, and an epoch writes a second page only when
/// its opening page is committed. So the newest page that is not an opening page has every answered commit
/// behind it, unless too many disks are lost (T9). Then the search changes nothing on any disk, so the real
/// end is still found if those disks come back. It hears from every node, but for those that an operator has
/// declared gone, and takes a folder of another history for an empty one.
class HeadSearch {
 public:
  /// What operators have said.
  struct Consent {
    std::set<StorageId> gone;       ///< Nodes not to wait for.
    std::optional<BlobId> salvage;  ///< The page to go on from, although the log may have gone further.
  };
  struct Found {
    std::optional<BlobRef> head;  ///< On two disks, unless it is salvaged.
    Epoch epoch;                  ///< For the next leader.
    Lineage lineage;              ///< With a new era.
    /// The latest run of the log that the folders had, if they have all been emptied on purpose.
    std::optional<RunNumber> emptied_after;
  };

  /// A doubt in which the bookmarks show that no page is missing, so that no trigger can get a second record.
  struct WholeEnd {
    BlobId last_page;
    Epoch epoch;  ///< Of the salvage that goes on from it.

    /// Whether a leader in that epoch goes on from this salvage, and not from a later one.
    bool is_behind(Epoch leader, const std::optional<BlobRef>& head) const;
  };

  /// `lost_head` is the epoch of a living etcd cluster whose head no storage node has. That ends in doubt.
  HeadSearch(const TriggerContext& context, std::optional<Epoch> lost_head);

  std::optional<Found> advance(const Consent& consent);
  /// Whether all nodes that have answered were started after `pluck down`, and none after a power cut.
  bool follows_down() const;
  bool has_found() const { return found_.has_value(); }
  /// Set if it has heard all and cannot tell.
  const std::optional<UnknownEnd>& doubt() const { return doubt_; }
  const std::optional<WholeEnd>& whole_end() const { return whole_end_; }
  /// Set if it has heard all, and the folders do not belong together.
  const std::optional<std::string>& refusal() const { return refusal_; }

  /// Whether it takes a new search: the newest page could not be read after all, or a doubt or a refusal has
  /// grown old.
  bool is_spent() const;

  /// The nodes that it is waiting for.
  std::vector<StorageId> awaited(const std::set<StorageId>& gone) const;
  bool has_page() const { return page_.has_value(); }

 private:
  std::optional<LabelledBlob> newest() const;
  Epoch highest_epoch() const;
  Epoch salvage_epoch() const;
  void read(const BlobRef& ref);
  void count_folders(const std::set<StorageId>& gone);
  void count_as_empty(StorageId stranger);
  void adopt();
  void conclude();
  void review_bookmarks(const PageHeader* newest);
  Found salvage(const UnknownEnd& end);
  Found go_on(const std::optional<BlobRef>& head, Epoch epoch, RunNumber last_run);

  World& world_;
  BlobStore& blobs_;
  std::optional<Epoch> lost_head_;
  Surveys heard_;
  Census census_;
  Surveys surveys_;  ///< With strangers' folders as empty ones.
  std::optional<Adoption> adoption_;
  Lineage lineage_;
  std::optional<std::string> refusal_;
  bool reading_ = false;
  bool has_failed_ = false;
  std::optional<Page> page_;  ///< The newest that has been read.
  Bytes page_bytes_;
  std::optional<Instant> concluded_at_;
  std::optional<RunNumber> emptied_after_;
  std::optional<UnknownEnd> doubt_;
  std::optional<WholeEnd> whole_end_;
  std::optional<Found> found_;
  Lifetime lifetime_;
};

}  // namespace pluck
