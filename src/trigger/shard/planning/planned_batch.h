#pragma once

#include <absl/container/inlined_vector.h>

#include <ranges>

#include "trigger/shard/planning/task.h"

namespace pluck {

struct SharedWindow;

/// A FetchBatch, and where each of its rows gets its samples from.
///
/// A *use* is a source and those rows of the batch that need it. A source knows only its uses, so a job that
/// ends is looked up once for each batch. A row is *open* while a use has it waiting. Nothing is allocated
/// for a row.
///
/// Rows are planned in their order, in one or more *stints*. A use takes no rows after its stint, since its
/// source may have handed it on by then.
class PlannedBatch {
 public:
  /// `round` is that in which its planning begins. It is the only row of `window`, unless that is null.
  PlannedBatch(FetchBatch rows, uint64_t round, SharedWindow* window = nullptr);
  PlannedBatch(const PlannedBatch&) = delete;
  PlannedBatch& operator=(const PlannedBatch&) = delete;

  const FetchTerms& terms() const { return rows_.terms; }
  uint64_t round() const { return round_; }
  SharedWindow* window() const { return window_; }
  const FetchBatch::Row& operator[](uint32_t row) const { return rows_.rows[row]; }
  FetchBatch::Row& operator[](uint32_t row) { return rows_.rows[row]; }
  std::span<const ModuleId> modules_of(uint32_t row) const { return rows_.modules_of(row); }
  uint32_t size() const { return rows_.rows.size(); }
  uint32_t planned() const { return states_.size(); }

  /// No other stint of any batch may have had this number.
  void begin_stint(uint64_t number) { stint_ = number; }
  /// Returns the next row, which is now the one in hand.
  uint32_t begin_row() {
    states_.push_back({static_cast<uint32_t>(edges_.size())});
    return states_.size() - 1;
  }
  /// The row in hand needs the source.
  void add(SampleSource& source, bool waits) {
    if (std::exchange(source.last_stint, stint_) != stint_) {
      source.last_use = uses_.size();
      uses_.emplace_back().source = &source;
    }
    edges_.push_back(source.last_use);
    if (waits) {
      ++states_.back().open;
      Use& use = uses_[source.last_use];
      if (use.waiting.empty()) {
        source.dependants.push_back({this, source.last_use});
      }
      use.waiting.push_back(planned() - 1);
    }
  }
  size_t sources_in_hand() const { return edges_.size() - states_.back().first_edge; }

  /// Those of a planned row, in the order in which they were added.
  auto sources_of(uint32_t row) const {
    return edges_of(row) |
           std::views::transform([this](uint32_t use) -> SampleSource& { return source_of(use); });
  }
  SampleSource& source_of(uint32_t use) const { return *uses_[use].source; }
  bool is_open(uint32_t row) const { return states_[row].open > 0; }
  /// For what a row waits for apart from its uses. The second returns whether that has closed it.
  void hold_open(uint32_t row) { ++states_[row].open; }
  bool count_down(uint32_t row) {
    PLUCK_CHECK(is_open(row));
    return --states_[row].open == 0;
  }

  std::span<const uint16_t> waiting_in(uint32_t use) const { return uses_[use].waiting; }
  /// For a use that has been taken out of its source's dependants. The rows for which `goes_on_waiting` holds
  /// stay in it, and then it is a dependant again. Those that no use has open now are added to `closed`.
  template <class Predicate>
  void release(uint32_t use, Predicate goes_on_waiting, std::vector<uint32_t>& closed) {
    auto& waiting = uses_[use].waiting;
    // The rows were last touched before the job went out.
    for (const uint16_t row : waiting) {
      __builtin_prefetch(&states_[row]);
    }
    size_t kept = 0;
    for (const uint16_t row : waiting) {
      if (goes_on_waiting(row)) {
        waiting[kept++] = row;
      } else if (count_down(row)) {
        __builtin_prefetch(&rows_.rows[row]);
        __builtin_prefetch(&edges_[states_[row].first_edge]);
        closed.push_back(row);
      }
    }
    waiting.resize(kept);
    if (kept > 0) {
      source_of(use).dependants.push_back({this, use});
    }
  }

  /// The row has had to wait for a retry. True the first time.
  bool hold_up(uint32_t row) {
    has_held_up_ = true;
    return !std::exchange(states_[row].is_held_up, true);
  }
  bool is_held_up(uint32_t row) const { return states_[row].is_held_up; }
  /// The row, which is closed, has its final piece.
  void retire() { ++retired_; }
  bool is_done() const { return retired_ == size(); }
  /// Whether a few rows that may wait for long keep the memory of many.
  bool is_sparse() const { return has_held_up_ && planned() == size() && 4 * (size() - retired_) <= size(); }
  /// Drops the closed rows, which must all be retired. The others get new numbers, and the uses keep theirs.
  void compact();

 private:
  struct Use {
    boost::intrusive_ptr<SampleSource> source;
    absl::InlinedVector<uint16_t, 8> waiting;  ///< Those of its rows that it has open. They ascend.
  };
  struct State {
    uint32_t first_edge = 0;
    uint32_t open = 0;  ///< How many things it waits for.
    bool is_held_up = false;
  };

  std::span<const uint32_t> edges_of(uint32_t row) const {
    const size_t end = row + 1 < planned() ? states_[row + 1].first_edge : edges_.size();
    return std::span(edges_).first(end).subspan(states_[row].first_edge);
  }

  FetchBatch rows_;
  uint64_t round_;
  SharedWindow* window_;
  uint64_t stint_ = 0;
  std::vector<State> states_;  ///< Of the planned rows.
  std::vector<Use> uses_;
  std::vector<uint32_t> edges_;  ///< The uses of all rows, end to end.
  uint32_t retired_ = 0;
  bool has_held_up_ = false;
};

/// A row of a batch.
struct RowRef {
  PlannedBatch* batch = nullptr;
  uint32_t row = 0;

  TriggerId id() const { return (*batch)[row].id; }
  SampleRange samples() const { return (*batch)[row].samples; }
  std::span<const ModuleId> modules() const { return batch->modules_of(row); }
  auto sources() const { return batch->sources_of(row); }
  bool has_modules_elsewhere() const { return (*batch)[row].all_modules > modules().size(); }
};

}  // namespace pluck
