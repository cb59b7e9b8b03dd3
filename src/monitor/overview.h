#pragma once

#include <nlohmann/json.hpp>

#include "monitor/alarm.h"
#include "monitor/trends.h"

namespace pluck {

/// All that the page shows of the cluster. web/types.d.ts describes its shape.
nlohmann::json overview_json(const ClusterStatus& status, const Trends& trends, const Config& config);

// `pluck status` has these parts too.
nlohmann::json alarms_json(std::span<const Alarm> alarms);
nlohmann::json refusals_json(const ClusterStatus& status, const Config& config);

}  // namespace pluck
