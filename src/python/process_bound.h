#pragma once

#include <unistd.h>

#include <memory>

#include "python/waiting.h"

namespace pluck {

/// Holds an object with threads or connections. A fork, as multiprocessing makes, has none of the threads and
/// shares the connections, so there it refuses to be used, and is never destroyed.
template <class T>
class ProcessBound {
 public:
  template <class... Arguments>
  explicit ProcessBound(Arguments... arguments) : object_(std::make_unique<T>(std::move(arguments)...)) {}
  ProcessBound(const ProcessBound&) = delete;
  ProcessBound& operator=(const ProcessBound&) = delete;
  ~ProcessBound() {
    if (getpid() != owner_) {
      std::ignore = object_.release();
    }
  }

  T* operator->() const {
    if (getpid() != owner_) {
      throw Failure(
          {.message = "a submitter or a reader cannot be used after a fork; get a new one from the Cluster"});
    }
    return object_.get();
  }

 private:
  pid_t owner_ = getpid();
  std::unique_ptr<T> object_;
};

}  // namespace pluck
