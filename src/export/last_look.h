#pragma once

#include <functional>

#include "client/client.h"

namespace pluck {

/// Making or checking the copies of a large run takes long, and what they lack may have come back meanwhile.
/// It may also do so during a second `look`, so only a look counts during which no storage node has regained
/// anything. Gives the signs of that look, for the leader to go on from.
Result<ClusterSigns> take_last_look(const Config& config, Client& client,
                                    const std::function<Result<>()>& look);

}  // namespace pluck
