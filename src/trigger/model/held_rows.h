#pragma once

#include <absl/container/btree_map.h>

#include <ranges>

#include "core/result.h"
#include "trigger/model/rows.h"

namespace pluck {

/// Rows that are set aside by the batch, each batch with a Note of what its rows amount to. They leave in any
/// pieces, at a cost that does not depend on how many they are. The note stays until the last has left.
template <class Note>
class HeldRows {
 public:
  struct Held {
    Rows rows;  ///< Never empty.
    Note note;
  };

  bool empty() const { return batches_.empty(); }
  /// The one with the lowest numbers.
  const Held& front() const { return batches_.begin()->second; }
  auto all() const { return batches_ | std::views::values; }

  /// No row of their batch may be here.
  void add(Rows rows, Note note) {
    PLUCK_CHECK(!rows.empty());
    const size_t before = batches_.size();
    const TriggerId name = rows.batch().name();
    batches_.emplace_hint(batches_.end(), name, Held{std::move(rows), std::move(note)});
    PLUCK_CHECK(batches_.size() > before);
  }

  /// Returns those that were here. If they were the last of their batch, `on_last` gets its note.
  template <class OnLast>
  RowSet remove(const Rows& rows, OnLast on_last) {
    const auto found = batches_.empty() ? batches_.end() : batches_.find(rows.batch().name());
    if (found == batches_.end()) {
      return {};
    }
    Held& held = found->second;
    const RowSet removed = held.rows.set() & rows.set();
    held.rows -= removed;
    if (held.rows.empty()) {
      on_last(held.note);
      batches_.erase(found);
    }
    return removed;
  }

  Held take_front() { return std::move(batches_.extract(batches_.begin()).mapped()); }

  template <class Predicate>
  std::vector<Held> take_if(Predicate holds) {
    std::vector<Held> taken;
    for (auto next = batches_.begin(); next != batches_.end();) {
      if (holds(next->second.note)) {
        taken.push_back(std::move(next->second));
        next = batches_.erase(next);
      } else {
        ++next;
      }
    }
    return taken;
  }

 private:
  absl::btree_map<TriggerId, Held> batches_;
};

}  // namespace pluck
