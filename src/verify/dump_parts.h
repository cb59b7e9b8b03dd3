#pragma once

#include <mutex>

#include "records/record.h"
#include "verify/verify.h"

namespace pluck {

/// Deals out the samples of dumps to threads, and to the parts of `verify --part`. Each gets a stretch of one
/// readout node's links, since those share their packs.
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
  std::vector<RangeSet<LinkId>> shares_;  ///< What is left of the first, the next last.
  Duration done_{};                       ///< Of that one.
  uint64_t dealt_ = 0;
};

}  // namespace pluck
