#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "builder/pending.h"

namespace pluck {

/// The requests that have been sent and not answered, and which of their sources are late.
///
/// The time that replies spend in the builder's own port, or waiting for its thread, does not count against
/// their sources.
class OpenRequests {
 public:
  using ByNumber = absl::btree_map<uint64_t, Pending>;

  explicit OpenRequests(size_t readouts) : sources_(readouts) {}

  /// For Fetch::request.
  uint64_t new_number() { return next_number_++; }
  void add(uint64_t number, Pending pending);
  /// Null if the source owes no such reply.
  const Pending* find(uint32_t readout, uint64_t number) const;
  /// For a request that is open, and has been answered `now`.
  Pending take(uint32_t readout, uint64_t number, Instant now);
  ByNumber take_all(uint32_t readout);

  bool empty() const { return count_ == 0; }
  uint64_t bytes_owed(uint32_t readout) const { return sources_[readout].bytes; }

  /// Takes back the loans of the sources that are quiet, and returns those that have failed.
  std::vector<uint32_t> check(Instant now);

 private:
  struct Source {
    Instant silent_since;  ///< Its last reply, or when it began to owe one.
    ByNumber asked;
    uint64_t bytes = 0;
  };
  /// The replies that come one way: through the port, or from the builder's own host.
  struct Queue {
    Instant last_reply_at;
    Instant newest_answered;  ///< When the newest request that has its reply was sent.
  };

  Queue& queue_of(const Pending& pending) { return pending.delivery == Delivery::compressed ? port_ : host_; }

  std::vector<Source> sources_;
  Queue port_;
  Queue host_;
  size_t count_ = 0;
  uint64_t next_number_ = 0;
};

}  // namespace pluck
