// What a trigger node has to tell the logbook, in words.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/config.h"

namespace pluck {

struct Command;
struct Office;

struct Occurrence {
  std::string kind;
  std::string text;
  std::optional<uint64_t> id;  ///< If two leaders may both tell of it.
};
using Chronicle = std::function<void(Occurrence)>;

Occurrence describe_command(const Command& command);
/// `before` is the office that this node found, and `after` its own. `reason` is that of an offer of the
/// lead, if it had one.
Occurrence describe_accession(const Config& config, const Node& self, const Office& before,
                              const Office& after, const std::optional<std::string>& reason);

}  // namespace pluck
