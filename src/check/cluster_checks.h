#pragma once

#include <span>

#include "check/finding.h"
#include "check/survey.h"

namespace pluck {

/// Judges a survey: who is silent or refuses, and whose configuration or clock differs from this machine's.
/// That nobody answers is a fault only if `expected_up`. Once a selection `is_applied`, the one that a node
/// started with no longer counts.
Findings check_cluster(const Config& config, std::span<const Sighting> sightings,
                       std::span<const NodeId> retired, bool expected_up, bool is_applied);

}  // namespace pluck
