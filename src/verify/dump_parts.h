#pragma once

#include <mutex>

#include "records/record.h"
#include "verify/verify.h"

namespace pluck {

/// Deals out the samples of dumps to threads, and to the parts of `verify --part`, a stretch of a module at a
/// time.
class DumpParts {
 public:
  /// The dumps must outlive it.
  DumpParts(std::span<const Record> dumps, const Geometry& detector, VerifyPart part)
      : dumps_(dumps), detector_(detector), part_(part) {}

  /// A dump with its excerpt set. From any thread.
  std::optional<Record> take();

 private:
  Excerpt cut();

  std::span<const Record> dumps_;  ///< Those that are left.
  Geometry detector_;
  VerifyPart part_;
  std::mutex mutex_;
  size_t module_ = 0;  ///< Its place in the first.
  Duration done_{};    ///< Of that module.
  uint64_t dealt_ = 0;
};

}  // namespace pluck
