#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "trigger/sequencer/records/blame.h"
#include "trigger/sequencer/records/draft.h"

namespace pluck {

/// The drafts that lack only what unreachable nodes have promised to keep (R4). They may wait for hours, so
/// they cost nothing until one of those nodes returns, is excluded or is written off.
class ParkedDrafts {
 public:
  struct Nodes {
    ReadoutList blamed;   ///< By its gaps.
    ReadoutList awaited;  ///< Those of them that it waits for.

    friend bool operator<(const Nodes& a, const Nodes& b) {
      return std::tie(a.blamed, a.awaited) < std::tie(b.blamed, b.awaited);
    }
  };

  ParkedDrafts(const LogWriter& log, const ReadoutWatch& readouts, const ReadoutPromises& promises)
      : log_(log), readouts_(readouts), promises_(promises) {}

  void add(Draft&& draft, Nodes nodes);
  /// The one that has this row, or null.
  const Draft* find(const TriggerBatch& batch, uint32_t place) const;
  /// Those of the batch that await just these links.
  RowSet rows_awaiting(const TriggerBatch& batch, const RangeSet<LinkId>& links) const;
  /// In rows.
  size_t size() const { return rows_; }
  std::set<uint32_t> awaited() const;

  /// Whether some are due for another look. Call it in every step.
  bool review();
  /// The caller adds it again if it goes on waiting.
  std::optional<Draft> take_due();

 private:
  using Counts = std::map<Nodes, size_t>;
  struct Parked {
    Draft draft;
    Counts::iterator nodes;
  };

  auto drafts_of(const TriggerBatch& batch) const;

  const LogWriter& log_;
  const ReadoutWatch& readouts_;
  const ReadoutPromises& promises_;
  absl::btree_map<TriggerId, Parked> drafts_;  ///< By their first rows.
  size_t rows_ = 0;
  Counts counts_;
  std::optional<TriggerId> due_from_;
  // As when the last look at all of them began.
  RangeSet<LinkId> excluded_;
  uint64_t write_offs_ = 0;
};

}  // namespace pluck
