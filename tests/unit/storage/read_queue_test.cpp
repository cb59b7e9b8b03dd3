// Clients' reads beside a storage node's writes.
#include <gtest/gtest.h>

#include "simulated_storage.h"

namespace pluck {
namespace {

class ReadsBesideWrites : public testing::Test {
 protected:
  /// Keeps 100 reads waiting, and counts those that succeed.
  struct Scan {
    std::unique_ptr<StorageClient> client;
    size_t reads = 0;
  };

  Scan& start_scan(bool yields) {
    Scan& scan = scans.emplace_back(Scan{storage.new_client({.yields_to_writes = yields})});
    for (int read = 0; read < 100; ++read) {
      read_on(scan);
    }
    scan.client->world.wake();
    return scan;
  }

  void read_on(Scan& scan) {
    scan.client->blobs->get(ref, [this, &scan](const Result<Bytes>& bytes) {
      EXPECT_TRUE(bytes);
      ++scan.reads;
      read_on(scan);
    });
  }

  void take_data(int milliseconds) {
    for (int step = 0; step < milliseconds; ++step) {
      storage.start_put(pack_of(1), 100);
      storage.loop.run_for(1ms);
    }
  }

  SimulatedStorage storage{"ab"};
  BlobRef ref = storage.put(pack_of(1), 100).ref.value();
  std::deque<Scan> scans;
  /// How many reads two disks do in a second, one after another.
  size_t one_by_one = 2 * (1s / storage.disks[0].conditions.delay);
};

TEST_F(ReadsBesideWrites, GetAQuarterWhileWritesQueueAndAllThatIsSpareOtherwise) {
  const Scan& scan = start_scan(true);
  take_data(200);
  size_t before = scan.reads;
  take_data(100);
  EXPECT_GT(scan.reads - before, one_by_one);

  constexpr int slowdown = 30;
  for (SimDisk& disk : storage.disks) {
    disk.conditions.delay *= slowdown;
  }
  take_data(600);
  before = scan.reads;
  take_data(2000);
  EXPECT_GT(scan.reads - before, 2 * one_by_one / slowdown / 10);
  EXPECT_LT(scan.reads - before, 2 * one_by_one / slowdown / 3);

  before = scan.reads;
  storage.loop.run_for(200ms);
  EXPECT_GT(scan.reads - before, one_by_one / slowdown);
}

TEST_F(ReadsBesideWrites, ThoseOfTriggerNodesAreNotHeldBack) {
  start_scan(true);
  const Scan& standby = start_scan(false);
  take_data(200);
  EXPECT_GT(standby.reads, one_by_one);
}

TEST_F(ReadsBesideWrites, ALookupOvertakesScans) {
  for (int scan = 0; scan < 8; ++scan) {
    start_scan(true);
  }
  const auto lookup = storage.new_client({.yields_to_writes = true});
  take_data(300);
  bool is_found = false;
  lookup->blobs->get(ref, [&](const Result<Bytes>& bytes) { is_found = bytes.has_value(); });
  lookup->world.wake();
  take_data(20);
  EXPECT_TRUE(is_found);
}

}  // namespace
}  // namespace pluck
