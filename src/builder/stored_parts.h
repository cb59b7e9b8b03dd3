#pragma once

#include <deque>

#include "format/stored_part_messages.h"

namespace pluck {

/// Remembers what this builder's latest packs hold, in a few megabytes. A new leader that
/// is short of room asks for that, and does not store those samples again. Forgetting costs only room.
class StoredParts {
 public:
  /// The pack is still to be named, in add().
  static StoredPart describe(const Job& job, const Part& part);

  /// `began` is from before its samples were fetched.
  void add(StoredPart part, Instant began);
  StoredPartList list(const AskStoredParts& ask, Instant now) const;

 private:
  struct Entry {
    StoredPart part;
    Instant began;
    SampleIndex end;
  };

  std::deque<Entry> entries_;
  uint64_t weight_ = 0;
};

}  // namespace pluck
