// An open-loop load: each decision leaves at its time, whatever became of the ones before it.
#pragma once

#include <functional>

#include "bench/outage.h"
#include "bench/tally.h"
#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Enough clients that none needs more than a small part of a core.
uint32_t clients_for(const TrafficSpec& spec);

/// Plays the traffic into the open run, each slice on a thread and a connection of its own. It returns once
/// every decision has its final answer, or the cluster has long given none. `on_second` is called on the
/// caller's thread, at the origin and at the end of each second of the tally.
Result<Tally> play(const Config& config, const TrafficSpec& spec, DetectorTime origin, uint32_t clients,
                   const std::optional<ExpectedOutage>& outage, const std::function<void()>& on_second);

}  // namespace pluck
