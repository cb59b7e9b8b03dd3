#pragma once

#include <deque>

#include "format/stored_part_messages.h"

namespace pluck {

/// Remembers what this builder's latest packs hold, in a few megabytes. A new leader that
/// is short of room asks for that, and does not store those samples again. Forgetting costs only room.
class StoredParts {
 public:
  /// A StoredPart whose ranges are encoded, since a list for each module costs far more to keep and to free.
  struct Description : StoredPart {
    Bytes encoded_wanted;
    uint64_t weight = 0;  ///< What it takes in a leader's memory, counted in ranges.
    SampleIndex end;
  };
  /// The pack is still to be named, in add().
  static Description describe(const Job& job, const Part& part);

  /// `began` is from before its samples were fetched.
  void add(Description part, Instant began);
  StoredPartList list(const AskStoredParts& ask, Instant now) const;

 private:
  struct Entry {
    Description part;
    Instant began;
  };

  std::deque<Entry> entries_;
  uint64_t weight_ = 0;
};

}  // namespace pluck
