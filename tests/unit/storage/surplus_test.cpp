// The copies that stood in for a node's go once it is back, and only on evidence (S11).
#include "simulated_storage.h"
#include "storage/segment_format.h"

namespace pluck {
namespace {

class Surplus : public testing::Test, public SimulatedStorage {
 protected:
  static constexpr size_t packs = 20;

  /// Nodes 0 and 1 get the packs. Then 0 is out until 2 has taken its place.
  void SetUp() override {
    world(2).crash();
    loop.run_for(2s);
    for (size_t count = 0; count < packs; ++count) {
      put(pack_of(1));
    }
    start(2);
    loop.run_for(5s);
    world(0).crash();
    loop.run_for(1min);
    ASSERT_EQ(packs_on(2), packs);
  }

  size_t packs_on(uint32_t node) {
    return std::ranges::count_if(blobs,
                                 [&](const Blob& pack) { return find_on_disk(node, pack) != nullptr; });
  }
  void forbid_deletions() {
    for (SimDisk& disk : disks) {
      disk.on_remove = [](const std::string& file, const SimDisk::Contents& /*contents*/) {
        EXPECT_FALSE(SegmentName::parse(file)) << file;
      };
    }
  }
};

TEST_F(Surplus, GoesOnceTheNodeIsBackAndDoesNotReturn) {
  restart(1);
  restart(2);
  start(0);
  loop.run_for(15s);
  EXPECT_EQ(packs_on(2), 0);
  loop.run_for(5min);
  EXPECT_EQ(packs_on(0) + packs_on(1), 2 * packs);
  EXPECT_EQ(total("restored_blobs_total"), 0);
  EXPECT_EQ(single_copies(), 0);
}

TEST_F(Surplus, LeavesPartnersThatWatchEachOther) {
  start(0);
  loop.run_for(15s);
  EXPECT_EQ(packs_on(2), 0);
  EXPECT_EQ(total("restored_blobs_total"), packs);
  restart(0, &SimDisk::wipe);
  leader->blobs->put_page(
      page_at(1, 1), {Bytes::copy_of("page")}, checksum(Bytes::copy_of("page").view()), [](BlobRef) {},
      [](bool) {});
  loop.run_for(1s);
  next_orders().as_of = {Epoch{1}, PageNumber{9}};
  loop.run_for(1min);
  EXPECT_TRUE(all_on_two_disks());
}

TEST_F(Surplus, StaysWhileOneOfTheReturnedCopiesIsBad) {
  *find_on_disk(0, blobs[packs / 2]) ^= std::byte{1};
  disks[0].conditions.read_only = true;
  disks[2].on_remove = [pack = blobs[packs / 2].bytes](const std::string& file,
                                                       const SimDisk::Contents& contents) {
    EXPECT_TRUE(std::ranges::search(contents.bytes, pack.view()).empty()) << file;
  };
  start(0);
  loop.run_for(2min);
}

TEST_F(Surplus, StaysIfTheReturnedNodeIsRetired) {
  forbid_deletions();
  retire(0);
  start(0);
  loop.run_for(2min);
}

/// Its holder might delete it at the same moment.
TEST_F(Surplus, StaysIfAnotherCopyIsASubstituteToo) {
  forbid_deletions();
  SegmentName name{.run = RunNumber{1}, .salt = SegmentName::substitutes_mark, .run_id = pack_of(1).run_id};
  std::erase_if(disks[0].files, [](const auto& file) { return SegmentName::parse(file.first).has_value(); });
  SimDisk::Contents& file = disks[0].files[name.file()];
  for (const Blob& pack : blobs) {
    std::vector<Bytes> parts;
    encode_entry({pack.ref->id, pack_of(1), pack.ref->checksum, static_cast<uint32_t>(pack.bytes.size()),
                  static_cast<uint32_t>(file.bytes.size()), StorageId{1}},
                 pack.bytes, name.salt, parts);
    for (const Bytes& part : parts) {
      std::ranges::copy(part.view(), std::back_inserter(file.bytes));
    }
  }
  file.bytes.resize(file.synced = round_up(file.bytes.size(), block_bytes));
  start(0);
  loop.run_for(2min);
  EXPECT_EQ(total("stored_blobs"), 3 * packs);
}

}  // namespace
}  // namespace pluck
