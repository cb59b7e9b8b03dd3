#include "ring/ring_files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

class RingFiles : public testing::Test {
 public:
  RingFiles() { config.dir = fmt::format("/nowhere/ring-files-{}", ::getpid()); }
  ~RingFiles() override { std::filesystem::remove_all(shared_memory_dir(config)); }

  std::unique_ptr<SharedFile> open() const {
    return SharedFile::open(config, 0, RingLayout(config, 0)).value();
  }
  auto count_files() const {
    return std::ranges::count_if(std::filesystem::recursive_directory_iterator(shared_memory_dir(config)),
                                 [](const auto& entry) { return entry.is_regular_file(); });
  }

  Config config = small_detector();
};

TEST_F(RingFiles, ContentsOutliveEveryUserUntilTheyAreRemoved) {
  open()->memory().back() = std::byte{42};
  EXPECT_EQ(open()->memory().back(), std::byte{42});
  std::filesystem::remove_all(shared_memory_dir(config));
  EXPECT_EQ(open()->memory().back(), std::byte{0});
}

TEST_F(RingFiles, AnotherSeedStartsEmptyAndFreesTheOldFileOnceItIsUnused) {
  auto old = open();
  old->memory().back() = std::byte{42};
  ++config.simulation.seed;
  EXPECT_EQ(open()->memory().back(), std::byte{0});
  EXPECT_EQ(count_files(), 2);
  old.reset();
  open();
  EXPECT_EQ(count_files(), 1);
}

TEST_F(RingFiles, ANewClusterInTheSameFolderInheritsNoClaims) {
  const HoldLayout holds(config, RingLayout(config, 0));
  SharedFile::open(config, 0, holds, "old").value()->memory().back() = std::byte{42};
  EXPECT_EQ(SharedFile::open(config, 0, holds, "old").value()->memory().back(), std::byte{42});
  EXPECT_EQ(SharedFile::open(config, 0, holds, "new").value()->memory().back(), std::byte{0});
}

TEST_F(RingFiles, TheRingsWriterKeepsDeletedHoldAreasUntilAnotherClusterHasItsOwn) {
  const HoldLayout layout(config, RingLayout(config, 0));
  const auto rings = open();
  const auto run_readout = [&](std::string_view cluster) {
    const auto holds = SharedFile::open(config, 0, layout, cluster).value();
    EXPECT_TRUE(holds->become_writer());
    EXPECT_TRUE(rings->keep_with_holds());
    return std::exchange(holds->memory().back(), std::byte{42});
  };
  run_readout("old");
  std::filesystem::remove_all(shared_memory_dir(config));
  EXPECT_TRUE(rings->keep_with_holds());
  EXPECT_EQ(run_readout("old"), std::byte{42});
  EXPECT_EQ(run_readout("new"), std::byte{0});
  EXPECT_EQ(run_readout("old"), std::byte{0});
}

TEST_F(RingFiles, ADumpAloneKeepsThemFromBeingDeletedOrReplaced) {
  const HoldLayout layout(config, RingLayout(config, 0));
  const auto rings = open();
  HoldLayout::dump_epoch.in(SharedFile::open(config, 0, layout, "old").value()->memory()).front() = 7;
  EXPECT_FALSE(SharedFile::open(config, 0, layout, "new"));
  EXPECT_TRUE(rings->keep_if_claimed(layout));
  std::filesystem::remove_all(shared_memory_dir(config));
  EXPECT_TRUE(rings->keep_if_claimed(layout));
  const auto holds = SharedFile::open(config, 0, layout, "old").value();
  EXPECT_EQ(HoldLayout::dump_epoch.in(holds->memory()).front(), 7);
}

TEST_F(RingFiles, HaveNoHoleThatAFullFilesystemCouldRefuse) {
  const RingLayout rings(config, 0);
  ASSERT_TRUE(SharedFile::open(config, 0, rings));
  ASSERT_TRUE(SharedFile::open(config, 0, HoldLayout(config, rings), "cluster").value()->reserve_all());
  ASSERT_EQ(count_files(), 2);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(shared_memory_dir(config))) {
    if (struct stat status{}; entry.is_regular_file()) {
      ASSERT_EQ(::stat(entry.path().c_str(), &status), 0);
      EXPECT_GE(status.st_blocks * S_BLKSIZE, status.st_size) << entry.path();
    }
  }
}

// A readout node writes its claims and stamps from its first moment.
TEST_F(RingFiles, ReserveAllButTheHeldSamplesOnceTheyAreOpen) {
  const HoldLayout layout(config, RingLayout(config, 0));
  ASSERT_TRUE(SharedFile::open(config, 0, layout, "cluster"));

  const std::filesystem::directory_iterator file(shared_memory_dir(config) / "rings" / "0");
  struct stat status{};
  ASSERT_EQ(::stat(file->path().c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, layout.samples.offset);
}

TEST_F(RingFiles, MemoryOfAnotherGeometryIsRefused) {
  HeapRings rings(config);
  config.detector.sample_period += 1ns;
  const RingLayout other(config, 0);
  EXPECT_TRUE(attach_block(rings.memory, rings.layout.size, rings.layout.identity));
  EXPECT_TRUE(attach_block(rings.memory, rings.layout.size, rings.layout.identity));
  EXPECT_FALSE(attach_block(rings.memory, other.size, other.identity));
}

TEST_F(RingFiles, ALinkIsWritingOnlyFromItsAnnouncementToItsEnd) {
  EXPECT_FALSE(link_is_writing(config, 0));
  auto file = open();
  ASSERT_TRUE(file->become_writer());
  EXPECT_FALSE(link_is_writing(config, 0));
  ASSERT_TRUE(file->announce_writing());
  EXPECT_TRUE(link_is_writing(config, 0));
  EXPECT_FALSE(open()->become_writer());
  file.reset();
  EXPECT_FALSE(link_is_writing(config, 0));
}

// Each side has a mapping of its own, as two processes have.
TEST_F(RingFiles, AReaderThatRacesTheWriterForTheOldestFrameNeverKeepsATornCopy) {
  config.detector.channels = 512;
  const RingLayout layout(config, 0);
  const auto writers_file = open();
  const auto readers_file = open();
  std::jthread link([&](const std::stop_token& stop) {
    RingWriter writer(layout, writers_file->memory(), 0);
    for (FrameIndex frame{1}; !stop.stop_requested(); ++frame) {
      const SampleRange range = samples_of(frame);
      writer.write(range, {1, static_cast<uint64_t>(range.begin.value)},
                   never_set(config.detector.time_of(range.end)), [&](SampleRange /*part*/, Memory room) {
                     std::ranges::fill(room, static_cast<std::byte>(frame.value));
                   });
    }
  });

  const Ring ring(layout, readers_file->memory(), 0);
  std::vector<std::byte> copy(layout.frame_bytes);
  std::array<int, 2> kept{};  // By copy() and by copy_all().
  for (int64_t attempt = 0; std::ranges::min(kept) < 20'000; ++attempt) {
    const FrameIndex frame = std::max(frame_of(ring.written()) - layout.slots + attempt % 4, FrameIndex{0});
    const std::array all{samples_of(frame)};
    const size_t way = attempt / 4 % 2;
    if (way == 0 ? ring.copy(all[0], copy.data()) > 0 : ring.copy_all(all, copy.data()) != nullptr) {
      ASSERT_EQ(copy.front(), static_cast<std::byte>(frame.value));
      ASSERT_EQ(std::memcmp(copy.data(), copy.data() + 1, copy.size() - 1), 0);
      ++kept.at(way);
    }
  }
}

}  // namespace
}  // namespace pluck
