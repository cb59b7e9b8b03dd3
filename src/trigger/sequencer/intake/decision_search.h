#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "log/log_scan.h"
#include "trigger/model/budget.h"
#include "trigger/model/key_index.h"
#include "trigger/model/rows.h"

namespace pluck {

struct OldDecision {
  Waiter waiter;
  DecisionId id;
  Bytes encoded;
};

/// One search of the log for some decisions: first for their Accepted entries, then for those triggers' Saved
/// entries. It passes over the pages that it cannot read, and notes which decisions those may bear on.
///
/// Workers decode the pages, since a few retries may need all of the last seconds' log.
class DecisionSearch {
 public:
  /// What it means that the KeyIndex lacks a decision after the search.
  enum class Absence : uint8_t {
    is_new,
    may_be_lost,  ///< It or its record may have been in a hole.
    unreachable   ///< It or its record may be in a page that cannot be read for now.
  };

  DecisionSearch(World& world, BlobSource& blobs, const BlobRef& head, std::vector<OldDecision> sought,
                 Instant now);

  /// Goes on with the pages that have arrived, while the budget lasts, and passes over those that keep it
  /// waiting for longer than `patience`. True once the search is over.
  bool advance(Instant now, Duration patience, Budget& budget);

  // These are for a search that is over.
  bool head_was_unreadable() const { return scan_->error().has_value(); }
  /// Adds the saved decisions that it has found, while the budget lasts. True once all are added.
  bool put_back(KeyIndex& keys, Budget& budget);
  Absence absence_of(const DecisionId& id) const;
  std::vector<OldDecision> take_sought() { return std::move(sought_); }

 private:
  struct Match {
    DecisionId id;
    uint64_t fingerprint = 0;
    std::optional<bool> complete;  ///< Nothing until its Saved entry is found.
  };

  /// One page, on a worker. Until `is_done` all the rest is the worker's.
  struct Reading {
    Page page;
    std::vector<std::pair<TriggerId, Match>> accepted;
    std::vector<std::pair<TriggerId, bool>> saved;  ///< With whether the record is complete.
    bool is_sound = false;
    std::atomic<bool> is_done = false;

    void find(const RangeSet<DetectorTime>& times, const RangeSet<TriggerId>& records);
  };

  void scan(LogScan::Wanted wanted);
  void read(Page page);
  void take(const Reading& reading, Budget& budget);
  void note_hole(const Hole& hole);
  void search_for_records();

  World& world_;
  BlobSource& blobs_;
  BlobRef head_;
  std::vector<OldDecision> sought_;
  // What is sought. One of the two is empty.
  std::shared_ptr<const RangeSet<DetectorTime>> times_;
  std::shared_ptr<const RangeSet<TriggerId>> records_ = std::make_shared<RangeSet<TriggerId>>();
  std::deque<std::shared_ptr<Reading>> readings_;  ///< In the order of the log.
  bool seeks_records_ = false;
  absl::btree_map<TriggerId, Match> matches_;
  /// The matches without a record, by DecisionId::hash.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, TriggerId> unsaved_;
  RangeSet<DetectorTime> lost_times_;
  RangeSet<DetectorTime> unreachable_times_;
  RangeSet<TriggerId> unreachable_records_;
  Instant progressed_at_;
  std::unique_ptr<LogScan> scan_;
};

}  // namespace pluck
