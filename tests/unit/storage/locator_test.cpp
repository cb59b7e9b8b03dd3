#include "storage/locator.h"

#include "simulated_storage.h"
#include "support/heap_growth.h"

namespace pluck {
namespace {

/// Over full and closed segments, in which four writers took turns.
class Footers : public testing::Test {
 protected:
  Footers() { disk.mount(storage.client->world); }

  static BlobId name_of(uint64_t segment, uint64_t entry) { return {4 * segment + entry % 4, entry / 4}; }
  static uint32_t offset_of(uint64_t entry) { return entry * entry_alignment; }
  static std::vector<SegmentEntry> entries_of(uint64_t segment) {
    std::vector<SegmentEntry> entries;
    entries.reserve(full_segment_entries);
    for (uint64_t entry = 0; entry < full_segment_entries; ++entry) {
      entries.push_back({.id = name_of(segment, entry), .label = pack_of(1), .offset = offset_of(entry)});
    }
    return entries;
  }

  void write_segments(uint64_t count) {
    for (uint64_t number = 0; number < count; ++number) {
      const SegmentId id = inventory.add_segment({RunNumber{1}, number}, 0);
      const std::vector<SegmentEntry> entries = entries_of(number);
      for (const SegmentEntry& entry : entries) {
        inventory.add(id, entry, false);
      }
      append_footer(disk, inventory, id, entries, Disk::Lane::bulk);
      run_for(10ms);
    }
  }
  /// Their footers are in the order of writing.
  void load_segments_of_0_1_0(uint64_t count) {
    for (uint64_t number = 0; number < count; ++number) {
      const SegmentName name{RunNumber{1}, number};
      const Bytes footer = encode_footer(entries_of(number), 0, name.salt);
      disk.files[name.file()].bytes.assign(footer.view().begin(), footer.view().end());
      const SegmentId id = inventory.add_segment(name, footer.size());
      for (SegmentCheck check(disk, inventory, id, SegmentCheck::Mode::load, false); check.keep_going();) {
        run_for(1ms);
      }
    }
  }

  /// Returns the number of bytes that it reads.
  uint64_t locate(uint64_t segment, uint64_t entry = 0) {
    const uint64_t before = disk.bytes_read;
    std::optional<uint32_t> offset;
    locator.locate(name_of(segment, entry), [&](const auto& copy) { offset = copy.value().value().offset; });
    while (locator.waiting() > 0) {
      run_for(1ms);
    }
    EXPECT_EQ(offset, offset_of(entry));
    return disk.bytes_read - before;
  }
  void run_for(Duration length) {
    storage.loop.run_for(length);
    locator.step();
  }

  SimulatedStorage storage{"ab"};
  SimDisk disk{storage.loop};
  Inventory inventory{StorageId{0}, 2};
  Locator locator{storage.client->world, disk, inventory};
};

TEST_F(Footers, CostAnOccasionalReadLittleOfTheDiskAndOfMemory) {
  write_segments(30);
  const HeapGrowth growth;
  for (uint64_t read = 0; read < 300; ++read) {
    ASSERT_LT(locate(read % 30, read * 27), 10'000);
    ASSERT_LT(growth.bytes(), 200'000);
    run_for(100ms);
  }
}

TEST_F(Footers, AreReadOnceForAllTheirBlobs) {
  write_segments(1);
  uint64_t bytes = 0;
  for (uint64_t entry = 0; entry < full_segment_entries; ++entry) {
    bytes += locate(0, entry);
  }
  EXPECT_EQ(bytes, full_segment_entries * entry_header_bytes);
}

TEST_F(Footers, NeedNotBeInOrder) {
  load_segments_of_0_1_0(1);
  EXPECT_EQ(locate(0), full_segment_entries * entry_header_bytes);
  for (uint64_t entry = 1; entry < full_segment_entries; ++entry) {
    ASSERT_EQ(locate(0, entry), 0);
  }
}

TEST_F(Footers, StayInMemoryWhileTheyAreUsedAndThenOnlyTheLastFew) {
  write_segments(40);
  for (int round = 0; round < 5; ++round) {
    for (uint64_t segment = 0; segment < 40; ++segment) {
      EXPECT_EQ(locate(segment) > 0, round == 0);
    }
    run_for(1s);
  }
  run_for(2s);
  EXPECT_EQ(locate(32), 0);
  EXPECT_GT(locate(31), 0);
}

TEST_F(Footers, HaveALimitInMemory) {
  load_segments_of_0_1_0(70);
  for (uint64_t segment = 0; segment < 70; ++segment) {
    locate(segment);
  }
  EXPECT_EQ(locate(7), 0);
  EXPECT_GT(locate(6), 0);
}

TEST_F(Footers, LeadToTheLaterOfTwoCopiesWhereverASliceEnds) {
  const SegmentId id = inventory.add_segment({RunNumber{1}, 0}, 0);
  const std::vector<SegmentEntry> later = entries_of(0);
  // One blob comes once, so that each slice ends between two copies.
  std::vector<SegmentEntry> entries = later;
  for (const SegmentEntry& entry : later) {
    inventory.add(id, entry, false);
    if (entry.offset > 0) {
      entries.push_back({.id = entry.id, .label = entry.label, .offset = 0});
    }
  }
  append_footer(disk, inventory, id, entries, Disk::Lane::bulk);
  run_for(10ms);
  ASSERT_FALSE(inventory.find_segment(id)->places);
  for (uint64_t entry = 0; entry < full_segment_entries; ++entry) {
    locate(0, entry);
  }
}

}  // namespace
}  // namespace pluck
