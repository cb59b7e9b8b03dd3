#include <gtest/gtest.h>

#include "blob/orders_for_version.h"

namespace pluck {
namespace {

StorageOrders as_heard(const StorageOrders& orders, FormatVersion version) {
  const Bytes sent = encode(orders_for_version(orders, version).value(), version);
  return decode<StorageOrders>(sent.view(), version).value();
}

TEST(OlderNodes, HearOfNoDeletionWhoseConditionTheyCannotSee) {
  StorageOrders orders{.first_page = PageNumber{7}, .deletions_need = LogPlace{Epoch{1}, PageNumber{9}}};
  orders.released.add({RunNumber{1}, RunNumber{2}});
  orders.freed.volumes.add({volume_id(RunNumber{2}, 1), volume_id(RunNumber{2}, 2)});
  EXPECT_EQ(as_heard(orders, 5), orders);
  EXPECT_EQ(as_heard(orders, 4), StorageOrders{});
  orders.deletions_need.reset();
  EXPECT_EQ(as_heard(orders, 4), orders);
}

}  // namespace
}  // namespace pluck
