#pragma once

#include "bench/figures.h"
#include "client/client.h"

namespace pluck {

struct TrialOptions {
  TrafficSpec traffic;
  uint32_t clients = 0;    ///< Or 0 to fit the rate.
  bool reads_back = true;  ///< The run's records, for their count and their bytes.
  bool verify = true;
  bool is_warm = false;            ///< Whether the rings are known to be full.
  std::vector<std::string> apart;  ///< Readout nodes or hosts that are expected to fail.
};

/// Plays one load into a run that has just started, stops the run, and reads it back. A slow or wrong cluster
/// shows in the figures; an error means that there are none.
Result<Figures> run_trial(const Config& config, Client& client, RunNumber run, const TrialOptions& options);

/// Names the run, so that it cannot stop one that somebody else has started since. Says whether its triggers
/// were saved within that time. The run takes no more either way.
Result<bool> stop_run(Client& client, RunNumber run, Duration patience);

}  // namespace pluck
