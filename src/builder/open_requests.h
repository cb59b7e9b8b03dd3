#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "builder/pending.h"

namespace pluck {

/// The requests that have been sent and not answered. Only sources that owe a reply have an entry, so idle
/// ones cost nothing.
class OpenRequests {
 public:
  using ByNumber = absl::btree_map<uint64_t, Pending>;
  struct Source {
    Instant silent_since;  ///< Its last reply, or when it began to owe one.
    ByNumber asked;
    uint64_t bytes = 0;
  };

  /// For Fetch::request.
  uint64_t new_number() { return next_number_++; }
  void add(uint64_t number, Pending pending);
  /// Null if the source owes no such reply.
  const Pending* find(uint32_t readout, uint64_t number) const;
  /// For a request that is open, and has been answered `now`.
  Pending take(uint32_t readout, uint64_t number, Instant now);
  ByNumber take_all(uint32_t readout);

  bool empty() const { return sources_.empty(); }
  uint64_t bytes_owed_by(uint32_t readout) const;
  /// Pairs of a readout node and its Source, ascending.
  auto begin() { return sources_.begin(); }
  auto end() { return sources_.end(); }

 private:
  std::map<uint32_t, Source> sources_;
  uint64_t next_number_ = 0;
};

}  // namespace pluck
