#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>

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
/// It has an entry for every unsaved decision, and for the latest saved ones. Of other recent ones it keeps
/// 32 bits, which is enough to tell that nearly every new decision is new. The rest are looked up in the
/// committed log. All is kept in slices of time: the slice in use stays in the processor's cache, and
/// forgetting drops a slice whole.
///
/// A slice ages from when it came into use, and only the times of dropped slices are in doubt. So a clock
/// that is wrong or jumps neither fills the memory nor sends every new decision to the log.
class KeyIndex {
 public:
  struct Entry {
    TriggerId trigger;
    uint64_t fingerprint : 63 = 0;
    uint64_t incomplete : 1 = 0;  ///< Known once the trigger is saved.

    bool matches(uint64_t other) const { return fingerprint == other >> 1; }
  };

  const Entry* find(const DecisionId& id);
  /// Whether a decision that has no entry is surely new.
  bool rules_out(const DecisionId& id) { return rules_out(id.t, trace_of(id.hash)); }
  /// Whether every decision with this time and trace is surely new.
  bool is_surely_new(DetectorTime t, uint32_t trace);
  void prefetch(const DecisionId& id);

  /// The decision must not be there yet. It stays until mark_saved().
  void add(const DecisionId& id, TriggerId trigger, uint64_t fingerprint);
  void mark_saved(const DecisionId& id, bool complete);
  /// Instead of mark_saved(). The decision is then looked up in the log.
  void give_up(const DecisionId& id);
  /// Decisions with these times may have been accepted without being added.
  void doubt(const RangeSet<DetectorTime>& times) { doubted_.add(times); }

  /// Entries of saved decisions last for a quarter of `retention`, and their traces for all of it.
  void forget(DetectorTime now, Duration retention);

 private:
  /// With these two, entries can be found by their traces too.
  struct HashOfTrace {
    using is_transparent = void;
    size_t operator()(uint32_t trace) const { return absl::Hash<uint32_t>{}(trace); }
    size_t operator()(DecisionId::Hash hash) const { return (*this)(trace_of(hash)); }
  };
  struct SameHashOrTrace {
    using is_transparent = void;
    bool operator()(DecisionId::Hash one, DecisionId::Hash other) const { return one == other; }
    bool operator()(DecisionId::Hash hash, uint32_t trace) const { return trace_of(hash) == trace; }
  };

  struct Slice {
    absl::flat_hash_map<DecisionId::Hash, Entry, HashOfTrace, SameHashOrTrace> entries;
    Duration born{};  ///< By `elapsed_`.
    size_t unsaved = 0;
    absl::flat_hash_set<uint32_t> traces;
  };

  Slice* find_slice(DetectorTime t);
  bool rules_out(DetectorTime t, uint32_t trace);

  std::optional<DetectorTime> now_;
  Duration elapsed_{};  ///< The sum of the steps forward of `now_`, of which no leap counts in full.
  RangeSet<DetectorTime> doubted_;
  std::map<int64_t, Slice> slices_;
  int64_t sweep_from_ = INT64_MIN;  ///< The slice at which forget() ran out of its budget.
  int64_t added_ = 0;               ///< Since the last forget().
  /// The last search among the slices, and what it found.
  std::optional<std::pair<int64_t, Slice*>> recent_;
};

}  // namespace pluck
