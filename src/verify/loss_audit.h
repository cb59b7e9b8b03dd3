#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "core/lifetime.h"
#include "records/dump_blobs.h"
#include "records/dump_cells.h"
#include "records/record_scan.h"

namespace pluck {

/// Finds the pages and packs of unreleased runs that no storage node has. Repair cannot: it starts from a
/// copy. It leaves out archived volumes, whose losses the log itself lists, so its work does not grow with a
/// run.
///
/// It reads the log once, and asks for no byte of each pack that the log names, which a node answers from
/// its index. Damage inside a pack shows once the nodes' scrub has made them give it up.
class LossAudit {
 public:
  struct Findings {
    RangeSet<PageNumber> pages;
    RangeSet<RunNumber> runs_of_pages;
    std::map<VolumeId, uint64_t> packs;               ///< How many each volume has lost.
    std::map<VolumeId, RangeSet<TriggerId>> records;  ///< Those that need such a pack.

    /// Those that have lost either.
    RangeSet<RunNumber> runs() const;
    /// Drops what is meant to be gone by this state.
    void excuse(const LogState& state);
  };

  LossAudit(BlobSource& blobs, const Head& head);
  LossAudit(const LossAudit&) = delete;
  LossAudit& operator=(const LossAudit&) = delete;

  /// Call it after each event, until it returns true. It starts nothing more once cost() has reached
  /// `allowance`.
  bool poll(uint64_t allowance);
  /// In bytes read from the storage nodes' disks, roughly.
  uint64_t cost() const { return cost_; }

  /// What has been released or archived since the audit began is no loss, and is no longer looked for.
  void catch_up(const LogState& state);
  const Findings& findings() const { return findings_; }
  /// False if something could not be checked, because nodes were away.
  bool is_conclusive() const { return is_conclusive_ && !scan_.error(); }

 private:
  /// The entries of one page that belong to one volume.
  struct Entries {
    VolumeId volume;
    PageBody body;
  };

  /// Dumps that overlap share their manifests, so the volume's loss need not be each one's.
  struct SavedDump {
    VolumeId volume;
    Record record;
  };

  RangeSet<RunNumber> unreleased_runs_in(const PageContents& pages) const;
  bool is_wanted(const PageContents& pages) const;
  void note_hole(const Hole& hole);
  /// These two return false if they have to wait.
  bool check_more_of_dump();
  bool judge_more_of_dump();
  void take(const Page& page);
  void check(const BlobRef& pack, VolumeId volume);
  void check_nodes_alone(const BlobRef& pack, VolumeId volume);
  void end_check(BlobId pack, VolumeId volume, bool is_gone);
  void note_records_of(BlobId pack, const Entries& entries);

  BlobSource& blobs_;
  LogState state_;
  RangeSet<RunNumber> unreleased_;
  RunNumber latest_run_;  ///< Of the last page that was read.
  absl::flat_hash_set<BlobId> seen_;
  absl::flat_hash_set<BlobId> seen_earlier_;
  absl::flat_hash_set<BlobId> lost_;
  /// By the packs that await their check, the entries that name them.
  absl::flat_hash_map<BlobId, std::vector<std::shared_ptr<const Entries>>> naming_;
  std::deque<std::pair<BlobRef, VolumeId>> unchecked_;
  std::map<VolumeId, DumpBlobs> dumps_;
  std::deque<SavedDump> unjudged_;
  std::optional<DumpCells> cells_;  ///< Of the first of those.
  size_t checking_ = 0;
  uint64_t cost_ = 0;
  Findings findings_;
  bool is_conclusive_ = true;
  LogScan scan_;
  Lifetime lifetime_;
};

}  // namespace pluck
