#pragma once

#include <absl/container/btree_map.h>

#include <boost/dynamic_bitset.hpp>
#include <vector>

#include "builder/pending.h"

namespace pluck {

/// The requests that have been sent and not answered. The sources that owe replies can be listed without
/// visiting the others.
class OpenRequests {
 public:
  using ByNumber = absl::btree_map<uint64_t, Pending>;
  struct Source {
    Instant silent_since;  ///< Its last reply, or when it began to owe one.
    ByNumber asked;
    uint64_t bytes = 0;
  };

  explicit OpenRequests(size_t readouts) : sources_(readouts), owing_(readouts) {}

  /// For Fetch::request.
  uint64_t new_number() { return next_number_++; }
  void add(uint64_t number, Pending pending);
  /// Null if the source owes no such reply.
  const Pending* find(uint32_t readout, uint64_t number) const;
  /// For a request that is open, and has been answered `now`.
  Pending take(uint32_t readout, uint64_t number, Instant now);
  ByNumber take_all(uint32_t readout);

  bool empty() const { return owing_.none(); }
  /// The readout nodes with open requests, ascending.
  std::vector<uint32_t> owing() const;
  Source& source(uint32_t readout) { return sources_[readout]; }

 private:
  std::vector<Source> sources_;
  boost::dynamic_bitset<> owing_;
  uint64_t next_number_ = 0;
};

}  // namespace pluck
