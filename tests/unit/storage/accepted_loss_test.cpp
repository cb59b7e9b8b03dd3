#include <gtest/gtest.h>

#include "storage/inventory.h"

namespace pluck {
namespace {

constexpr RunNumber run{1};

StorageOrders accepting_a_loss() {
  StorageOrders orders{.commands = 8};
  orders.released.add({run, run + 1});
  orders.freed.accepted.add(volumes_of(run));
  orders.freed.last_accepted = {run, 7};
  return orders;
}

SegmentId add_file(Inventory& inventory, uint64_t salt) {
  SegmentName name;
  name.run = run;
  name.salt = salt;
  return inventory.add_segment(name, 0);
}

TEST(AcceptedLosses, OnlyFilesFromBeforeTheCommandGo) {
  Inventory inventory(StorageId{0}, 3);
  inventory.release({.commands = 7});
  const SegmentId seen = add_file(inventory, 1);
  inventory.release(accepting_a_loss());
  const SegmentId copied_back = add_file(inventory, 2);
  inventory.release(accepting_a_loss());
  EXPECT_EQ(inventory.find_segment(seen), nullptr);
  EXPECT_NE(inventory.find_segment(copied_back), nullptr);

  Inventory restarted(StorageId{0}, 3);
  const SegmentId returned = add_file(restarted, 1);
  restarted.release(accepting_a_loss());
  EXPECT_NE(restarted.find_segment(returned), nullptr);
}

}  // namespace
}  // namespace pluck
