// Two disks that are lost at once, and the operator who then runs `pluck salvage`.
#pragma once

#include <optional>

#include "sim/loss.h"
#include "sim/salvage_command.h"

namespace pluck::sim {

/// The operator of a trial.
class Salvager {
 public:
  explicit Salvager(Trial& trial) : trial_(trial), command_(trial.cluster.network, trial.config) {}

  /// Waits until a trigger node leads, or says that the log's end is unknown. Returns that doubt.
  std::optional<UnknownEnd> await_verdict();
  /// What a salvage would do.
  SalvagePlan plan(SalvageChoice choice = {});
  /// Gives its word for whichever plan is offered, until a trigger node leads and has no witness against it.
  void salvage(SalvageChoice choice = {});

 private:
  Trial& trial_;
  SalvageCommand command_;
};

/// `lost` takes the notes of all hosts too, so that only the folders can tell of the loss.
enum class Bookmarks : uint8_t { lost, kept };

/// Their nodes are down for a moment. The clients die too, and so forget what they have heard.
void wipe_disks(Trial& trial, std::initializer_list<StorageId> nodes, Bookmarks bookmarks = Bookmarks::lost);
/// Kills every trigger and storage node for a moment, and replaces etcd.
void start_cold(Trial& trial);

/// Cuts the power of every storage and trigger node, and damages every copy of the newest committed pages.
void cut_power_and_rot(Trial& trial, uint64_t pages);
/// If a plain salvage is refused after that, the operator takes the later side that the plan names. A refusal
/// that the disks do not bear out is a finding.
SalvageChoice choice_after_rot(Trial& trial, uint64_t pages, const SalvagePlan& plan);

/// Wipes two disks of a settled trial under traffic, or lets its last pages rot, and salvages if need be.
void run_two_lost_disks(Trial& trial);

}  // namespace pluck::sim
