#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/config.h"
#include "core/result.h"
#include "format/link_trouble.h"
#include "net/setup.h"

namespace pluck {

/// What one node showed of itself. With neither an objection nor a setup, it was silent.
struct Sighting {
  std::optional<std::string> objection;
  std::optional<Setup> setup;
  /// Its clock is ahead of this machine's by at least the first, and at most the second. It was read between
  /// a question and its answer, so a slow network widens these bounds and never makes them wrong.
  Duration least_lead = Duration::min();
  Duration most_lead = Duration::max();
  /// If it has stopped answering as the questions grew: the padding of the one that got no answer.
  std::optional<size_t> lost_bytes;
  LinkTroubles links;  ///< From a readout node.
};

/// Asks every node with a port for its Setup, a few times and then in ever larger messages. The result is by
/// NodeId.
Result<std::vector<Sighting>> survey(const Config& config);

}  // namespace pluck
