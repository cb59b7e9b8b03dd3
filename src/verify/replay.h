#pragma once

#include "records/record.h"
#include "verify/verify.h"

namespace pluck {

/// Selects the modules of a run's triggers again, from their decisions and the run's settings alone. It keeps
/// its own sequential cursor, so a wrong one in the log is found too.
class Replay {
 public:
  explicit Replay(RunSettings settings) : settings_(std::move(settings)) {}

  /// Takes every accepted trigger in turn, and returns the modules that it should have.
  ModuleList next(const Accepted& accepted);
  /// Call it before next() if the triggers before this one are lost.
  void resume_at(const Accepted& accepted);
  uint64_t triggers() const { return last_number_; }
  const Faults& faults() const { return faults_; }

 private:
  RunSettings settings_;
  uint64_t last_number_ = 0;
  uint32_t cursor_ = 0;
  Faults faults_;
};

}  // namespace pluck
