#include "storage/locator.h"

#include "simulated_storage.h"

namespace pluck {
namespace {

/// Over full and closed segments, each with the blobs of one writer.
class FooterCache : public testing::Test {
 protected:
  static constexpr uint64_t segments = 70;

  FooterCache() {
    disk.mount(storage.client->world);
    for (uint64_t writer = 0; writer < segments; ++writer) {
      const SegmentName name{RunNumber{1}, writer};
      std::vector<SegmentEntry> entries;
      for (uint64_t serial = 0; serial < full_segment_entries; ++serial) {
        entries.push_back({{writer, serial}, pack_of(1)});
      }
      const Bytes footer = encode_footer(entries, 0, name.salt);
      disk.files[name.file()].bytes.assign(footer.view().begin(), footer.view().end());
      const SegmentId id = inventory.add_segment(name, footer.size());
      inventory.find_segment(id)->has_footer = true;
      inventory.find_segment(id)->forget_places();
      inventory.add(id, entries.front(), false);
    }
  }

  void locate_in(uint64_t segment) {
    bool is_found = false;
    locator.locate({segment, 0}, [&](const auto& copy) { is_found = copy && *copy; });
    while (locator.waiting() > 0) {
      run_for(1ms);
    }
    EXPECT_TRUE(is_found);
  }
  void run_for(Duration length) {
    storage.loop.run_for(length);
    locator.step();
  }
  int64_t footers_in_memory() const {
    return std::ranges::count_if(inventory.segments(),
                                 [](const auto& entry) { return entry.second.places.has_value(); });
  }

  SimulatedStorage storage{"ab"};
  SimDisk disk{storage.loop};
  Inventory inventory{StorageId{0}, 2};
  Locator locator{storage.client->world, disk, inventory};
};

TEST_F(FooterCache, DoesNotFillUpWithOccasionalReads) {
  for (uint64_t segment = 0; segment < 20; ++segment) {
    locate_in(segment);
    run_for(1s);
  }
  EXPECT_EQ(footers_in_memory(), 7);
}

TEST_F(FooterCache, KeepsManyWhileTheyAreUsedAndNoLonger) {
  uint64_t bytes_read = 0;
  for (int round = 0; round < 5; ++round) {
    for (uint64_t segment = 0; segment < 40; ++segment) {
      locate_in(segment);
    }
    bytes_read = round == 0 ? disk.bytes_read : bytes_read;
    run_for(1s);
  }
  EXPECT_EQ(disk.bytes_read, bytes_read);
  run_for(2s);
  EXPECT_EQ(footers_in_memory(), 7);
}

TEST_F(FooterCache, HasALimit) {
  for (uint64_t segment = 0; segment < segments; ++segment) {
    locate_in(segment);
  }
  EXPECT_EQ(footers_in_memory(), 63);
}

}  // namespace
}  // namespace pluck
