// Trials of clusters that archive their runs while they take them.
#pragma once

#include "sim/trial.h"

namespace pluck::sim {

/// Gives each storage host an archiver.
Config with_archive(Config config, Duration volume_length = 500ms);

/// Strikes the archivers and the folders at random, for as long as it exists.
class ArchiveHavoc {
 public:
  explicit ArchiveHavoc(Trial& trial);

 private:
  void repeat();
  void strike();

  Trial& trial_;
  SimRandom& random_;
  Duration every_;
  Lifetime lifetime_;
};

/// Stops the run of a settled trial. Every volume must then be archived, and the disks must have no pack left
/// unless something was lost.
void require_all_archived(Trial& trial);

}  // namespace pluck::sim
