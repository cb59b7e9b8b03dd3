// Puts an outside source's pieces before a LeapWatch, as PacketSorter does with packets. Such a source keeps
// its samples in order, so each piece is judged at once and none is held.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "ring/leap_watch.h"
#include "ring/link_clock.h"
#include "ring/ring.h"

namespace pluck {

class SourceWatch {
 public:
  /// As in RingWriter.
  using Fill = absl::FunctionRef<void(SampleRange, Memory)>;
  enum class Verdict : uint8_t { believed, new_time, misstamped };

  /// `kept` is as in UsualLead.
  SourceWatch(const Geometry& geometry, Ring ring, SharedWord& kept);

  /// The writer drops the samples from `limit` on by itself. `now` has detector time.
  Verdict judge(SampleRange range, Fill fill, SampleIndex limit, HostTime now);

 private:
  bool contradicts_ring(SampleRange passed, Fill fill);

  Geometry geometry_;
  Ring ring_;
  LeapWatch leaps_;
  SampleIndex next_;  ///< The end of the furthest piece that was believed.
  std::vector<std::byte> known_;
  std::vector<std::byte> offered_;
};

}  // namespace pluck
