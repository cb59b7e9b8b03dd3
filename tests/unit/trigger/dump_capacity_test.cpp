#include "trigger/dumps/dump_capacity.h"

#include <gmock/gmock.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr uint64_t gigabyte = 1'000'000'000;

/// One readout node, whose links make 1 GB a second, and three disks of 200 GB.
class Capacity : public testing::Test {
 protected:
  static DumpDemand demand(Range<Duration> window) {
    const auto bytes = static_cast<uint64_t>(seconds(window.size()) * gigabyte);
    return {{{bytes, bytes, gigabyte}}, window};
  }

  Config config{.buffer = 10s, .hold = 4s, .nodes = sim_nodes({{Role::readout, 1}, {Role::storage, 3}})};
  std::vector<DumpPlace> places{{StorageId{0}, StorageId{1}}};
  std::vector<double> rates{gigabyte};
  DumpCapacity capacity{.config = config,
                        .places = places,
                        .speeds = {0},
                        .owed = {{}},
                        .rooms = {{0, true, 150 * gigabyte, 200 * gigabyte},
                                  {1, true, 120 * gigabyte, 200 * gigabyte},
                                  {2, true, 150 * gigabyte, 200 * gigabyte}},
                        .assured_bytes = 150 * gigabyte};
};

TEST_F(Capacity, AWritersHostThatIsFullNeedsOnlyTheClustersRoom) {
  config.nodes.front().host = config.nodes_of(Role::storage)[0].host;
  capacity.rooms[0].free = 0;
  capacity.assured_bytes = 120 * gigabyte;
  EXPECT_EQ(capacity.room(rates).now, 120s);
}

TEST_F(Capacity, AWritersHostWithoutAStandInNeedsRoomBesideWhatOpenDumpsAreOwed) {
  config.nodes.front().host = config.nodes_of(Role::storage)[1].host;
  places.front() = {StorageId{1}, StorageId{0}};
  capacity.rooms[0].free = capacity.rooms[2].free = 0;
  EXPECT_EQ(capacity.room(rates).now, 120s);
  capacity.owed = {{.unwritten = 50 * gigabyte, .uncopied = 50 * gigabyte}};
  const DumpRoom room = capacity.room(rates);
  EXPECT_EQ(room.now, 70s);
  EXPECT_EQ(room.ever, 200s);
  EXPECT_THAT(room.limit, HasSubstr("the host of readout-0"));
}

TEST_F(Capacity, AFullOrSilentDiskElsewhereRefusesNothing) {
  capacity.rooms[0].free = 0;
  capacity.rooms[1] = {.domain = 1};
  EXPECT_EQ(capacity.room(rates).now, 150s);
}

TEST_F(Capacity, AWriterMayLagByTheBufferAndHalfTheHold) {
  capacity.speeds = {gigabyte / 2};
  EXPECT_EQ(capacity.room(rates).ever, 14s);
  EXPECT_THAT(capacity.lack_for(demand({-10s, 0s})), Optional(HasSubstr("readout-0")));
  EXPECT_THAT(capacity.lack_for(demand({100s, 115s})), Optional(HasSubstr("readout-0")));
  capacity.owed = {{.unwritten = 10 * gigabyte, .uncopied = 10 * gigabyte}};
  EXPECT_TRUE(capacity.lack_for(demand({0s, 10s})));
  EXPECT_FALSE(capacity.lack_for(demand({20s, 30s})));
}

}  // namespace
}  // namespace pluck
