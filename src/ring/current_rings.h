// Says which memory a source's writers should use, when one thread may exchange it under the others.
//
// A writer moves only between two writes, since a stamp in the new file must not vouch for samples that went
// into the old one.
#pragma once

#include <memory>
#include <mutex>

#include "ring/layout.h"

namespace pluck {

template <class Layout>
class CurrentBlock {
 public:
  struct Lease {
    Memory memory;
    std::shared_ptr<const void> owner;  ///< Keeps `memory` mapped.
    bool is_released = false;           ///< Nobody can read `memory` any more, so it should not be touched.
    uint64_t generation = 0;
    std::shared_ptr<const Layout> layout;  ///< That of `memory`, or null if it is the configured one.
  };

  explicit CurrentBlock(Layout layout) : layout_(std::move(layout)) {}

  const Layout& layout() const { return layout_; }
  uint64_t generation() const { return generation_.load(std::memory_order_relaxed); }

  Lease lease() const {
    const std::lock_guard lock(mutex_);
    return lease_;
  }
  void replace(Lease lease) {
    const std::lock_guard lock(mutex_);
    lease.generation = ++generation_;
    std::swap(lease_, lease);
  }

 private:
  Layout layout_;
  std::atomic<uint64_t> generation_ = 0;
  mutable std::mutex mutex_;
  Lease lease_;
};

using CurrentRings = CurrentBlock<RingLayout>;
using CurrentHolds = CurrentBlock<HoldLayout>;

}  // namespace pluck
