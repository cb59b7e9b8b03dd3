#pragma once

#include "check/finding.h"
#include "check/survey.h"
#include "launch/census.h"

namespace pluck {

struct ClusterView {
  std::vector<Sighting> sightings;
  ClusterStatus status;
  Residents residents;
  std::vector<Setting> settings;  ///< This machine's.
  bool is_applied = false;        ///< Whether `pluck apply` has changed the configuration since the start.
};

/// Judges who is silent or refuses, whose configuration or clock differs from this machine's, and who is
/// stale. That nobody answers is a fault only if `expected_up`.
Findings check_cluster(const Config& config, const ClusterView& view, bool expected_up);

}  // namespace pluck
