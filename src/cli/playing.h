// What the commands that send decisions have in common.
#pragma once

#include "cli/command_line.h"
#include "play/player.h"

namespace pluck {

/// --modules, --random and --sequential
void add_selector(CLI::App& command, Selector& selector);

/// Holds a decision that was made from arguments to the rules for a line of JSON.
Result<> check_given_decision(const Decision& decision, const Config& config);

/// The function says whether SIGINT or SIGTERM has come. A second signal ends the process at once.
std::function<bool()> watch_for_interrupt();

/// Shows the progress of `play`, and turns its counts into the command's result.
Result<> watch_playing(PlayOptions options,
                       const std::function<Result<EventCounts>(const PlayOptions&)>& play);

}  // namespace pluck
