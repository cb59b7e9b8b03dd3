#pragma once

#include <span>
#include <vector>

#include "core/groups.h"
#include "format/builder_messages.h"

namespace pluck {

/// Finds the builders whose parts keep coming late, and gives them a rest for a spell. Every batch of a group
/// needs every host, so one slow host delays all of them. A resting host gets no batches and no copies, and
/// stands in for nobody.
///
/// The slowest of them are *relieved* as well: they only read, compress and send their samples, and other
/// builders make their parts. That saves them two messages, but the samples cross the network twice. The rest
/// are only *spared*, and so is one that cannot keep up with the pulls (journal/whom-to-pull-from.md).
///
/// Only work shows whether a host has recovered, so it gets its work back when the spell ends. A relapse
/// earns a longer spell.
class Relief {
 public:
  explicit Relief(size_t builders) : builders_(builders) {}

  /// For every report. It decides which of the group's resting hosts are relieved.
  void note_times(const ReadoutGroup& group, const Job& job, std::span<const Part> parts);
  /// Begins spells.
  void count_batch(const ReadoutGroup& group, JobClass job_class, std::span<const Part> parts, Instant now);
  /// For a builder that has shown in another way that it cannot work.
  void relieve(uint32_t index, Instant now);
  /// Ends the spells that are over.
  void review(Instant now);

  const RangeSet<uint32_t>& resting() const { return resting_; }
  RangeSet<uint32_t> relieved() const { return resting_ - spared_; }
  const RangeSet<uint32_t>& spared() const { return spared_; }

 private:
  struct Builder {
    double late_share = 0;  ///< Of its recent parts.
    Duration spell{};
    Instant rests_until{};
    bool has_failed = false;  ///< That is the cause of its spell.
    /// Averages of the parts that it has made itself, and of those that were pulled from it in this spell.
    Duration own_time{};
    Duration pulled_time{};
  };

  bool has_room(const ReadoutGroup& group) const;
  void begin_spell(uint32_t index, Instant now);
  void choose_relieved(const ReadoutGroup& group);

  std::vector<Builder> builders_;
  RangeSet<uint32_t> resting_;
  RangeSet<uint32_t> spared_;  ///< Some of those.
};

}  // namespace pluck
