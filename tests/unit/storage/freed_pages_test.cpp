#include <ranges>

#include "simulated_storage.h"

namespace pluck {
namespace {

class FreedPagesTest : public testing::TestWithParam<uint64_t>, public SimulatedStorage {
 protected:
  FreedPagesTest() : SimulatedStorage("abc", GetParam()) {}

  /// Page N is blobs[N - 1].
  void write_pages(size_t count, uint64_t epoch = 1) {
    for (; count > 0; --count) {
      put(page_at(epoch, blobs.size() + 1));
    }
  }
  void free_before(uint64_t page) {
    StorageOrders& orders = next_orders();
    orders.as_of = {Epoch{1}, std::max(orders.as_of.page, PageNumber{page})};
    orders.first_page = PageNumber{page};
  }
  size_t disks_with(const Blob& page) {
    return std::ranges::count_if(std::views::iota(0U, size()),
                                 [&](uint32_t node) { return find_on_disk(node, page) != nullptr; });
  }
};

TEST_P(FreedPagesTest, RestartsUseUpNoInodesAndLoseNoPage) {
  for (SimDisk& disk : disks) {
    disk.conditions.inodes = 12;
  }
  for (int round = 0; round < 30; ++round) {
    write_pages(2);
    ASSERT_TRUE(all_acknowledged()) << round;
    loop.run_for(round % 2 == 0 ? 3s : 10ms * (loop.random().next() % 100));
    for (uint32_t node = 0; node < size(); ++node) {
      restart(node, &SimDisk::lose_power);
    }
    ASSERT_TRUE(all_on_two_disks()) << round;
  }
  loop.run_for(10s);
  EXPECT_TRUE(std::ranges::all_of(blobs, [&](const Blob& page) { return copies_of(page) >= 2; }));
  EXPECT_EQ(total("damaged_blobs_total"), 0);
}

TEST_P(FreedPagesTest, ProcessesThatLiveOnlyBrieflyUseUpNoInodes) {
  for (SimDisk& disk : disks) {
    disk.conditions.inodes = 24;
  }
  for (int round = 0; round < 60; ++round) {
    write_pages(2);
    ASSERT_TRUE(all_acknowledged()) << round;
    loop.run_for(100ms);
    for (uint32_t node = 0; node < size(); ++node) {
      restart(node, &SimDisk::lose_power);
    }
    ASSERT_TRUE(all_on_two_disks()) << round;
  }
}

TEST_P(FreedPagesTest, ThroughCrashesAndOldDisksTheFreedPagesGoAndAllOthersStay) {
  uint64_t first = 1;
  for (int round = 0; round < 8; ++round) {
    write_pages(1 + loop.random().next() % 40);
    loop.run_for(1s);
    const uint32_t node = loop.random().next() % size();
    const auto backup = disks[node].files;
    first += loop.random().next() % (blobs.size() + 1 - first);
    free_before(first);
    loop.run_for(10ms * (loop.random().next() % 100));
    restart(node, [&](SimDisk& disk) { disk.files = round % 2 == 0 ? backup : disk.files; });
    for (size_t page = first; page <= blobs.size(); ++page) {
      ASSERT_EQ(disks_with(blobs[page - 1]), 3) << page;
    }
  }
  loop.run_for(10s);
  const size_t kept = blobs.size() + 1 - first;
  EXPECT_EQ(total("stored_blobs"), 3 * kept);
  size_t copies = 0;
  for (const Blob& page : blobs) {
    copies += disks_with(page);
  }
  EXPECT_LT(copies, 2 * 3 * kept);
  EXPECT_EQ(total("damaged_blobs_total"), 0);
  EXPECT_EQ(single_copies(), 0);
  const auto at_rest = [&] { return std::pair(total("found_blobs_total"), total("written_bytes_total")); };
  const auto before = at_rest();
  loop.run_for(70s);
  EXPECT_EQ(at_rest(), before);
}

TEST_P(FreedPagesTest, ANodeWhosePagesAreAllFreedHasLostNone) {
  write_pages(10);
  loop.run_for(1s);
  free_before(20);
  ASSERT_TRUE(within(5s, [&] { return disks_with(blobs.back()) == 0; }));
  restart(0);
  for (const StorageId node : {StorageId{0}, StorageId{1}}) {
    const PageSurvey found = survey(node);
    EXPECT_FALSE(found.newest || found.custody.may_hide_pages);
    EXPECT_EQ(found.folder.reached.value().place.page, PageNumber{20});
    EXPECT_EQ(report(node.value).alarms, std::vector<std::string>());
  }
}

TEST_P(FreedPagesTest, AFileThatIsBeingCopiedBackStaysHoweverLongThatTakes) {
  write_pages(10);
  loop.run_for(1s);
  SimDisk::Files backup = disks[0].files;
  const auto has_pages = [](const auto& file) { return file.first.starts_with("pages"); };
  std::erase_if(backup, std::not_fn(has_pages));
  for (uint32_t node = 0; node < size(); ++node) {
    std::erase_if(disks[node].files, has_pages);
  }
  free_before(10);
  loop.run_for(5s);
  ASSERT_EQ(disks_with(blobs.back()), 0);

  for (auto [name, half] : backup) {
    half.bytes.resize(half.synced /= 2);
    disks[0].files[name] = half;
  }
  loop.run_for(2min);
  for (const auto& [name, whole] : backup) {
    ASSERT_TRUE(disks[0].files.contains(name));
    disks[0].files[name] = whole;
  }
  EXPECT_TRUE(within(20s, [&] { return disks_with(blobs.back()) == 3; }));
}

TEST_P(FreedPagesTest, ALaterLeaderMayUseTheNumbersOfFreedPages) {
  free_before(20);
  loop.run_for(2s);
  write_pages(3, 2);
  loop.run_for(2s);
  EXPECT_EQ(total("stored_blobs"), 9);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FreedPagesTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace pluck
