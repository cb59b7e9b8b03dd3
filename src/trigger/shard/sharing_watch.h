#pragma once

#include <deque>
#include <vector>

#include "blob/blob_store.h"
#include "trigger/shard/shard_mail.h"

namespace pluck {

/// Tells when one shard must stop sharing what it has fetched, since a pack of it may have lost a copy (B2).
///
/// A doubt concerns only the shards that have packs on that storage node. Whether a shard has is known once
/// all its jobs from before the doubt have reported. Until then its triggers go on sharing, and their records
/// are checked against the doubt.
class SharingWatch {
 public:
  SharingWatch(const Config& config, BlobStore& blobs);

  void on_report(const ShardReport& report);
  /// Whether the shard is known to share a pack that is on a node in doubt.
  bool shares_doubted();
  /// The shard is told to forget. `is_for_doubt` says whether that counts in recent_doubts().
  void on_forgotten(bool is_for_doubt, Instant now);
  /// The shard is told to plan a trigger. Returns its Trigger::packs_since.
  Instant on_planned(Instant now);
  /// How often doubts have lately had samples planned again. The disks' free room may not show those yet.
  size_t recent_doubts() const { return forgotten_at_.size(); }

 private:
  BlobStore& blobs_;
  Duration oldest_shared_;
  Instant settled_doubt_;       ///< No doubt up to this one concerns a pack that the shard shares.
  Instant examined_doubt_;      ///< Nor does any up to this one, as far as the reports tell.
  std::vector<bool> has_pack_;  ///< By storage node, since the shard last forgot.
  Instant reported_until_ = Instant::min();  ///< All jobs that went out before then have reported.
  bool has_planned_ = false;                 ///< Since it last forgot.
  uint64_t unrecorded_ = 0;                  ///< Plans that have no final piece yet.
  std::deque<Instant> forgotten_at_;
};

}  // namespace pluck
