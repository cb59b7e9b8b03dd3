#include <gmock/gmock.h>

#include <set>

#include "blob/storage_layout.h"
#include "simulated_storage.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

/// A letter names the rack of each data host, and of each control host.
Config racked(std::string_view data, std::string_view control = "") {
  const std::string racks = fmt::format("{}{}", data, control);
  Config config{.layout = LinkLayout::striped,
                .nodes = sim_nodes({{Role::readout, data.size()},
                                    {Role::trigger, control.size()},
                                    {Role::builder, data.size()},
                                    {Role::storage, racks.size()}})};
  config.detector.modules = data.size();
  config.detector.links_per_module = std::min<size_t>(data.size(), 10);
  for (Node& node : config.nodes) {
    const size_t host = node.role == Role::trigger ? data.size() + node.index : node.index;
    node.host = fmt::format("host-{}", host);
    node.rack = racks[host];
  }
  return config;
}

std::string racks_of(uint32_t racks, uint32_t each, bool is_interleaved = false) {
  std::string letters;
  for (uint32_t host = 0; host < racks * each; ++host) {
    letters += static_cast<char>('a' + (is_interleaved ? host % racks : host / each));
  }
  return letters;
}

TEST(RackLayout, PartnersLieInOtherRacksAndShareTheLoad) {
  for (const std::string& racks :
       {racks_of(10, 20), racks_of(5, 40, true), racks_of(3, 8), racks_of(2, 20)}) {
    const Config config = racked(racks, "abc");
    std::vector<int> writers(racks.size());
    for (const Node& builder : config.nodes_of(Role::builder)) {
      const PartnerOrder order = partner_order(config, builder);
      for (const StorageHost& host : std::span(order.hosts).first(order.wanted).subspan(1)) {
        ASSERT_NE(racks.at(host[0].value), racks[builder.index]) << racks;
        ++writers[host[0].value];
      }
    }
    EXPECT_GE(std::ranges::min(writers), 4) << racks;
    EXPECT_LE(std::ranges::max(writers), 12) << racks;
  }
}

TEST(RackLayout, BuildersWithoutStorageAndTheLogUseEveryRack) {
  for (const std::string& racks : {racks_of(5, 40), racks_of(5, 40, true)}) {
    Config config = racked(racks, "aaa");
    Node& builder = config.nodes[config.nodes_of(Role::builder)[7].id.value];
    builder.host = "apart";
    const PartnerOrder order = partner_order(config, builder);
    const std::vector<LogDuty> duties = log_duties(config);
    std::set<char> for_packs;
    std::set<char> for_pages;
    for (const StorageHost& host : std::span(order.hosts).first(order.wanted)) {
      for_packs.insert(racks.at(host[0].value));
    }
    for (size_t node = 0; node < racks.size(); ++node) {
      if (duties[node] == LogDuty::backup) {
        for_pages.insert(racks[node]);
      }
    }
    EXPECT_EQ(for_packs.size(), 5);
    EXPECT_EQ(for_pages.size(), 5);
  }
}

class RackedStorage : public SimulatedStorage {
 public:
  explicit RackedStorage(std::string_view data, std::string_view control = "")
      : SimulatedStorage(racked(data, control)) {}

  void use_builder() {
    client = new_builder(0);
    client->blobs->can_store(BlobKind::pack);
    loop.run_for(1s);
  }
  /// How many of them were acknowledged by one rack.
  int write(int count, const BlobLabel& label = pack_of(1)) {
    for (int blob = 0; blob < count; ++blob) {
      start_put(label, 5000);
      loop.run_for(20ms);
    }
    EXPECT_TRUE(loop.run_until([&] { return all_acknowledged(); }));
    return static_cast<int>(std::count_if(blobs.end() - count, blobs.end(), [&](const Blob& blob) {
      return rack(blob.ref.value().first_copy.value) == rack(blob.ref.value().second_copy.value);
    }));
  }
  std::string& rack(uint32_t node) { return config.nodes[id(node).value].rack; }
  void restart_in(std::string_view racks) {
    for (uint32_t node = 0; node < size(); ++node) {
      world(node).crash();
      rack(node) = racks[node];
    }
    for (uint32_t node = 0; node < size(); ++node) {
      start(node);
    }
    client = new_client();
  }
  /// Leaves them on the first two of three nodes, which share a rack, and the third down.
  void write_before_racks_are_set(int count) {
    world(2).crash();
    write(count);
    restart_in("aab");
    world(2).crash();
  }
  /// The fewest racks that any blob lies in, on the disks of nodes that run.
  size_t fewest_racks() {
    size_t fewest = SIZE_MAX;
    for (const Blob& blob : blobs) {
      std::set<std::string> racks;
      for (uint32_t node = 0; node < size(); ++node) {
        if (world(node).alive() && find_on_disk(node, blob) != nullptr) {
          racks.insert(rack(node));
        }
      }
      fewest = std::min(fewest, racks.size());
    }
    return fewest;
  }
  bool is_found_in_one_rack(const Blob& blob) {
    const auto check = [&](BlobStore& store, auto done) { store.check_copies(blob.ref.value(), 1s, done); };
    return await<BlobStore::Copies>(check).share_a_rack;
  }
  bool counts_none_within(Duration limit) {
    return within(limit, [&] { return total("single_rack_blobs") == 0; });
  }
  /// Whether any node misses a rack, or a copy once all have had a second to start.
  bool counts_any_within(Duration limit) {
    const Duration started = loop.elapsed() + 1s;
    return within(limit, [&] {
      return std::ranges::any_of(config.nodes_of(Role::storage), [&](const Node& node) {
        return metric(node.index, "single_rack_blobs") > 0 ||
               (loop.elapsed() > started && metric(node.index, "single_copy_blobs") > 0);
      });
    });
  }
  void delay_disks(Duration delay) {
    for (SimDisk& disk : disks) {
      disk.conditions.delay = delay;
    }
  }
  Duration longest_wait() const { return std::ranges::max(blobs, {}, &Blob::took).took; }
};

TEST(Racks, HedgedCopiesKeepToTwoRacks) {
  for (const std::string& racks : {racks_of(2, 3), racks_of(2, 12), racks_of(3, 3)}) {
    RackedStorage storage(racks);
    storage.use_builder();
    EXPECT_EQ(storage.write(100), 0) << racks;
    storage.disks[0].conditions.delay = 40ms;
    EXPECT_EQ(storage.write(100), 0) << racks;
    storage.disks[0].conditions.hung = true;
    EXPECT_EQ(storage.write(100), 0) << racks;
    storage.world(0).crash();
    EXPECT_EQ(storage.write(100), 0) << racks;
    EXPECT_LT(storage.longest_wait(), 300ms) << racks;
  }
}

TEST(Racks, AStallOfTheOtherRackIsWaitedFor) {
  RackedStorage storage("aab");
  storage.use_builder();
  storage.world(2).pause();
  storage.loop.after(8s, [&] { storage.world(2).resume(); });
  EXPECT_EQ(storage.write(100), 0);
}

TEST(Racks, OneRackDoesOnceTheOthersAreRetired) {
  RackedStorage storage("aab", "abc");
  storage.use_builder();
  storage.retire(2);
  storage.world(2).crash();
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.write(20), 20);
}

TEST(Racks, ABuilderLooksPastItsPartnersForAnotherRack) {
  RackedStorage storage(racks_of(2, 10));
  storage.use_builder();
  const PartnerOrder order = partner_order(storage.config, storage.config.nodes_of(Role::builder)[0]);
  for (const StorageHost& host : std::span(order.hosts).first(order.wanted).subspan(1)) {
    storage.world(host[0].value).pause();
  }
  EXPECT_EQ(storage.write(200), 0);
}

TEST(Racks, ABuilderFindsTheLastHostsWithoutDiallingAllAtOnce) {
  RackedStorage storage(racks_of(10, 15));
  const PartnerOrder order = partner_order(storage.config, storage.config.nodes_of(Role::builder)[0]);
  storage.leader->world.pause();
  const StorageHost& last_in_another_rack = order.hosts[135];
  for (const StorageHost& host : std::span(order.hosts).subspan(1)) {
    if (host != last_in_another_rack) {
      storage.restart(host[0].value, [](SimDisk& disk) { disk.conditions.hung = true; });
    }
  }
  storage.use_builder();
  EXPECT_FALSE(storage.within(5s, [&] {
    return std::ranges::count_if(storage.config.nodes_of(Role::storage), [&](const Node& node) {
             return storage.client->world.is_open(peer_of(node));
           }) > 80;
  }));
  storage.write(10);
  EXPECT_LT(storage.longest_wait(), 1600ms);
}

TEST(Racks, WithNoOtherRackOfDataHostsTheControlHostsTakeTheCopies) {
  using Fault = std::function<void(RackedStorage&, uint32_t)>;
  for (const Fault& fault : std::vector<Fault>{
           [](RackedStorage& storage, uint32_t node) { storage.world(node).crash(); },
           [](RackedStorage& storage, uint32_t node) { storage.world(node).pause(); },
           [](RackedStorage& storage, uint32_t node) { storage.disks[node].conditions.hung = true; },
           [](RackedStorage& storage, uint32_t node) { storage.disks[node].conditions.write_errors = 1; },
           [](RackedStorage& storage, uint32_t node) {  // It puts off all packs until a leader confirms it.
             storage.leader->world.pause();
             storage.restart(node);
           }}) {
    RackedStorage storage("aaabbb", "abc");
    storage.use_builder();
    for (const uint32_t node : {3, 4, 5}) {
      fault(storage, node);
    }
    EXPECT_EQ(storage.write(150), 0);
    EXPECT_LT(storage.longest_wait(), 1600ms);
    EXPECT_LT(storage.blobs.back().took, 100ms) << "only the first packs wait for the rack";

    storage.leader->world.resume();
    for (const uint32_t node : {3, 4, 5}) {
      storage.restart(node, [](SimDisk& disk) { disk.conditions = {}; });
    }
    EXPECT_TRUE(storage.counts_none_within(20s));
    EXPECT_EQ(storage.fewest_racks(), 2);
  }
}

TEST(Racks, TwoHoldersInOneRackAreNotEnoughWhileAnotherCanTakeACopy) {
  RackedStorage storage("aaabbb");
  storage.loop.run_for(1s);
  const SimulatedStorage::Blob& blob = storage.put(pack_of(1));
  const auto mended = storage.await<BlobRef>([&](BlobStore& store, auto done) {
    store.add_copies(*blob.ref, pack_of(1), blob.bytes, std::array{StorageId{0}, StorageId{1}},
                     [done](const std::optional<BlobRef>& ref) { done(ref.value()); });
  });
  EXPECT_NE(storage.rack(mended.first_copy.value), storage.rack(mended.second_copy.value));
}

TEST(Racks, PagesLieInThreeRacksWhereverTheControlHostsAre) {
  for (const std::string_view control : {"abc", "aab", "aaa"}) {
    RackedStorage storage("aaabbbccc", control);
    EXPECT_EQ(storage.write(50, page_at(1, 1)), 0) << control;
    storage.loop.run_for(10s);
    EXPECT_EQ(storage.fewest_racks(), 3) << control;
    EXPECT_EQ(storage.total("stored_blobs"), 150) << control;
  }
}

TEST(Racks, PagesGetTheirThirdRackWhenItIsBack) {
  RackedStorage storage("aabbc");
  storage.world(4).crash();
  EXPECT_EQ(storage.write(50, page_at(1, 1)), 0);
  storage.loop.run_for(40s);
  EXPECT_EQ(storage.total("single_rack_blobs"), 0);
  storage.start(4);
  EXPECT_TRUE(storage.within(10s, [&] { return storage.fewest_racks() == 3; }));
}

TEST(Racks, OldPacksGainOneCopyWhenRacksAreFirstSetAndNoneAtLaterStarts) {
  RackedStorage storage("abcdefghi");
  storage.write(300);
  storage.restart_in("aaabbbccc");
  const auto crowded = std::ranges::count_if(storage.blobs, [](const Blob& blob) {
    return blob.ref->first_copy.value / 3 == blob.ref->second_copy.value / 3;
  });
  ASSERT_GT(crowded, 30);
  storage.loop.run_for(1s);
  EXPECT_EQ(storage.total("single_rack_blobs"), std::nullopt);
  EXPECT_EQ(storage.single_copies(), 0);
  storage.delay_disks(3s);
  storage.loop.run_for(2s);
  EXPECT_EQ(storage.total("single_rack_blobs"), 2 * crowded);
  storage.delay_disks(1ms);

  EXPECT_TRUE(storage.counts_none_within(5s));
  EXPECT_EQ(storage.fewest_racks(), 2);
  EXPECT_EQ(storage.total("restored_blobs_total"), crowded);
  storage.restart_in("aaabbbccc");
  EXPECT_FALSE(storage.counts_any_within(10s));
  EXPECT_FALSE(storage.within(130s, [&] { return storage.total("single_rack_blobs") != 0; }));
  EXPECT_EQ(storage.total("stored_blobs"), 600 + crowded);
  EXPECT_EQ(storage.single_copies(), 0);
}

TEST(Racks, APackThatWasMovedDoesNotGoBackToItsOldPartner) {
  RackedStorage storage("abc");
  storage.write_before_racks_are_set(20);
  storage.start(2);
  EXPECT_TRUE(storage.counts_none_within(10s));
  storage.restart(0);
  for (int times = 0; times < 10; ++times) {
    EXPECT_FALSE(storage.within(500ms, [&] { return storage.metric(1, "single_rack_blobs") != 0; }));
  }
}

TEST(Racks, OldPagesSpreadOverThreeRacks) {
  RackedStorage storage("abcdef", "ghi");
  storage.write(100, page_at(1, 1));
  storage.restart_in("aabbccaaa");
  EXPECT_TRUE(storage.within(10s, [&] { return storage.fewest_racks() == 3; }));
  storage.loop.run_for(10s);
  storage.restart_in("aabbccaaa");
  EXPECT_FALSE(storage.counts_any_within(10s));
  EXPECT_EQ(storage.total("single_rack_blobs"), 0);
}

TEST(Racks, ACheckLooksBeyondTheNamedNodesForASecondRack) {
  RackedStorage storage("abc");
  storage.write_before_racks_are_set(1);
  EXPECT_TRUE(storage.is_found_in_one_rack(storage.blobs[0]));
  storage.start(2);
  EXPECT_TRUE(storage.counts_none_within(10s));
  EXPECT_FALSE(storage.is_found_in_one_rack(storage.blobs[0]));
}

TEST(Racks, RepairAndDrainingGoStraightToAnotherRack) {
  for (const bool is_retired : {false, true}) {
    RackedStorage storage("aaabbbccc");
    storage.write(300);
    for (const uint32_t node : {6, 7, 8}) {
      is_retired ? storage.retire(node) : storage.world(node).crash();
    }
    storage.loop.run_for(45s);
    for (const uint32_t node : {6, 7, 8}) {
      storage.world(node).crash();
    }
    EXPECT_EQ(storage.fewest_racks(), 2);
    EXPECT_EQ(storage.total("stored_blobs"), 600);
  }
}

TEST(Racks, ARackThatHearsNoLeaderMakesNoCopiesWithinItself) {
  RackedStorage storage("aabb");
  storage.write(100);
  storage.leader->world.pause();
  storage.world(2).crash();
  storage.world(3).crash();
  storage.loop.run_for(45s);
  EXPECT_EQ(storage.total("stored_blobs"), 100);
}

TEST(Racks, RepairUsesItsOwnRackWhenNoOtherIsLeft) {
  RackedStorage storage("aabb");
  storage.write(100);
  storage.world(2).crash();
  storage.world(3).crash();
  storage.loop.run_for(45s);
  EXPECT_EQ(storage.single_copies(), 0);
  EXPECT_EQ(storage.total("single_rack_blobs"), 200);
  storage.start(2);
  storage.start(3);
  EXPECT_TRUE(storage.counts_none_within(10s));
}

}  // namespace
}  // namespace pluck
