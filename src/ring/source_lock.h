// Keeps a second outside source from a readout node, also while `pluck down` has left no rings to lock.
//
// It is the name of an abstract socket, which nothing can delete, and which ends with its process.
#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

class SourceLock {
 public:
  SourceLock() = default;
  SourceLock(const SourceLock&) = delete;
  SourceLock& operator=(const SourceLock&) = delete;
  ~SourceLock();

  /// Waits a few seconds for a dying holder. Anyone may take such a name, so one of another user is ignored.
  Result<> take(const Config& config, uint32_t readout);

 private:
  int socket_ = -1;
};

}  // namespace pluck
