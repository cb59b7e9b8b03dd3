// The one place that decides what is wrong with a cluster. The page, the metrics, the history and
// `pluck status` all call it, and the alert rules only forward its verdicts.
//
// It needs one status and no memory. What takes a history to see, such as a filling disk, the monitor node
// works out and puts in its own report (see trends.h), so a command that asks once still gets every alarm.
#pragma once

#include "client/status.h"
#include "monitor/alarm.h"

namespace pluck {

/// One for each cause, critical ones first. There are a few of each kind at most, however large the cluster.
std::vector<Alarm> find_alarms(const ClusterStatus& status, const Config& config);

}  // namespace pluck
