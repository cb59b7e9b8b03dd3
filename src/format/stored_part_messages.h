// How a new leader learns from the builders what its predecessors had them store.
#pragma once

#include "format/builder_messages.h"

namespace pluck {

/// A builder remembers about this many ranges of StoredParts, and a leader takes as many from all builders.
inline constexpr uint64_t max_stored_parts_weight = 1U << 18;
inline constexpr Duration longest_listing_delay = 300ms;

/// The builder answers once it has no part in hand, or after longest_listing_delay.
struct AskStoredParts {
  static constexpr MessageKind kind = 38;
  Epoch epoch;
  SampleIndex first_needed;  ///< No unsaved trigger needs an earlier sample.
  uint64_t most_weight = 0;
};

/// The pack has the wanted samples of these links, but for the gaps.
struct StoredPart {
  RunNumber run;
  RunId run_id;
  std::vector<ModuleRanges> wanted;
  RangeSet<LinkId> links;
  std::vector<Gap> gaps;
  PackRef pack;
  Duration age{};  ///< Since before its samples were fetched.

  Since<4> version_4;
  uint32_t volume = 1;
};

struct StoredPartList {
  static constexpr MessageKind kind = 39;
  Epoch epoch;
  std::vector<StoredPart> parts;
};

}  // namespace pluck
