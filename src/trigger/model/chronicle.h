// What a trigger node has to tell the logbook, in words.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/config.h"

namespace pluck {

struct Command;
struct LogState;
struct Office;

struct Occurrence {
  std::string kind;
  std::string text;
  std::optional<uint64_t> id;  ///< If two leaders may both tell of it.
  uint64_t revision = 0;       ///< Then the higher is kept.
};
using Chronicle = std::function<void(Occurrence)>;

/// From the state and the selection just before it is carried out.
Occurrence describe_command(const Command& command, const LogState& state,
                            const SelectionSettings& selection);
/// For one that was carried out earlier, so that the state before it is not known.
Occurrence describe_repeated_command(const Command& command);
/// `before` is the office that this node found, and `after` its own. `reason` is that of an offer of the
/// lead, if it had one.
Occurrence describe_accession(const Config& config, const Node& self, const Office& before,
                              const Office& after, const std::optional<std::string>& reason);

}  // namespace pluck
