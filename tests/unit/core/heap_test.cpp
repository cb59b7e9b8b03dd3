#include "core/heap.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <latch>
#include <string>
#include <thread>

namespace pluck {
namespace {

constexpr uint64_t mb = 1U << 20;

class Trimming : public testing::Test {
 protected:
  void use(uint64_t bytes, Duration length) {
    in_use = bytes;
    for (; length > 0s; length -= HeapTrimmer::interval) {
      resident = std::max(resident, in_use + between_steps);
      processor_time += is_busy ? HeapTrimmer::interval : 0s;
      trimmer.step();
    }
  }

  bool is_busy = false;
  Duration processor_time{};
  int counts = 0;
  uint64_t in_use = 0;
  uint64_t resident = 0;
  uint64_t stuck = 0;
  uint64_t between_steps = 0;  ///< What is used and freed again unseen.
  int trims = 0;
  HeapTrimmer trimmer{{[this] {
                         ++counts;
                         return in_use;
                       },
                       [this] { return resident; }, [this] { return processor_time; },
                       [this] {
                         resident = in_use + stuck;
                         ++trims;
                       }}};
};

TEST_F(Trimming, GivesABacklogsMemoryBackWithinFifteenSeconds) {
  use(40 * mb, 60s);
  use(300 * mb, 20s);
  use(40 * mb, 15s);
  EXPECT_EQ(resident, 40 * mb);
  EXPECT_EQ(trims, 1);
}

TEST_F(Trimming, DisturbsABusyProcessOnlyTwiceAMinute) {
  is_busy = true;
  use(900 * mb, 60s);
  use(200 * mb, 30s);
  EXPECT_EQ(resident, 200 * mb);
  EXPECT_EQ(counts, 3);
}

TEST_F(Trimming, LeavesALoadThatComesAndGoesAlone) {
  for (int spill = 0; spill < 20; ++spill) {
    use(300 * mb, 5s);
    use(40 * mb, 10s);
  }
  EXPECT_EQ(trims, 0);
}

TEST_F(Trimming, LeavesALargeHeapSomeSlack) {
  between_steps = 100 * mb;
  use(500 * mb, 600s);
  EXPECT_EQ(trims, 0);
}

TEST_F(Trimming, IsRepeatedOnlyTwiceAMinuteForWhatItCouldNotGiveBack) {
  stuck = 30 * mb;
  use(300 * mb, 20s);
  use(10 * mb, 600s);
  EXPECT_LE(trims, 20);
}

TEST_F(Trimming, GivesPagesBackOnceTheirLastBlocksAreFreedAndThenRests) {
  stuck = 30 * mb;
  use(300 * mb, 20s);
  use(10 * mb, 20s);
  ASSERT_EQ(resident, 40 * mb);
  stuck = 0;
  use(10 * mb, 30s);
  EXPECT_EQ(resident, 10 * mb);
  use(10 * mb, 600s);
  EXPECT_EQ(trims, 2);
}

TEST_F(Trimming, IsRareWhenABusyProcessNeedsTheMemoryAgainAtOnce) {
  is_busy = true;
  between_steps = 200 * mb;
  use(10 * mb, 600s);
  EXPECT_LE(trims, 20);
}

TEST(OwnHeap, GivesBackWhatLiesBelowMemoryInUse) {
  const HeapTrimmer::Process process = HeapTrimmer::this_process();
  process.trim();
  const uint64_t before = process.resident_bytes();
  std::vector<std::string> backlog(64 * mb / 4000, std::string(4000, 'x'));
  if (process.bytes_in_use() < 60 * mb) {
    GTEST_SKIP() << "a sanitizer has replaced malloc";
  }
  const std::string last = std::move(backlog.back());
  backlog.clear();
  ASSERT_GT(process.resident_bytes(), before + 60 * mb);

  HeapTrimmer trimmer(process);
  for (int step = 0; step < 6; ++step) {
    trimmer.step();
  }
  EXPECT_LT(process.resident_bytes(), before + 8 * mb);
}

/// What stays of eight threads that have each used and freed 900 kB, all at once.
uint64_t left_by_workers() {
  constexpr int workers = 8;
  const HeapTrimmer::Process process = HeapTrimmer::this_process();
  process.trim();
  const uint64_t before = process.resident_bytes();
  std::latch all_in_use(workers);
  std::vector<std::jthread> threads(workers);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const std::string batch(900'000, 'x');
      all_in_use.arrive_and_wait();
    });
  }
  threads.clear();
  process.trim();
  return std::max(process.resident_bytes(), before) - before;
}

TEST(OwnHeap, KeepsLittleForATriggerNodesIdleWorkers) {
  if (HeapTrimmer::this_process().bytes_in_use() == 0) {
    GTEST_SKIP() << "a sanitizer has replaced malloc";
  }
  const auto in_a_process_of_its_own = [] {
    set_up_heap(Role::trigger);
    std::_Exit(left_by_workers() < 2 * mb ? 0 : 1);
  };
  EXPECT_EXIT(in_a_process_of_its_own(), testing::ExitedWithCode(0), "");
}

TEST(OwnHeap, StillPrefersHugePagesAfterATrim) {
  if (HeapTrimmer::this_process().bytes_in_use() == 0 ||
      !std::filesystem::exists("/sys/kernel/mm/transparent_hugepage/khugepaged")) {
    GTEST_SKIP() << "a sanitizer has replaced malloc, or the kernel has no huge pages";
  }
  const auto in_a_process_of_its_own = [] {
    set_up_heap(Role::storage);
    prefer_huge_pages();
    HeapTrimmer::this_process().trim();
    std::ifstream mappings("/proc/self/smaps");
    // After a fork the room may be two mappings.
    uint64_t kilobytes = 0;
    uint64_t huge_kilobytes = 0;
    for (std::string word; mappings >> word;) {
      if (word == "Size:") {
        mappings >> kilobytes;
      }
      huge_kilobytes += word == "hg" ? kilobytes : 0;
    }
    std::_Exit(huge_kilobytes >= 256U << 10 ? 0 : 1);
  };
  EXPECT_EXIT(in_a_process_of_its_own(), testing::ExitedWithCode(0), "");
}

TEST(HeapGear, ShiftsUpAtOnceAndDownOnlyAfterACalm) {
  Duration processor_time = 1h;
  std::vector<bool> shifts;
  HeapGear gear({[&] { return processor_time; }, [&](bool is_busy) { shifts.push_back(is_busy); }});
  const auto run = [&](int percent, Duration length) {
    for (; length > 0s; length -= HeapGear::interval) {
      processor_time += HeapGear::interval * percent / 100;
      gear.step();
    }
  };
  run(90, 10s);
  EXPECT_TRUE(shifts.empty());
  run(150, HeapGear::interval);
  EXPECT_EQ(shifts, std::vector{true});
  run(0, HeapGear::time_to_calm - HeapGear::interval);
  run(150, 10s);
  EXPECT_EQ(shifts, std::vector{true});
  run(50, HeapGear::time_to_calm);
  EXPECT_EQ(shifts, (std::vector{true, false}));
  run(0, 10s);
  EXPECT_EQ(shifts.size(), 2);
}

TEST(ClearForReuse, KeepsRoomForAsMuchAgainButNotForAPastBurst) {
  std::vector<uint64_t> items(1'000'000);
  clear_for_reuse(items);
  EXPECT_TRUE(items.empty());
  EXPECT_EQ(items.capacity(), 1'000'000);
  items.resize(1000);
  clear_for_reuse(items);
  EXPECT_EQ(items.capacity(), 0);
}

}  // namespace
}  // namespace pluck
