#pragma once

#include <vector>

#include "sim/trial.h"

namespace pluck::sim {

/// What clients do. The chances are per decision, and the periods are means.
struct Traffic {
  Duration every = 20ms;   ///< Between decisions.
  Duration window = 20ms;  ///< The longest usual window.
  double hot = 0;          ///< It names module 0 alone.
  double late = 0;         ///< By up to twice the buffer.
  double early = 0;
  double large = 0;  ///< Up to twice as long as the hold area.
  double echo = 0;   ///< Its window is that of the last decision, give or take a hundredth.
  double burst = 0;  ///< Dozens come at once.
  double retry = 0;  ///< Some client sends an earlier decision again.
  double conflict = 0;
  double invalid = 0;
  Duration command_every{};  ///< Run control, exclusions and releases. Zero for none.
  Duration read_every = 2s;
};

Traffic random_traffic(SimRandom& random, const Geometry& detector);

/// Keeps a trial's clients busy for as long as it exists.
class Workload {
 public:
  Workload(Trial& trial, Traffic traffic);

 private:
  void repeat(Duration mean, void (Workload::*work)());
  void send();
  void dump();
  void command();
  void read();
  Decision fresh_decision();
  Decision variant_of(Decision decision);
  Selector random_selector();
  Action random_action(const LogState& state);

  Trial& trial_;
  const Config& config_;
  SimRandom& random_;
  Traffic traffic_;
  std::vector<Decision> sent_;
  std::vector<Decision> dumps_;
  Lifetime lifetime_;
};

}  // namespace pluck::sim
