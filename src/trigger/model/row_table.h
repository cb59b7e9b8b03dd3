#pragma once

#include <absl/container/btree_map.h>

#include "core/result.h"
#include "trigger/model/rows.h"

namespace pluck {

/// Triggers by batch, in order, with a State for each batch. An entry stays where it is until its last row is
/// erased.
template <class State>
class RowTable {
 public:
  struct Entry : State {
    Rows rows;  ///< Those that are left.
  };
  /// One row, or none.
  struct Found {
    Entry* entry = nullptr;
    uint32_t place = 0;

    explicit operator bool() const { return entry != nullptr; }
    const TriggerRow* operator->() const { return &entry->rows[place]; }
    const TriggerRow& operator*() const { return entry->rows[place]; }
    RowSet set() const { return RowSet::only(place); }
  };

  bool empty() const { return entries_.empty(); }

  /// They must be above all others.
  Entry& add(Rows rows, State state = {}) {
    const TriggerId name = rows.batch().name();
    auto entry = std::make_unique<Entry>(Entry{std::move(state), std::move(rows)});
    return *entries_.emplace_hint(entries_.end(), name, std::move(entry))->second;
  }
  void erase(Entry& entry, RowSet rows) {
    entry.rows -= rows;
    if (entry.rows.empty()) {
      entries_.erase(entry.rows.batch().name());
    }
  }

  /// Null once the batch has no row left.
  Entry* batch_named(TriggerId name) {
    const auto found = entries_.find(name);
    return found == entries_.end() ? nullptr : found->second.get();
  }
  /// One of them must be here.
  Entry& batch_of(const Rows& rows) {
    Entry* const entry = batch_named(rows.batch().name());
    PLUCK_CHECK(entry != nullptr);
    return *entry;
  }

  Found find(TriggerId id) {
    const auto next = entries_.upper_bound(id);
    if (next == entries_.begin()) {
      return {};
    }
    Entry& entry = *std::prev(next)->second;
    const RowSet so_far = entry.rows.through(id);
    return !so_far.empty() && entry.rows[so_far.back()].id == id ? Found{&entry, so_far.back()} : Found{};
  }
  /// The first trigger above `id`.
  Found after(TriggerId id) {
    const auto next = entries_.upper_bound(id);
    if (next != entries_.begin()) {
      Entry& entry = *std::prev(next)->second;
      if (const RowSet later = entry.rows.set() - entry.rows.through(id); !later.empty()) {
        return {&entry, later.front()};
      }
    }
    return next == entries_.end() ? Found{} : Found{next->second.get(), next->second->rows.set().front()};
  }
  Found first() { return after(TriggerId{}); }

 private:
  absl::btree_map<TriggerId, std::unique_ptr<Entry>> entries_;  ///< By TriggerBatch::name().
};

}  // namespace pluck
