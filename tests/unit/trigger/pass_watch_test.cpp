#include "trigger/shard/claims/pass_watch.h"

#include <gtest/gtest.h>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

TEST(PassWatch, NewRingsHearOfWhatTheirNodeHasDeliveredAndOfNothingThatItDeferred) {
  const Config config = small_detector();
  const SampleRange delivered{SampleIndex{1000}, SampleIndex{1100}};
  const SampleRange deferred{SampleIndex{1100}, SampleIndex{1200}};
  PassWatch watch(config);
  Part part{.links = {{config.detector.links_of(ModuleId{0})}}};
  part.pack.blob.size = 1;
  watch.on_report({.wanted = {{ModuleId{0}, {delivered}}}}, {&part, 1});
  part.deferred = part.links;
  watch.on_report({.wanted = {{ModuleId{0}, {deferred}}}}, {&part, 1});

  watch.on_kept(0, {.served = Range<Duration>{1s, 2s}, .has_shut_rings = true}, Instant{});
  Keep keep;
  watch.complete(0, keep);
  const TimeRange times{config.detector.time_of(delivered.begin), config.detector.time_of(delivered.end)};
  EXPECT_EQ(keep.recorded.times.ranges, std::vector<TimeRange>{times});
}

}  // namespace
}  // namespace pluck
