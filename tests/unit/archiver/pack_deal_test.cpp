#include "archiver/pack_deal.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pluck {
namespace {

/// Each host has two storage nodes.
Config with_hosts(uint32_t hosts) {
  Config config;
  for (uint32_t index = 0; index < 2 * hosts; ++index) {
    config.nodes.push_back({.role = Role::storage, .index = index, .host = fmt::to_string(index / 2)});
  }
  for (uint32_t index = 0; index < hosts; ++index) {
    config.nodes.push_back({.role = Role::archiver, .index = index, .host = fmt::to_string(index)});
  }
  return config;
}

std::vector<BlobRef> packs_on(uint32_t nodes, uint64_t count, uint64_t size, std::mt19937& random) {
  std::vector<BlobRef> packs;
  const auto any_node = [&] { return StorageId{static_cast<uint32_t>(random() % nodes)}; };
  for (uint64_t serial = 0; serial < count; ++serial) {
    packs.push_back({{1, serial}, size, {}, any_node(), any_node()});
  }
  return packs;
}

TEST(PackDeal, EachPackIsInOneBoundedShareOfAFitHost) {
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const uint32_t hosts = 1 + random() % 12;
    const uint32_t first = random() % hosts;
    const RangeSet<uint32_t> fit{{{first, hosts}}};
    const bool is_many = seed == 1;
    const std::vector<BlobRef> packs =
        packs_on(2 * hosts + 1, is_many ? max_share_packs + 1 : random() % 2000,
                 is_many ? 1 : 1 + random() % max_blob_bytes, random);
    std::vector<int> times(packs.size());
    for (const DealtShare& share : deal_packs(with_hosts(hosts), fit, packs)) {
      ASSERT_TRUE(fit.contains(share.archiver));
      ASSERT_LE(share.packs.size(), max_share_packs);
      ASSERT_LE(share.packs.size() * share.packs.at(0).size, max_share_bytes);
      ASSERT_TRUE(std::ranges::is_sorted(share.packs, {}, &BlobRef::id));
      for (const BlobRef& pack : share.packs) {
        ++times.at(pack.id.serial);
        const BlobRef& given = packs[pack.id.serial];
        ASSERT_EQ(std::minmax(pack.first_copy, pack.second_copy),
                  std::minmax(given.first_copy, given.second_copy));
      }
    }
    ASSERT_EQ(times, std::vector(packs.size(), 1));
  }
}

TEST(PackDeal, TheSharesAreTheSameWhoeverIsFitAndThoseOfOthersAreSpread) {
  std::mt19937 random(1);
  const std::vector<BlobRef> packs = packs_on(20, 2000, 10'000'000, random);
  const std::vector<DealtShare> of_all = deal_packs(with_hosts(10), {{{0, 10}}}, packs);
  const std::vector<DealtShare> of_some = deal_packs(with_hosts(10), {{{3, 10}}}, packs);
  ASSERT_EQ(of_all.size(), of_some.size());
  std::map<uint32_t, int> shares;
  for (size_t place = 0; place < of_all.size(); ++place) {
    EXPECT_TRUE(
        std::ranges::equal(of_all[place].packs, of_some[place].packs, {}, &BlobRef::id, &BlobRef::id));
    EXPECT_LE(++shares[of_some[place].archiver], 2);
  }
}

TEST(PackDeal, ASmallVolumeGoesToFewHostsAndALargeOneStaysWhereItIs) {
  for (const auto& [count, players] : {std::pair(50U, 1U), {350, 3}, {10'000, 10}}) {
    std::mt19937 random(count);
    std::map<uint32_t, size_t> dealt;
    for (const DealtShare& share :
         deal_packs(with_hosts(10), {{{0, 10}}}, packs_on(20, count, 10'000'000, random))) {
      dealt[share.archiver] += share.packs.size();
      const auto is_local = [&](const BlobRef& pack) { return pack.first_copy.value / 2 == share.archiver; };
      EXPECT_TRUE(players < 10 || std::ranges::all_of(share.packs, is_local));
    }
    ASSERT_EQ(dealt.size(), players);
    for (const auto& [archiver, packs] : dealt) {
      EXPECT_LT(packs, count / players * 11 / 10);
    }
  }
}

}  // namespace
}  // namespace pluck
