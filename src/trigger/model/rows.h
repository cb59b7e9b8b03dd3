// Triggers, from their numbering until they are saved. All of the leader's threads work on them as Rows.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <vector>

#include "core/range.h"
#include "log/decision_id.h"
#include "net/world.h"
#include "trigger/model/cohort.h"
#include "trigger/model/prefetch.h"
#include "trigger/model/row_set.h"

namespace pluck {

/// A decision of some client that awaits its final answer.
struct Waiter {
  Peer session;
  uint64_t tag = 0;
};

/// What is settled about a trigger once it has its number. It is never a dump.
struct TriggerRow {
  TriggerId id;
  SampleRange samples;
  std::span<const ModuleId> modules;  ///< Ascending, whatever the selector was. They lie in its batch.
  TimeRange window;
  Instant ripe_at;  ///< The later of its arrival and the end of its window.
  DecisionId decision;
  Waiter waiter;                ///< The first, unless its batch is inherited.
  uint32_t decision_bytes = 0;  ///< What this leader has added to the log for it, hits included.
  uint16_t share = 0;           ///< 0, or 1 + the place of its type in Config::shares.
  bool overtakes = false;       ///< Whether it goes in the reserved class, past other clients' backlog.
};

/// Triggers of one cohort, by ascending number. No other unsaved trigger has a number between two of them.
///
/// It never changes, so any thread may read it. What is learnt about its rows later is kept in RowSets, by
/// the thread that learns it. It is so small that a row which lingers may keep all of it in memory.
struct TriggerBatch {
  /// Neighbouring rows whose first waiters are of one session.
  struct Run {
    Peer session;
    RowSet rows;
  };

  TriggerBatch() = default;
  TriggerBatch(const TriggerBatch&) = delete;
  TriggerBatch& operator=(const TriggerBatch&) = delete;

  /// The number of its first row.
  TriggerId name() const { return rows.front().id; }

  Cohort cohort;
  bool is_inherited = false;     ///< From an earlier leader.
  std::vector<TriggerRow> rows;  ///< From one to RowSet::capacity.
  std::vector<ModuleId> modules;
  std::vector<uint8_t> places;       ///< For each of those, that of its row.
  absl::InlinedVector<Run, 3> runs;  ///< They cover all rows.
};

/// Rows, for one who has their batch already.
struct NamedRows {
  TriggerId batch;  ///< As in TriggerBatch::name().
  RowSet set;
};

/// Some triggers of one batch. Iterating gives each TriggerRow, in ascending order. A copy changes a count
/// that other threads change too, so pass it by reference.
class Rows {
 public:
  class Iterator {
   public:
    using value_type = TriggerRow;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    Iterator(const TriggerRow* rows, RowSet::Iterator place) : rows_(rows), place_(place) {}

    const TriggerRow& operator*() const { return rows_[*place_]; }
    Iterator& operator++() {
      ++place_;
      return *this;
    }
    Iterator operator++(int) { return {rows_, place_++}; }
    friend bool operator==(const Iterator& a, const Iterator& b) { return a.place_ == b.place_; }

   private:
    const TriggerRow* rows_ = nullptr;
    RowSet::Iterator place_;
  };

  Rows() = default;
  /// All of the batch.
  explicit Rows(std::shared_ptr<const TriggerBatch> batch)
      : batch_(std::move(batch)), set_(RowSet::below(batch_->rows.size())) {}

  const TriggerBatch& batch() const { return *batch_; }
  RowSet set() const { return set_; }
  NamedRows named() const { return {batch_->name(), set_}; }
  bool empty() const { return set_.empty(); }
  uint32_t size() const { return set_.size(); }

  /// Any row of the batch.
  const TriggerRow& operator[](uint32_t place) const { return batch_->rows[place]; }
  uint32_t place_of(const TriggerRow& row) const { return &row - batch_->rows.data(); }
  const TriggerRow& front() const { return (*this)[set_.front()]; }
  const TriggerRow& back() const { return (*this)[set_.back()]; }
  Iterator begin() const { return {batch_ == nullptr ? nullptr : batch_->rows.data(), set_.begin()}; }
  static Iterator end() { return {}; }

  /// Those of them that are in the set.
  Rows operator&(RowSet set) const { return {batch_, set_ & set}; }
  Rows& operator-=(RowSet set) {
    set_ -= set;
    return *this;
  }
  /// Adds other rows of the batch.
  Rows& operator|=(RowSet set) {
    set_ |= set;
    return *this;
  }

  template <class Predicate>
  RowSet where(Predicate holds) const {
    RowSet found;
    for (const uint32_t place : set_) {
      found.add_if(holds((*this)[place]), place);
    }
    return found;
  }
  /// Those with numbers up to this one.
  RowSet through(TriggerId last) const {
    const auto& rows = batch_->rows;
    if (rows.back().id <= last) {
      return set_;
    }
    if (last >= rows.front().id && rows.back().id == rows.front().id + (rows.size() - 1)) {
      return set_ & RowSet::below(last - rows.front().id + 1);
    }
    return set_ & RowSet::below(std::ranges::upper_bound(rows, last, {}, &TriggerRow::id) - rows.begin());
  }
  /// Each value that `key_of` gives for a row, with the rows that have it.
  template <class KeyOf>
  auto grouped_by(KeyOf key_of) const {
    using Key = std::decay_t<std::invoke_result_t<KeyOf, const TriggerRow&>>;
    absl::InlinedVector<std::pair<Key, RowSet>, 2> groups;
    for (const uint32_t place : set_) {
      Key key = key_of((*this)[place]);
      const auto group = std::ranges::find(groups, key, &std::pair<Key, RowSet>::first);
      (group == groups.end() ? groups.emplace_back(std::move(key), RowSet()) : *group).second.add(place);
    }
    return groups;
  }
  /// Calls `visit(module, value_of(row))` for each module of those of the rows that are in the set.
  ///
  /// A loop over a row's modules costs a wrong guess at its end, which is more than most visits do. So a
  /// whole batch goes in one loop.
  template <class ValueOf, class Visit>
  void for_each_window(RowSet set, ValueOf value_of, Visit visit) const {
    if (set &= set_; set != RowSet::below(batch_->rows.size())) {
      for (const uint32_t place : set) {
        const auto value = value_of((*this)[place]);
        for (const ModuleId module : (*this)[place].modules) {
          visit(module, value);
        }
      }
      return;
    }
    std::array<std::invoke_result_t<ValueOf, const TriggerRow&>, RowSet::capacity> values{};
    std::ranges::transform(batch_->rows, values.begin(), value_of);
    const uint8_t* place = batch_->places.data();
    for (const ModuleId module : batch_->modules) {
      visit(module, values[*place++]);
    }
  }
  template <class ValueOf, class Visit>
  void for_each_window(ValueOf value_of, Visit visit) const {
    for_each_window(set_, value_of, visit);
  }
  /// For rows that have left the cache, so that their misses overlap.
  void prefetch() const {
    for (const TriggerRow& row : *this) {
      __builtin_prefetch(&row.samples);
      __builtin_prefetch(&row.decision);
    }
    pluck::prefetch(batch_->modules.data(), std::min(batch_->modules.size(), usual_windows));
    pluck::prefetch(batch_->places.data(), std::min(batch_->places.size(), usual_windows));
  }
  /// Each row counts once for each of its modules.
  size_t windows() const {
    if (set_ == RowSet::below(batch_->rows.size())) {
      return batch_->modules.size();
    }
    size_t sum = 0;
    for (const TriggerRow& row : *this) {
      sum += row.modules.size();
    }
    return sum;
  }

 private:
  static constexpr size_t usual_windows = 5 * RowSet::capacity;

  Rows(std::shared_ptr<const TriggerBatch> batch, RowSet set) : batch_(std::move(batch)), set_(set) {}

  std::shared_ptr<const TriggerBatch> batch_;
  RowSet set_;
};

/// What only the log needs of a new batch. It is kept apart, so that it goes once its page is made.
struct BatchDecisions {
  struct Entry {
    ByteView encoded;     ///< As its client sent it.
    uint32_t cursor = 0;  ///< As in Accepted.
  };

  std::vector<Entry> entries;            ///< By place.
  absl::InlinedVector<Bytes, 2> owners;  ///< Of those bytes.
  size_t bytes = 0;                      ///< Of all entries.
  uint32_t cursor_after = 0;
};

/// Gathers rows into batches.
class TriggerBatchMaker {
 public:
  bool empty() const { return size_ == 0; }
  uint32_t size() const { return size_; }
  bool is_full() const { return size_ >= most_rows_ || modules_.size() >= most_windows_; }

  /// It must not be full. The row's modules are copied.
  void add(const TriggerRow& row) {
    next_row() = row;
    add_next_row();
  }
  // The same in two steps, which spare a copy. The caller must set every member.
  TriggerRow& next_row() { return size_ < rows_.size() ? rows_[size_] : rows_.emplace_back(); }
  void add_next_row() {
    const std::span<const ModuleId> modules = rows_[size_++].modules;
    modules_.insert(modules_.end(), modules.begin(), modules.end());
  }
  /// It must not be empty, and is afterwards.
  Rows finish(Cohort cohort, bool is_inherited);

 private:
  static size_t row_limit();
  static size_t window_limit();

  size_t most_rows_ = row_limit();
  size_t most_windows_ = window_limit();
  uint32_t size_ = 0;
  std::vector<TriggerRow>
      rows_;  ///< So many of the first count. Of their `modules`, only the sizes still hold.
  std::vector<ModuleId> modules_;
};

}  // namespace pluck
