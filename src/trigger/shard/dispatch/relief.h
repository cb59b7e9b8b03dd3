#pragma once

#include <span>
#include <vector>

#include "core/groups.h"
#include "format/builder_messages.h"

namespace pluck {

/// Finds the builders whose parts keep coming late, and relieves them for a spell. Every batch of a group
/// needs every host, so one slow host delays all of them. A relieved host only reads, compresses and sends
/// its samples: other builders make its parts, and it gets no batches and no copies.
///
/// Only work shows whether a host has recovered, so it gets its work back when the spell ends. A relapse
/// earns a longer spell. Its samples cross the network twice meanwhile, so few of a group are relieved
/// at once.
class Relief {
 public:
  explicit Relief(size_t builders) : builders_(builders) {}

  void count_batch(const ReadoutGroup& group, JobClass job_class, std::span<const Part> parts, Instant now);
  /// For a builder that has shown in another way that it cannot work.
  void relieve(uint32_t index, Instant now);
  /// Ends the spells that are over.
  void review(Instant now);

  const RangeSet<uint32_t>& relieved() const { return relieved_; }

 private:
  struct Builder {
    double late_share = 0;  ///< Of its recent parts.
    Duration spell{};
    Instant relieved_until{};
  };

  bool has_room(const ReadoutGroup& group) const;

  std::vector<Builder> builders_;
  RangeSet<uint32_t> relieved_;
};

}  // namespace pluck
