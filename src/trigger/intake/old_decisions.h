#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "log/log_scan.h"
#include "trigger/intake/key_index.h"
#include "trigger/trigger.h"

namespace pluck {

/// Decisions that are older than the KeyIndex's horizon may be retries, however old (T3). They wait here
/// while the log is searched for them, many at a time. Those that are found are put back into the index, and
/// then all are judged like any other decision.
///
/// The index must forget nothing while is_searching(): then whatever it lacks was already in the log that is
/// read.
class OldDecisions {
 public:
  using Judge = std::function<void(Waiter, ByteView decision)>;

  OldDecisions(BlobStore& blobs, KeyIndex& keys, Judge judge);

  /// False if too many are waiting.
  bool add(Waiter waiter, DetectorTime t, ByteView decision);
  bool is_searching() const { return scan_ != nullptr; }

  void finish_search_if_ready();
  /// `head` is the committed one.
  void start_search_if_needed(const BlobRef& head);

 private:
  struct Waiting {
    Waiter waiter;
    DetectorTime t;
    Bytes decision;
  };
  struct Match {
    DecisionId id;
    uint64_t fingerprint = 0;
    bool complete = false;
  };

  /// False if the page is malformed.
  bool take(const Page& page);
  void search_for_records();
  void finish_search();

  BlobStore& blobs_;
  KeyIndex& keys_;
  Judge judge_;
  std::vector<Waiting> next_;
  size_t next_bytes_ = 0;

  std::vector<Waiting> sought_;
  RangeSet<DetectorTime> times_;
  BlobRef head_;
  bool seeks_records_ = false;
  absl::btree_map<TriggerId, Match> matches_;
  std::unique_ptr<LogScan> scan_;
};

}  // namespace pluck
