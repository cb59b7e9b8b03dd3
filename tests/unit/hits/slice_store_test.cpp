#include "hits/slice_store.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

/// It and its state follow from its number. Every few fill a large part of the store.
HitSlice numbered(uint64_t number, bool may_be_large = true) {
  HitSlice slice{
      {detector_time(static_cast<int64_t>(number)), detector_time(static_cast<int64_t>(number) + 1)}};
  slice.hits.resize(may_be_large ? number * 7919 % 60'000 : 0,
                    {.samples = static_cast<uint32_t>(number), .peak = 1 << 30, .charge = 1 << 30});
  return slice;
}

void append_next(SliceStore& store, size_t channels, bool may_be_large = true) {
  const uint64_t number = store.kept().end;
  store.append(numbered(number, may_be_large), {SampleIndex(static_cast<int64_t>(number))},
               std::vector(channels, ChannelState{.pedestal = static_cast<int32_t>(number)}));
}

void expect_whole(const SliceStore& store, bool may_be_large = true) {
  const auto [first, end] = store.kept();
  for (uint64_t number = first; number < end; ++number) {
    ASSERT_EQ(decode<HitSlice>(store.encoded(number), HitSlice::encoded_in), numbered(number, may_be_large));
  }
  if (end > 0) {
    EXPECT_EQ(store.progress().position.value, end - 1);
    EXPECT_EQ(store.channels().back().pedestal, end - 1);
  }
}

class SliceStoreTest : public testing::Test {
 protected:
  ~SliceStoreTest() override { ::munmap(memory.data(), memory.size()); }

  SliceLayout layout{small_detector(), 0};
  size_t channels = layout.channels[0].count;
  Memory memory{static_cast<std::byte*>(
                    ::mmap(nullptr, layout.size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
                layout.size};
};

TEST_F(SliceStoreTest, DropsOnlyTheOldestToMakeRoom) {
  SliceStore store(layout, memory, 1);
  for (int count = 0; count < 60; ++count) {
    append_next(store, channels);
    expect_whole(store);
    EXPECT_GE(store.kept().size(), std::min(count + 1, 8));
  }
  EXPECT_GT(store.kept().begin, 20);
  EXPECT_EQ(store.first_ending_after(detector_time(57)), 57);
  EXPECT_EQ(store.first_ending_after(detector_time(0)), store.kept().begin);
  EXPECT_EQ(store.first_ending_after(detector_time(60)), 60);
}

TEST_F(SliceStoreTest, KeepsNoMoreThanItHasEntries) {
  SliceStore store(layout, memory, 1);
  for (uint64_t count = 0; count < layout.entries.count + 5; ++count) {
    append_next(store, channels, false);
  }
  EXPECT_EQ(store.kept().begin, 5);
  expect_whole(SliceStore(layout, memory, 2), false);
}

TEST_F(SliceStoreTest, IsWholeWheneverItsWriterIsKilled) {
  const SliceStore watched(layout, memory, 1);
  for (int kill = 0; kill < 40; ++kill) {
    const uint64_t before = watched.kept().end;
    const pid_t writer = ::fork();
    if (writer == 0) {
      for (SliceStore store(layout, memory, 2);;) {
        append_next(store, channels, false);
      }
    }
    while (watched.kept().end < before + 300) {
      std::this_thread::sleep_for(50us);
    }
    ::kill(writer, SIGKILL);
    ::waitpid(writer, nullptr, 0);
    const SliceStore store(layout, memory, 3);
    ASSERT_EQ(store.series(), 1);
    expect_whole(store, false);
  }
}

TEST_F(SliceStoreTest, BeginsAnotherSeriesIfItIsDamagedOrOfAnotherLayout) {
  uint64_t series = 1;
  for (const uint64_t offset : {layout.header.offset, layout.header.offset + 16 + 7,
                                layout.entries.offset + 15, layout.channels[1].offset, layout.bytes.offset}) {
    SliceStore store(layout, memory, series);
    append_next(store, channels);
    memory[offset] ^= std::byte{0x40};
    const SliceStore next(layout, memory, ++series);
    EXPECT_EQ(next.series(), series);
    EXPECT_TRUE(next.kept().empty() && next.channels().empty());
  }
}

}  // namespace
}  // namespace pluck
