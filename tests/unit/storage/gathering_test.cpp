// What it costs a node to write: how often it syncs, and what it has to copy.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <sstream>

#include "net/frame_reader.h"
#include "simulated_storage.h"
#include "storage/block_writes.h"
#include "storage/segment_writer.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

Bytes random_bytes(std::mt19937& random, size_t size) {
  Buffer buffer(size);
  std::ranges::generate(buffer.span(), [&] { return static_cast<std::byte>(random()); });
  return buffer.share();
}

class Gathering : public testing::Test {
 protected:
  Gathering() { disk_.mount(storage_.client->world); }

  /// Says whether the blob went to the disk at once.
  bool write(const BlobLabel& label, uint32_t size = 100, bool is_urgent = false) {
    const uint64_t syncs = writer_.syncs();
    const Bytes blob = random_bytes(random_, size);
    writer_.write(
        {.id = {1, ++serial_}, .label = label, .checksum = checksum(blob.view()), .size = size}, blob,
        [](bool) {}, is_urgent);
    next_step_ = writer_.step();
    return writer_.syncs() > syncs;
  }

  void settle() {
    for (int step = 0; step < 100; ++step) {
      storage_.loop.run_for(1ms);
      writer_.step();
    }
  }

  /// With a pack in each millisecond.
  uint64_t syncs_in_a_second() {
    const uint64_t before = writer_.syncs();
    for (int pack = 0; pack < 1000; ++pack) {
      write(pack_of(1));
      storage_.loop.run_for(1ms);
    }
    settle();
    return writer_.syncs() - before;
  }

  SimulatedStorage storage_{"ab"};
  SimDisk disk_{storage_.loop};
  Inventory inventory_{StorageId{0}, 2};
  SegmentWriter writer_{storage_.client->world, disk_, inventory_, [](Duration) {}};
  std::mt19937 random_{1};
  uint64_t serial_ = 0;
  Instant next_step_{};
};

TEST_F(Gathering, AStreamOfPacksCostsASlowDiskAHundredSyncsASecond) {
  disk_.conditions.delay = 3ms;
  EXPECT_LE(syncs_in_a_second(), 110);
  EXPECT_LE(syncs_in_a_second(), 101);
  EXPECT_EQ(inventory_.size(), 2000);
}

TEST_F(Gathering, AQuickDiskKeepsNoPackWaitingForLong) {
  disk_.conditions.delay = 50us;
  EXPECT_LE(syncs_in_a_second(), 501);
  EXPECT_NEAR(syncs_in_a_second(), 500, 1);
  EXPECT_EQ(inventory_.size(), 2000);
}

TEST_F(Gathering, OnlyAPackThatFollowsAnotherWaits) {
  EXPECT_TRUE(write(pack_of(1)));
  EXPECT_FALSE(write(pack_of(1)));
  EXPECT_LE(next_step_, storage_.client->world.now() + 10ms);
  EXPECT_TRUE(write(page_at(1, 1)));
  EXPECT_TRUE(write(page_at(1, 2)));
  EXPECT_TRUE(write(pack_of(1), 100, true));
  EXPECT_TRUE(write(pack_of(1), 4U << 20));
  settle();
  EXPECT_TRUE(write(pack_of(1)));
}

TEST_F(Gathering, ALargePackLiesInTheFileAsItCameIntoMemory) {
  for (const uint32_t size : {100U, 100U, 200'001U, 100U, 300'003U}) {
    write(pack_of(1), size);
  }
  settle();
  const Bytes payload = random_bytes(random_, 200'001);
  const FrameHeader header = FrameHeader::of(1, {}, payload.size());
  const Bytes frame = Bytes::join(std::array{Bytes::copy_of(std::as_bytes(std::span(&header, 1))), payload});
  Buffer scratch(frame.size());
  std::copy_n(frame.data(), frame.size(), scratch.data());
  Bytes received;
  ASSERT_TRUE(FrameReader().take(frame.size(), scratch.span(), [&](const Message& message) {
    received = message.payload;
    return true;
  }));
  ASSERT_EQ(received.text(), payload.text());
  for (const BlobId id : {BlobId{1, 3}, BlobId{1, 5}}) {
    const StoredCopy copy = inventory_.find_segment(inventory_.segment_of(id).value())->place_of(id).value();
    EXPECT_EQ((copy.offset + entry_header_bytes) % block_bytes,
              reinterpret_cast<uintptr_t>(received.data()) % block_bytes);
  }
}

TEST(BlockWrites, WritePartsOfAnySizeFromAnyAddress) {
  const TemporaryFolder folder;
  std::mt19937 random(2);
  const Bytes source = random_bytes(random, 3U << 20);
  const size_t aligned = block_bytes - reinterpret_cast<uintptr_t>(source.data()) % block_bytes;
  for (int trial = 0; trial < 30; ++trial) {
    std::vector<Bytes> parts;
    for (int part = 0; part < 8; ++part) {
      constexpr std::array<size_t, 8> sizes{0, 72, 4024, 4096, 8191, 100'000, 2U << 20, 2'500'001};
      const size_t place = random() % 3 == 0 ? random() : total_size(parts);
      parts.push_back(source.slice(aligned + place % block_bytes, sizes[random() % sizes.size()]));
    }
    const std::filesystem::path file = folder.path() / "file";
    const int fd = ::open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
    ::fcntl(fd, F_SETFL, O_DIRECT);
    EXPECT_EQ(write_in_blocks(fd, parts, block_bytes), 0);
    ::close(fd);
    std::string expected = std::string(block_bytes, '\0') + std::string(Bytes::join(parts).text());
    expected.resize(round_up(expected.size(), block_bytes));
    ASSERT_TRUE((std::ostringstream() << std::ifstream(file).rdbuf()).str() == expected) << trial;
  }
}

}  // namespace
}  // namespace pluck
