#include "storage/inventory.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "support/heap_growth.h"

namespace pluck {
namespace {

RC_GTEST_PROP(BlobSet, BehavesLikeASet, ()) {
  const auto any_id = [] {
    const uint64_t serial = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(60'000, 70'000));
    return BlobId{*rc::gen::element<uint64_t>(1, UINT64_MAX), *rc::gen::element(serial, UINT64_MAX - serial)};
  };
  BlobSet blobs;
  std::set<BlobId> model;
  for (int stretch = 0; stretch < 12; ++stretch) {
    BlobId id = any_id();
    const bool inserting = *rc::gen::element(true, true, false);
    const uint64_t stride = *rc::gen::element(1, 3);
    for (int left = *rc::gen::element(1, 20, 300, 5000); left > 0; --left, id.serial += stride) {
      RC_ASSERT(blobs.contains(id) == model.contains(id));
      RC_ASSERT((inserting ? blobs.insert(id) == model.insert(id).second
                           : blobs.erase(id) == (model.erase(id) > 0)));
    }
    const auto [first, last] = std::minmax({any_id(), any_id()});
    std::vector<BlobId> expected(model.lower_bound(first), model.upper_bound(last));
    expected.resize(std::min<size_t>(expected.size(), 1000));
    RC_ASSERT(blobs.list(first, last, 1000) == expected);
  }
  RC_ASSERT(blobs.size() == model.size());
  for (const BlobId& id : blobs.list()) {
    RC_ASSERT(blobs.erase(id) && model.erase(id) == 1U);
  }
  RC_ASSERT(model.empty() && blobs.empty());
}

RC_GTEST_PROP(BlobMap, BehavesLikeAMap, ()) {
  BlobMap blobs;
  std::map<BlobId, SegmentId> model;
  const uint32_t segments = *rc::gen::element(1, 5, 400);
  for (int stretch = 0; stretch < 6; ++stretch) {
    BlobId id{*rc::gen::element(1UL, 2UL), *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, 9000))};
    for (int left = *rc::gen::element(1, 20, 2000); left > 0; --left, ++id.serial) {
      RC_ASSERT(blobs.find(id).has_value() == model.contains(id));
      if (const auto [held, is_new] = model.emplace(id, SegmentId(id.serial % segments)); is_new) {
        blobs.insert(id, held->second);
      } else {
        RC_ASSERT(blobs.find(id) == held->second);
        blobs.erase(id);
        model.erase(held);
      }
    }
  }
  const auto is_even = [](SegmentId segment) { return segment.value % 2 == 0; };
  blobs.for_each_in(is_even, [&](const BlobId& id) { blobs.erase(id); });
  std::erase_if(model, [&](const auto& entry) { return is_even(entry.second); });
  RC_ASSERT(blobs.size() == model.size());
  RC_ASSERT(
      std::ranges::all_of(model, [&](const auto& entry) { return blobs.find(entry.first) == entry.second; }));
}

/// As on one of three nodes, with four builders.
TEST(Inventory, TakesUnderThreeBytesForEachBlobOfAClosedSegment) {
  const HeapGrowth growth;
  Inventory inventory(StorageId{0}, 3);
  uint64_t serial = 0;
  for (uint64_t number = 0; number < 200; ++number) {
    const SegmentId id = inventory.add_segment({RunNumber{1}, number}, 0);
    std::vector<SegmentEntry> entries;
    for (const uint64_t end = serial + 1000; serial < end; ++serial) {
      for (uint64_t writer = 0; writer < 4 && serial % 3 != 0; ++writer) {
        entries.push_back({.id = {writer, serial}, .partner = StorageId(serial % 3)});
        inventory.add(id, entries.back(), false);
      }
    }
    std::ranges::sort(entries, {}, &SegmentEntry::id);
    inventory.resize_segment(id, full_segment_bytes);
    inventory.find_segment(id)->rely_on_footer(entries);
  }
  EXPECT_LT(growth.bytes(), 3 * inventory.size());
  EXPECT_EQ(inventory.segment_of({2, 1001}), SegmentId{2});
  EXPECT_EQ(inventory.segment_of({2, 1002}), std::nullopt);

  for (bool is_done = false; !is_done;) {
    const size_t before = inventory.size();
    is_done = inventory.release({.released = {{{RunNumber{1}, RunNumber{2}}}}});
    ASSERT_LT(before - inventory.size(), 20'000) << "in one step";
  }
  EXPECT_EQ(inventory.size(), 0);
  EXPECT_TRUE(inventory.pairing(StorageId{1}).blobs.empty());
}

/// As on one of 150 hosts: all the packs of its own builder, and an eighth of each of eight others'.
TEST(Inventory, TakesUnderEightBytesForEachBlobWithEightPartners) {
  const HeapGrowth growth;
  Inventory inventory(StorageId{0}, 150);
  uint64_t serial = 0;
  for (uint64_t number = 0; number < 1000; ++number) {
    const SegmentId id = inventory.add_segment({RunNumber{1}, number}, 0);
    std::vector<SegmentEntry> entries;
    for (const uint64_t end = serial + 650; serial < end; ++serial) {
      const uint32_t partner = 10 + 18 * (serial % 8);
      for (const uint64_t writer : {0U, partner}) {
        entries.push_back({.id = {writer, serial}, .partner = StorageId{partner}});
        inventory.add(id, entries.back(), false);
      }
    }
    std::ranges::sort(entries, {}, &SegmentEntry::id);
    inventory.resize_segment(id, full_segment_bytes);
    inventory.find_segment(id)->rely_on_footer(entries);
  }
  EXPECT_LT(growth.bytes(), 8 * inventory.size());
}

}  // namespace
}  // namespace pluck
