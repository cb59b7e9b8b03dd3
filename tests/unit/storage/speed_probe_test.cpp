#include "storage/speed_probe.h"

#include "simulated_storage.h"

namespace pluck {
namespace {

/// Each append takes about 0.2 s, so the most that four files of 4 MiB at a time can show is 84 MB/s.
uint64_t measure(uint64_t needed) {
  SimulatedStorage storage;
  SimDisk disk(storage.loop);
  disk.mount(storage.client->world);
  disk.conditions.delay = 100ms;
  SpeedProbe probe(storage.client->world, disk);
  uint64_t speed = 0;
  EXPECT_TRUE(storage.within(50s, [&] { return (speed = probe.speed(needed, uint64_t{1} << 34)) > 0; }));
  storage.loop.run_for(10s);
  EXPECT_TRUE(disk.files.empty());
  return speed;
}

TEST(SpeedProbe, DoesNotTakeSlowSyncsForASlowDisk) {
  EXPECT_GE(measure(40'000'000), 40'000'000);
}

TEST(SpeedProbe, FindsADiskTooSlow) {
  EXPECT_NEAR(measure(1'000'000'000), 84e6, 20e6);
}

}  // namespace
}  // namespace pluck
