#include "storage/speed_probe.h"

#include "simulated_storage.h"

namespace pluck {
namespace {

constexpr uint64_t room = uint64_t{1} << 34;

/// Each append takes about 0.2 s, so the most that four files of 4 MiB at a time can show is 84 MB/s.
uint64_t measure(uint64_t needed) {
  SimulatedStorage storage;
  SimDisk disk(storage.loop);
  disk.mount(storage.client->world);
  disk.conditions.delay = 100ms;
  SpeedProbe probe(storage.client->world, disk);
  uint64_t speed = 0;
  EXPECT_TRUE(storage.within(50s, [&] { return (speed = probe.speed(needed, room, true)) > 0; }));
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

TEST(SpeedProbe, SeldomTriesASlowDiskAgainBesidePacks) {
  SimulatedStorage storage;
  SimDisk disk(storage.loop);
  disk.mount(storage.client->world);
  disk.conditions.delay = 100ms;
  SpeedProbe probe(storage.client->world, disk);
  const auto shows = [&](uint64_t speed, Duration time, bool gets_packs) {
    return storage.within(time, [&] { return probe.speed(1'000'000'000, room, gets_packs) > speed; });
  };
  ASSERT_TRUE(shows(0, 50s, true));
  disk.conditions.delay = 30ms;
  EXPECT_FALSE(shows(120'000'000, 50s, true));
  EXPECT_TRUE(shows(120'000'000, 20s, true));
  disk.conditions.delay = 5ms;
  EXPECT_TRUE(shows(400'000'000, 10s, false));
}

}  // namespace
}  // namespace pluck
