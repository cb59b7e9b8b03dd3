// What the commands that send decisions have in common.
#pragma once

#include "play/player.h"

namespace pluck {

/// Shows the progress of `play`, and turns its counts into the command's result.
Result<> watch_playing(PlayOptions options,
                       const std::function<Result<EventCounts>(const PlayOptions&)>& play);

}  // namespace pluck
