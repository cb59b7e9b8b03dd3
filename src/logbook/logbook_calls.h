// What a command does with the logbook. These calls block, but hardly for nodes that are silent.
#pragma once

#include "core/config.h"
#include "core/result.h"
#include "format/logbook_messages.h"

namespace pluck {

struct GatheredLogbook {
  std::vector<LogbookEntry> entries;  ///< Oldest first.
  std::vector<NodeId> silent;         ///< Their files have been read instead, if this host has them.
};

/// Merges all copies that can be had. It needs no leader, and on a host with a copy no running node.
Result<GatheredLogbook> gather_logbook(const Config& config);

/// Enters a command that has been carried out, if it is one that no leader sees.
void enter_command(const Config& config, std::string text);
/// The same without a warning if no node takes it, for a command to which that is usual.
std::optional<Error> offer_command(const Config& config, std::string text);

}  // namespace pluck
