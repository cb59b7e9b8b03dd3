#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "core/config.h"
#include "core/result.h"
#include "log/decision_id.h"

namespace pluck {

/// A hash of what must be equal for a decision to be a retry and not a conflict.
uint64_t fingerprint_of(const Decision& decision);

/// How far back a KeyIndex reaches. Any length is safe; this one covers all but the decisions that are too
/// late.
inline Duration key_retention(const Config& config) {
  return config.buffer + 2s;
}

/// The recently accepted decisions, for recognising retries (T3).
///
/// It has an entry for every unsaved decision, and for the recent saved ones as far as it has room. Of the
/// others it keeps 32 bits, which is enough to tell that nearly every new decision is new. The rest are
/// looked up in the committed log. All is kept in slices of time: the slice in use stays in the processor's
/// cache, and forgetting drops a slice's entries, and later all of it, at a cost that does not depend on its
/// size.
///
/// A slice ages from when it came into use, and only the times of dropped slices are in doubt. So a clock
/// that is wrong or jumps neither fills the memory nor sends every new decision to the log.
class KeyIndex {
 public:
  KeyIndex() = default;
  KeyIndex(KeyIndex&&) noexcept = default;
  KeyIndex& operator=(KeyIndex&&) noexcept = default;

  struct Entry {
    TriggerId trigger;
    uint64_t fingerprint : 63 = 0;
    uint64_t incomplete : 1 = 0;  ///< Known once the trigger is saved.

    bool matches(uint64_t other) const { return fingerprint == other >> 1; }
  };

  const Entry* find(const DecisionId& id);
  /// Whether a decision that has no entry is surely new.
  bool rules_out(const DecisionId& id);
  /// Whether every decision with this time and trace is surely new.
  bool is_surely_new(DetectorTime t, uint32_t trace);
  void prefetch(const DecisionId& id);

  /// The decision must not be there yet. It stays until mark_saved().
  void add(const DecisionId& id, TriggerId trigger, uint64_t fingerprint);
  /// The same, if is_surely_new(). Returns whether it is.
  bool add_if_surely_new(const DecisionId& id, TriggerId trigger, uint64_t fingerprint);
  void mark_saved(const DecisionId& id, bool complete);
  /// Instead of mark_saved(). The decision is then looked up in the log.
  void give_up(const DecisionId& id);
  /// Decisions with these times may have been accepted without being added.
  void doubt(const RangeSet<DetectorTime>& times) { doubted_.add(times); }

  /// Saved decisions last for `retention`. While there are more entries than `room`, the oldest shrink to
  /// traces, but none in the first quarter of that time.
  void forget(DetectorTime now, Duration retention, size_t room = usual_room());

 private:
  static size_t usual_room();

  static constexpr size_t most_shortcuts = 1024;

  struct Slice {
    /// Marks a trace of which some decision has lost its entry.
    static constexpr uint32_t no_place = 0;

    /// The trace of every decision. Unless it is below `first_place`, its place leads to the entry of the
    /// first decision with that trace.
    absl::flat_hash_map<uint32_t, uint32_t> places;
    uint32_t first_place = no_place + 1;
    std::vector<std::pair<DecisionId::Hash, Entry>> entries;
    absl::flat_hash_map<DecisionId::Hash, Entry> twins;  ///< The entries of all others.
    Duration born{};                                     ///< By `elapsed_`.
    size_t unsaved = 0;

    Entry* find(DecisionId::Hash hash);
    /// False, and nothing is added, if it has the trace already.
    bool add_first(DecisionId::Hash hash, Entry entry);
    size_t size() const { return entries.size() + twins.size(); }
    void drop_entries();
  };

  using Shortcut = std::pair<int64_t, Slice*>;

  Shortcut& shortcut_to(int64_t number) { return shortcuts_[static_cast<uint64_t>(number) % most_shortcuts]; }
  Slice& open_slice(DetectorTime t);
  bool is_doubted(DetectorTime t) const {
    return !doubted_.empty() && t < doubted_.ranges.back().end && doubted_.contains(t);
  }
  Slice* find_slice(DetectorTime t);

  std::optional<DetectorTime> now_;
  Duration elapsed_{};  ///< The sum of the steps forward of `now_`, of which no leap counts in full.
  RangeSet<DetectorTime> doubted_;
  std::map<int64_t, Slice> slices_;
  int64_t sweep_from_ = INT64_MIN;  ///< The slice at which forget() ran out of its budget.
  size_t entries_ = 0;              ///< Of all slices.
  /// Late decisions come for all slices of the buffer in turn.
  std::vector<Shortcut> shortcuts_ = std::vector<Shortcut>(most_shortcuts);
};

}  // namespace pluck
