#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "blob/leaders_blob_store.h"
#include "blob/storage_layout.h"
#include "simulated_storage.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

/// Data hosts with a readout, builder and storage node each, in groups of ten, and three control hosts.
Config striped(uint32_t hosts) {
  Config config{
      .layout = LinkLayout::striped,
      .nodes = sim_nodes(
          {{Role::readout, hosts}, {Role::trigger, 3}, {Role::builder, hosts}, {Role::storage, hosts + 3}})};
  config.detector.modules = hosts;
  config.detector.links_per_module = std::min(hosts, 10U);
  for (Node& node : config.nodes) {
    node.host = fmt::format("host-{}", node.role == Role::trigger ? hosts + node.index : node.index);
  }
  return config;
}

std::set<uint32_t> nodes_in_use(const Config& config, const Node& builder) {
  const PartnerOrder order = partner_order(config, builder);
  std::set<uint32_t> nodes;
  for (const StorageHost& host : std::span(order.hosts).first(order.wanted)) {
    for (const StorageId node : host) {
      nodes.insert(node.value);
    }
  }
  return nodes;
}

TEST(Layout, PartnersAreEightMutualAndOutsideTheGroup) {
  for (const uint32_t hosts : {30, 40, 150}) {
    const Config config = striped(hosts);
    const std::span<const Node> builders = config.nodes_of(Role::builder);
    for (const Node& builder : builders) {
      std::set<uint32_t> partners = nodes_in_use(config, builder);
      ASSERT_EQ(partners.erase(builder.index), 1);
      ASSERT_EQ(partners.size(), 8) << hosts;
      for (const uint32_t partner : partners) {
        ASSERT_LT(partner, hosts);
        ASSERT_NE(partner / 10, builder.index / 10);
        ASSERT_TRUE(nodes_in_use(config, builders[partner]).contains(builder.index));
      }
    }
  }
}

TEST(Layout, BuildersOnOtherHostsUseEveryNodeAboutEqually) {
  for (const auto& [builders, nodes] : {std::pair(2U, 80U), {30U, 30U}, {80U, 20U}, {1U, 2U}}) {
    const Config config{.nodes = sim_nodes({{Role::builder, builders}, {Role::storage, nodes}})};
    std::vector<int> writers(nodes);
    for (const Node& builder : config.nodes_of(Role::builder)) {
      for (const uint32_t node : nodes_in_use(config, builder)) {
        ++writers[node];
      }
    }
    EXPECT_GT(std::ranges::min(writers), 0);
    EXPECT_LE(std::ranges::max(writers), std::ranges::min(writers) + 1);
  }
}

TEST(Layout, HasControlNodesOnlyIfTwoOtherHostsAreLeft) {
  EXPECT_EQ(std::ranges::count(log_duties(striped(1)), LogDuty::control), 0);
  EXPECT_EQ(std::ranges::count(log_duties(striped(2)), LogDuty::control), 3);
  EXPECT_EQ(std::ranges::count(log_duties(striped(150)), LogDuty::backup), 8);
}

/// The storage nodes of striped(), written to by the builder of host 0.
class Placement : public testing::Test {
 protected:
  static constexpr uint32_t hosts = 30;

  Placement() {
    use_builder();
    partners.erase(0);
  }

  void use_builder() {
    storage.client = storage.new_builder(0);
    storage.client->blobs->can_store(BlobKind::pack);
    storage.loop.run_for(1s);
  }

  /// How many acknowledged copies each node gets, of blobs that are written `spacing` apart.
  std::map<uint32_t, int> write(int count, const BlobLabel& label = pack_of(1), size_t size = 5000) {
    storage.blobs.clear();
    for (int blob = 0; blob < count; ++blob) {
      storage.start_put(label, size);
      storage.loop.run_for(spacing);
    }
    EXPECT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
    std::map<uint32_t, int> copies;
    for (const Blob& blob : storage.blobs) {
      ++copies[blob.ref.value().first_copy.value];
      ++copies[blob.ref.value().second_copy.value];
    }
    return copies;
  }

  /// How many of 150 bulk packs of 800 kB are stored in the half second that some other packs take.
  int bulk_stored_beside_others() {
    const Bytes bulk = Bytes::copy_of(std::string(800'000, 'x'));
    const auto stored = std::make_shared<int>();
    for (int pack = 0; pack < 150; ++pack) {
      storage.client->blobs->put_pack(pack_of(1), {bulk}, true, [=](const auto& /*ref*/) { ++*stored; });
    }
    write(100, pack_of(1), 200'000);
    return *stored;
  }

  std::ptrdiff_t slower_than(Duration limit) const {
    return std::ranges::count_if(storage.blobs, [=](const Blob& blob) { return blob.took > limit; });
  }

  size_t connections() const {
    return std::ranges::count_if(storage.config.nodes_of(Role::storage), [&](const Node& node) {
      return storage.client->world.is_open(peer_of(node));
    });
  }

  Duration spacing = 5ms;
  SimulatedStorage storage{striped(hosts)};
  std::set<uint32_t> partners = nodes_in_use(storage.config, storage.config.nodes_of(Role::builder)[0]);
};

TEST_F(Placement, OneCopyIsLocalAndTheOthersAreSpreadOverThePartners) {
  std::map<uint32_t, int> copies = write(800);
  EXPECT_EQ(copies[0], 800);
  for (const uint32_t partner : partners) {
    EXPECT_NEAR(copies[partner], 100, 40);
  }
  EXPECT_EQ(connections(), 9);
  EXPECT_EQ(storage.total("stored_blobs"), 1600);
}

TEST_F(Placement, ASilentPartnerDelaysFewPacksAndNoneForLong) {
  write(100);
  storage.world(*partners.begin()).pause();
  write(400);
  EXPECT_EQ(slower_than(40ms), 0);
  EXPECT_LE(slower_than(15ms), 2) << "a pack waits up to 10 ms for its sync, and 15 ms or more for a hedge";
}

TEST_F(Placement, ASilentPartnerDelaysFewPacksThatComeAlone) {
  spacing = 11ms;
  write(100);
  storage.world(*partners.begin()).pause();
  write(400);
  EXPECT_EQ(slower_than(40ms), 0);
  EXPECT_LE(slower_than(10ms), 2);
}

TEST_F(Placement, HedgesStayWithinATenth) {
  write(100);
  // Every copy on the local node is late, and none is overdue.
  storage.disks[0].conditions.delay = 40ms;
  write(1000);
  storage.loop.run_for(1s);
  EXPECT_GT(slower_than(35ms), 800);
  EXPECT_LT(slower_than(35ms), 950);
  EXPECT_LE(storage.total("stored_blobs"), 2.1 * 1100 + 1);
}

TEST_F(Placement, BulkPacksThatFillThePortHardlyDelayOthers) {
  storage.network.conditions.host_bytes_per_second = 300e6;
  write(20);
  EXPECT_GT(bulk_stored_beside_others(), 120) << "the port is still kept busy";
  EXPECT_EQ(slower_than(30ms), 0);
}

TEST_F(Placement, BulkPacksKeepThePortBusyThoughDisksAreSlowToSync) {
  storage.network.conditions.host_bytes_per_second = 300e6;
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.disks[node].conditions.delay = 12ms;
  }
  write(20);
  EXPECT_GT(bulk_stored_beside_others(), 120);
}

TEST_F(Placement, SparedNodesGetCopiesOnlyIfNoOtherWillDo) {
  const uint32_t slow = *partners.begin();
  storage.client->blobs->spare({StorageId{slow}}, {});
  EXPECT_EQ(write(100)[slow], 0);
  std::vector<StorageId> all;
  for (const uint32_t partner : partners) {
    all.emplace_back(partner);
  }
  storage.client->blobs->spare(all, {});
  EXPECT_GT(write(100)[slow], 0);
}

TEST_F(Placement, ASlowNodeComesBeforeOneThatTheLeaderDoesNotHear) {
  const uint32_t unheard = *partners.rbegin();
  std::vector<StorageId> slow;
  for (uint32_t node = 0; node < storage.size(); ++node) {
    if (node != unheard) {
      slow.emplace_back(node);
    }
  }
  storage.client->blobs->spare(slow, {StorageId{unheard}});
  EXPECT_EQ(write(100)[unheard], 0);
}

TEST_F(Placement, ALocalNodeThatIsOutIsReplacedOutsideTheBudget) {
  storage.world(0).pause();
  write(400);
  EXPECT_EQ(slower_than(200ms), 0);
  EXPECT_LT(slower_than(20ms), 40);
  storage.world(0).resume();
  storage.loop.run_for(1s);
  EXPECT_EQ(write(100)[0], 100);
}

TEST_F(Placement, AMuchFullerNodeIsSparedEvenIfItIsLocal) {
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.disks[node].conditions.capacity = node == 0 ? 100U << 20 : 1U << 30;
  }
  storage.loop.run_for(2s);
  EXPECT_EQ(write(100)[0], 100) << "it is only smaller";
  storage.disks[0].files["something else"].bytes.resize(68U << 20);
  storage.loop.run_for(2s);
  EXPECT_EQ(write(100)[0], 0);
}

TEST_F(Placement, AMuchEmptierNodeIsFilledEvenIfItIsFarAway) {
  const uint32_t far = *partners.begin();
  storage.network.set_delay(storage.id(far), 5ms);
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.disks[node].conditions.capacity = 1U << 30;
  }
  storage.loop.run_for(5s);
  EXPECT_EQ(write(100)[far], 0);
  storage.disks[far].conditions.capacity *= 8;
  storage.loop.run_for(2s);
  EXPECT_GT(write(100)[far], 50);
}

TEST_F(Placement, EachOfAStreamOfLargePagesPassesTheLeadersPortOnce) {
  constexpr size_t size = 100U << 10;
  const Node& leader = storage.config.nodes_of(Role::trigger)[1];
  SimWorld& life = storage.network.start(leader.id);
  storage.client =
      std::make_unique<StorageClient>(life, make_leaders_blob_store(life, storage.config, leader));
  storage.loop.run_for(1s);
  spacing = 7ms;
  write(10, page_at(1, 1), size);
  storage.loop.run_for(100ms);
  int passed = 0;
  storage.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    if (messages.front().payload.size() >= size) {
      passed +=
          (storage.config.node(from).host == leader.host) != (storage.config.node(to).host == leader.host);
    }
  };
  write(60, page_at(1, 2), size);
  storage.loop.run_for(100ms);
  storage.network.tap = nullptr;
  EXPECT_EQ(passed, 60);
  EXPECT_EQ(storage.total("stored_blobs"), 3 * 70);
}

class LargePages : public Placement {
 protected:
  static constexpr size_t size = 100U << 10;

  LargePages() {
    become(1);
    spacing = 7ms;
    write(20, page_at(1, 1), size);
    storage.loop.run_for(100ms);
  }
  void become(uint32_t trigger) {
    const Node& self = storage.config.nodes_of(Role::trigger)[trigger];
    SimWorld& life = storage.network.start(self.id);
    storage.client =
        std::make_unique<StorageClient>(life, make_leaders_blob_store(life, storage.config, self));
    storage.loop.run_for(1s);
  }
  const std::string& host_of(uint32_t trigger) const {
    return storage.config.nodes_of(Role::trigger)[trigger].host;
  }
  /// The hosts that send the last page when it is read.
  std::vector<std::string> senders() {
    std::vector<std::string> found;
    storage.network.tap = [&](NodeId from, NodeId /*to*/, std::vector<Message>& messages) {
      if (messages.front().kind == BlobFound::kind && messages.front().payload.size() == size) {
        found.push_back(storage.config.node(from).host);
      }
    };
    EXPECT_TRUE(storage.reads_back(storage.blobs.back()));
    storage.network.tap = nullptr;
    return found;
  }
};

TEST_F(LargePages, OnlyTheLeaderReadsThemOnItsHost) {
  const std::string& second =
      storage.config.node(storage.id(storage.blobs.back().ref->second_copy.value)).host;
  ASSERT_NE(second, host_of(1));
  EXPECT_EQ(senders(), std::vector{host_of(1)});
  for (const uint32_t standby : {0, 2}) {
    become(standby);
    EXPECT_EQ(senders(), std::vector{second});
  }
  storage.client = storage.new_client();
  storage.loop.run_for(1s);
  EXPECT_EQ(senders(), std::vector{second});
}

TEST_F(LargePages, TheLeadersHostServesThemIfTheOtherIsDown) {
  become(0);
  storage.world(storage.blobs.back().ref->second_copy.value).crash();
  EXPECT_EQ(senders(), std::vector{host_of(1)});
}

TEST_F(Placement, FurtherNodesStandInUntilThePartnersAreBack) {
  partners.insert(0);
  for (const uint32_t node : partners) {
    storage.world(node).crash();
  }
  write(100);
  EXPECT_EQ(slower_than(1s), 0);
  for (const uint32_t node : partners) {
    storage.start(node);
  }
  storage.loop.run_for(7s);
  EXPECT_EQ(connections(), 9);
}

TEST_F(Placement, ABuilderWhosePackReachesNoOtherHostCannotStoreUntilItDoes) {
  const auto can_store = [&] { return storage.client->blobs->can_store(BlobKind::pack); };
  storage.network.conditions.give_up = 2500ms;
  storage.network.set_largest_message("host-0", 1200);
  const Blob& blob = storage.start_put(pack_of(1), 5000);
  storage.loop.run_for(4s);
  EXPECT_FALSE(storage.loop.run_until(can_store, 20s));
  storage.network.set_largest_message("host-0", SIZE_MAX);
  EXPECT_TRUE(storage.loop.run_until([&] { return blob.ref && can_store(); }, 3s));
}

TEST_F(Placement, ABuilderCanStoreThoughItsConnectionToOnePartnerBreaks) {
  storage.network.conditions.give_up = 2500ms;
  storage.network.set_largest_message(fmt::format("host-{}", *partners.begin()), 1200);
  write(100);
  const auto cannot_store = [&] { return !storage.client->blobs->can_store(BlobKind::pack); };
  EXPECT_FALSE(storage.loop.run_until(cannot_store, 10s));
}

TEST_F(Placement, TheAssuredRoomIsThereEvenIfItIsAllOnTwoNodesOfTheWritersGroup) {
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.disks[node].conditions.capacity = node == 8 || node == 9 || node >= hosts ? 24U << 20 : 1U << 20;
  }
  storage.loop.run_for(2s);
  const uint64_t room = storage.leader->blobs->free_bytes();
  ASSERT_GT(room, 16U << 20);
  ASSERT_LT(room, 24U << 20) << "control nodes do not count";
  const std::map<uint32_t, int> copies = write(static_cast<int>(room >> 20), pack_of(1), 1U << 20);
  EXPECT_LT(copies.rbegin()->first, hosts);
}

TEST_F(Placement, ControlNodesTakePacksOnlyIfOneOtherHostIsLeft) {
  for (uint32_t node = 2; node < hosts; ++node) {
    storage.world(node).crash();
  }
  storage.loop.run_for(3s);
  EXPECT_THAT(write(20), testing::ElementsAre(std::pair(0, 20), std::pair(1, 20)));
  storage.world(1).crash();
  EXPECT_EQ(write(20)[0], 20);
  storage.loop.run_for(1s);
  EXPECT_GT(storage.leader->blobs->free_bytes(), 0);
}

TEST_F(Placement, PagesCommitOnControlNodesWhileThoseWork) {
  storage.client = storage.new_client();
  storage.loop.run_for(1s);
  EXPECT_GE(write(90, page_at(1, 1)).begin()->first, hosts);
  storage.loop.run_for(100ms);
  double third_copies = 0;
  for (uint32_t node = 0; node < hosts; ++node) {
    third_copies += storage.metric(node, "stored_blobs").value();
  }
  EXPECT_EQ(third_copies, 90);

  storage.world(hosts).pause();
  storage.world(hosts + 1).crash();
  EXPECT_EQ(write(90, page_at(1, 2))[hosts + 2], 90);
  EXPECT_EQ(slower_than(50ms), 0);
}

TEST_F(Placement, PagesGoRoundSlowControlDisksUnlessTheOthersAreSlowerStill) {
  storage.client = storage.new_client();
  storage.loop.run_for(1s);
  const auto set_delays = [&](uint32_t first, Duration delay) {
    for (uint32_t node = first; node < hosts + 2; ++node) {
      storage.disks[node].conditions.delay = delay;
    }
  };
  const Duration usual = storage.disks[0].conditions.delay;
  set_delays(hosts, 40ms);
  write(100, page_at(1, 1));
  write(200, page_at(1, 2));
  EXPECT_EQ(slower_than(15ms), 0);

  set_delays(0, 120ms);
  set_delays(hosts, 40ms);
  write(200, page_at(1, 3));
  std::map<uint32_t, int> copies = write(200, page_at(1, 4));
  EXPECT_GT(copies[hosts] + copies[hosts + 1], 150);

  set_delays(0, usual);
  write(3000, page_at(1, 5));
  EXPECT_GE(write(90, page_at(1, 6)).begin()->first, hosts);
}

TEST_F(Placement, ALostNodeIsNoticedAndItsBlobsGoToNodesThatAreKnownAlready) {
  const uint32_t lost = *partners.begin();
  const int held = write(200)[lost];
  storage.loop.run_for(10s);
  const auto all_cover_it = [&] {
    return std::ranges::all_of(std::views::iota(0U, storage.size()), [&](uint32_t node) {
      return node == lost || storage.report(node).covered.contains(StorageId{lost});
    });
  };
  ASSERT_FALSE(all_cover_it());
  storage.world(lost).power_off();
  EXPECT_TRUE(storage.within(3s, [&] { return storage.single_copies() == held && all_cover_it(); }));
  EXPECT_TRUE(storage.within(35s, [&] { return storage.single_copies() == 0; }));
  EXPECT_TRUE(storage.all_on_two_disks(lost));
  for (uint32_t node = 1; node < storage.size(); ++node) {
    EXPECT_TRUE(partners.contains(node) || storage.metric(node, "stored_blobs") == 0) << node;
  }

  storage.restart(20, [](SimDisk& disk) { disk.wipe(); });
  storage.loop.run_for(10s);
  EXPECT_FALSE(storage.report(20).covered.contains(StorageId{lost})) << "it cannot know what they shared";
}

TEST_F(Placement, RepairWakesOtherNodesWhenItKnowsNone) {
  const uint32_t holder = *partners.begin();
  write(100);
  storage.loop.run_for(10s);
  storage.retire(0);
  EXPECT_TRUE(storage.within(3s, [&] { return storage.all_on_two_disks(0); }));
  EXPECT_EQ(storage.metric(hosts, "stored_blobs"), 0);
  EXPECT_EQ(storage.metric(holder, "single_copy_blobs"), 0);
}

struct IdleCost {
  size_t connections = 0;  ///< That its builder and its storage node have dialled.
  double messages_per_second = 0;
};

/// Of the busiest data host, once every builder has stored some packs.
IdleCost idle_cost(uint32_t hosts) {
  SimulatedStorage storage(striped(hosts));
  std::vector<std::unique_ptr<StorageClient>> builders;
  for (uint32_t host = 0; host < hosts; ++host) {
    storage.client = storage.new_builder(host);
    storage.loop.run_for(10ms);
    for (int pack = 0; pack < 40; ++pack) {
      storage.start_put(pack_of(1), 100);
    }
    builders.push_back(std::move(storage.client));
  }
  storage.loop.run_for(8s);
  EXPECT_TRUE(storage.all_acknowledged());

  std::map<std::string, int> sent;
  storage.network.tap = [&](NodeId from, NodeId /*to*/, std::vector<Message>& /*messages*/) {
    sent[from.value < storage.config.nodes.size() ? storage.config.node(from).host : "clients"] += 1;
  };
  storage.loop.run_for(3s);
  storage.network.tap = nullptr;
  IdleCost most;
  for (uint32_t host = 0; host < hosts; ++host) {
    size_t connections = 0;
    for (const Node& node : storage.config.nodes_of(Role::storage)) {
      connections += builders[host]->world.is_open(peer_of(node)) ? 1 : 0;
      connections += storage.world(host).is_open(peer_of(node)) ? 1 : 0;
    }
    most = {std::max(most.connections, connections),
            std::max(most.messages_per_second, sent[fmt::format("host-{}", host)] / 3.0)};
  }
  return most;
}

TEST(IdleStorage, CostsEachHostTheSameInALargeClusterAsInASmallOne) {
  const IdleCost small = idle_cost(20);
  const IdleCost large = idle_cost(150);
  EXPECT_EQ(large.connections, 9 + 8);
  EXPECT_LE(large.connections, small.connections);
  EXPECT_LT(small.messages_per_second, 110);
  EXPECT_LE(large.messages_per_second, small.messages_per_second);
}

}  // namespace
}  // namespace pluck
