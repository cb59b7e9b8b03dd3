#pragma once

#include <string>

#include "core/range.h"
#include "core/result.h"

namespace pluck {

/// What a reader has found to be gone from one run, because no storage node has a copy.
struct Losses {
  RangeSet<PageNumber> pages;
  /// The numbers of triggers whose decision or record was in a lost page, or may have been.
  RangeSet<uint64_t> records;
  RangeSet<uint64_t> damaged;  ///< The numbers of records with samples in a lost pack.
  bool settings = false;       ///< The run's own, so that the configured ones stand in for them.

  bool empty() const { return pages.empty() && records.empty() && damaged.empty() && !settings; }
  /// Whether the run's last triggers are lost, with no telling how many there were.
  bool has_open_end() const { return records.contains(max_trigger_number); }
  void add(const Losses& more);

  /// Such as "records 4-9; samples of records 2, 12; log page 31".
  std::string in_words() const;
  /// An error of the kind `lost`, unless it is empty().
  Result<> check(RunNumber run) const;

  friend bool operator==(const Losses&, const Losses&) = default;
};

/// Calls `read` again if it fails on lost data. A pack whose last copy turns out damaged in the middle of a
/// record fails that reading, and is known to be lost from the start of the next.
template <class Read>
auto again_after_loss(Read read) {
  constexpr int most_attempts = 16;
  auto result = read();
  for (int attempt = 1; attempt < most_attempts && is_lost(result); ++attempt) {
    result = read();
  }
  return result;
}

}  // namespace pluck
