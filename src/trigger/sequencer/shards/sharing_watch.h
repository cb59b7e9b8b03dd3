#pragma once

#include <deque>
#include <vector>

#include "blob/blob_store.h"
#include "core/groups.h"
#include "trigger/shard/shard_mail.h"

namespace pluck {

/// Tells when a group of one shard must stop sharing what it has fetched, since a pack of it may have lost a
/// copy (B2).
///
/// A doubt concerns only the groups that have packs on that storage node. Whether a group has is known once
/// all its jobs from before the doubt have reported. Until then its triggers go on sharing, and their records
/// are checked against the doubt.
class SharingWatch {
 public:
  /// `own` are the shard's groups. They and `groups` must outlive it.
  SharingWatch(const Config& config, BlobStore& blobs, const ReadoutGroups& groups,
               std::span<const uint32_t> own);

  void on_report(const ShardReport& report);
  /// The groups that are known to share a pack that is on a node in doubt. They must be told to forget.
  RangeSet<uint32_t> take_doubted(Instant now);
  /// All of its groups, likewise. `is_for_doubt` says whether that counts in recent_doubts().
  RangeSet<uint32_t> take_all(bool is_for_doubt, Instant now);
  /// Whether take_doubted() may find any.
  bool has_news() const { return examined_doubt_ != blobs_.last_doubt(); }
  /// The shard is told to plan its parts of so many triggers.
  void on_planned(size_t triggers);
  /// Whether no doubt may concern what the shard shares, so that packs_since() is always `now`.
  bool is_settled() const { return settled_doubt_ == blobs_.last_doubt(); }
  /// Draft::packs_since for the shard's part of a trigger that is planned now.
  Instant packs_since(std::span<const ModuleId> modules, Instant now) const;
  /// How often doubts have lately had samples planned again. The disks' free room may not show those yet.
  size_t recent_doubts() const;

 private:
  struct Sharer {
    Instant settled_doubt = never;  ///< No doubt up to this one concerns a pack that the group shares.
    std::vector<bool> has_pack;     ///< By storage node, since the group last forgot.
    Instant reported_until = Instant::min();  ///< All jobs that went out before then have reported.
    uint64_t forgotten_plans = 0;             ///< `plans_` when it last forgot.
    std::deque<Instant> forgotten_at;
  };

  bool shares_doubted(const Sharer& group) const;
  void on_forgotten(Sharer& group, bool is_for_doubt, Instant now) const;

  BlobStore& blobs_;
  const ReadoutGroups& groups_;
  std::span<const uint32_t> own_;
  Duration oldest_shared_;
  std::vector<Sharer> sharers_;  ///< By group.
  Instant settled_doubt_;        ///< At most that of any group.
  Instant examined_doubt_;       ///< No doubt up to this one concerns a group, as far as the reports tell.
  uint64_t plans_ = 0;
  uint64_t unrecorded_ = 0;  ///< Plans that have no final piece yet.
};

}  // namespace pluck
