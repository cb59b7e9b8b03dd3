#include "simulated_storage.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

void expect_repaired(SimulatedStorage& storage, Duration limit, std::optional<uint32_t> lost = std::nullopt) {
  EXPECT_TRUE(storage.within(limit, [&] { return storage.single_copies() == 0; }));
  EXPECT_TRUE(storage.all_on_two_disks(lost));
}

void put_packs(SimulatedStorage& storage, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    storage.start_put(pack_of(1), 5000);
  }
  EXPECT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
}

/// From then on, no other node may give a count from before the restart.
void wait_for_first_count(SimulatedStorage& storage, uint32_t restarted) {
  while (!storage.metric(restarted, "single_copy_blobs")) {
  }
}

TEST(SingleCopyBlobs, IsZeroUnderLoad) {
  SimulatedStorage storage;
  storage.disks[1].conditions.delay = 30ms;
  for (int round = 0; round < 1000; ++round) {
    storage.start_put(pack_of(1), 100);
    storage.loop.run_for(10ms);
    ASSERT_EQ(storage.single_copies(), 0);
  }
  EXPECT_EQ(storage.total("restored_blobs_total"), 0);
}

TEST(SingleCopyBlobs, ThoseThatASlowDiskIsStillWritingAreNotWrittenAgain) {
  SimulatedStorage storage("ab");
  storage.put(pack_of(1), 100);
  storage.loop.run_for(3s);
  storage.disks[1].conditions.hung = true;
  storage.start_put(pack_of(1), 100);
  storage.loop.run_for(4500ms);
  storage.disks[1].conditions.hung = false;
  storage.loop.run_for(10s);
  EXPECT_EQ(storage.total("restored_blobs_total"), 0);
  EXPECT_TRUE(storage.all_on_two_disks());
}

TEST(SingleCopyBlobs, AreRestoredIntoTheirOwnVolume) {
  SimulatedStorage storage("ab");
  BlobLabel label = pack_of(1);
  label.volume = 3;
  storage.put(label, 100);
  storage.restart(1, [](SimDisk& disk) { disk.wipe(); });
  ASSERT_TRUE(storage.within(30s, [&] { return storage.all_on_two_disks(); }));
  EXPECT_TRUE(std::ranges::any_of(
      storage.disks[1].files, [](const auto& file) { return file.first.find("-v3.") != std::string::npos; }));
}

TEST(SingleCopyBlobs, CountsTheBlobsOfADeadOrFrozenNode) {
  SimulatedStorage storage;
  put_packs(storage, 100);
  const std::optional<double> held = storage.metric(2, "stored_blobs");
  storage.world(2).pause();
  EXPECT_TRUE(storage.within(3s, [&] { return storage.single_copies() == held; }));
  storage.world(2).resume();
  expect_repaired(storage, 1s);
  storage.world(2).crash();
  EXPECT_TRUE(storage.within(100ms, [&] { return storage.single_copies() == held; }));
}

TEST(SingleCopyBlobs, CoversADestroyedNodeUnlessItsPartnerMayHaveLostSomething) {
  SimulatedStorage storage;
  storage.put_many(100);
  storage.loop.run_for(2s);
  EXPECT_EQ(storage.total("covered_partners"), 0);
  storage.world(2).power_off();
  storage.loop.run_for(3s);
  EXPECT_GT(storage.single_copies(), 0);
  expect_repaired(storage, 40s, 2);
  EXPECT_EQ(storage.total("covered_partners"), 2);
  storage.restart(1, [](SimDisk& disk) { disk.wipe(); });
  storage.loop.run_for(10s);
  EXPECT_EQ(storage.metric(0, "covered_partners"), 1);
  EXPECT_EQ(storage.metric(1, "covered_partners"), 0);
}

/// Node 3 is the one that dies.
class BesideADeadNode : public testing::Test {
 protected:
  void lose_it() {
    storage_.put_many(200);
    storage_.loop.run_for(2s);
    storage_.world(3).power_off();
    storage_.loop.run_for(3s);
    ASSERT_GT(storage_.single_copies(), 0);
  }
  void await_repair() {
    expect_repaired(storage_, 40s, 3);
    storage_.loop.run_for(6s);
  }
  bool answers_for_it_after_a_restart(uint32_t node) {
    storage_.restart(node);
    storage_.loop.run_for(12s);
    return storage_.report(node).covered.contains(StorageId{3});
  }

  SimulatedStorage storage_{"abcd"};
};

TEST_F(BesideADeadNode, EachNodeInTurnMayRestartOnceAllIsCopiedAgain) {
  lose_it();
  await_repair();
  for (const uint32_t node : {0, 1, 2, 0}) {
    EXPECT_TRUE(answers_for_it_after_a_restart(node)) << node;
  }
  await_repair();
}

TEST_F(BesideADeadNode, OneThatRestartsBeforeTheRepairCannotAnswerForIt) {
  lose_it();
  EXPECT_FALSE(answers_for_it_after_a_restart(0));
  await_repair();
  EXPECT_FALSE(answers_for_it_after_a_restart(0));
}

TEST_F(BesideADeadNode, AnEarlierRepairSaysNothingOfWhatItHasTakenSince) {
  lose_it();
  await_repair();
  storage_.start(3);
  storage_.loop.run_for(10s);
  storage_.put_many(200);
  storage_.loop.run_for(6s);
  lose_it();
  EXPECT_FALSE(answers_for_it_after_a_restart(0));
}

TEST_F(BesideADeadNode, ADiskFromBeforeTheRepairShowsAsSingleCopiesUntilItIsRefilled) {
  storage_.put_many(20);
  const SimDisk::Files earlier = storage_.disks[0].files;
  lose_it();
  await_repair();
  storage_.restart(0, [&](SimDisk& disk) { disk.roll_back(earlier); });
  ASSERT_FALSE(storage_.all_on_two_disks(3));
  wait_for_first_count(storage_, 0);
  expect_repaired(storage_, 60s, 3);
}

TEST(Repair, RefillsAWipedNodeAndNeverShowsAStaleZero) {
  SimulatedStorage storage;
  storage.put_many(3000, 50);
  const std::optional<double> held = storage.metric(1, "stored_blobs");
  storage.world(1).power_off();
  storage.disks[1].wipe();
  storage.start(1);
  wait_for_first_count(storage, 1);
  expect_repaired(storage, 3s);
  EXPECT_EQ(storage.metric(1, "stored_blobs"), held);
}

TEST(Repair, CatchesUpARolledBackNodeWithoutListingWhatItHas) {
  SimulatedStorage storage("ab");
  storage.put_many(20'000, 16);
  const SimDisk::Files earlier = storage.disks[1].files;
  storage.put_many(10, 16);
  storage.loop.run_for(2s);
  size_t named = 0;
  storage.network.tap = [&](NodeId, NodeId, std::vector<Message>& messages) {
    dispatch<Compare>(messages[0], [&](const Compare& question) { named += question.blobs.size(); });
  };
  storage.restart(1, [&](SimDisk& disk) { disk.roll_back(earlier); });
  wait_for_first_count(storage, 1);
  EXPECT_TRUE(storage.within(3s, [&] { return storage.single_copies() == 0; }));
  EXPECT_EQ(storage.metric(1, "stored_blobs"), 20'010);
  EXPECT_LT(named, 2 * max_digest_blobs);
}

TEST(Repair, NoticesFilesThatChangeUnderARunningNode) {
  const std::vector<std::function<void(std::vector<std::byte>&)>> changes{
      [](auto& bytes) { bytes.clear(); }, [](auto& bytes) { bytes.resize(bytes.size() / 2 + 1); },
      [](auto& bytes) { std::fill(bytes.begin() + bytes.size() / 2, bytes.end(), std::byte{0}); },
      [](auto& bytes) { bytes[bytes.size() / 3] ^= std::byte{1}; }};
  for (const auto& change : changes) {
    SimulatedStorage storage;
    storage.put_many(200);
    for (auto& [name, file] : storage.disks[0].files) {
      change(file.bytes);
      file.synced = file.bytes.size();
    }
    ASSERT_FALSE(storage.all_on_two_disks());
    EXPECT_TRUE(storage.within(7s, [&] { return storage.all_on_two_disks(); }));
    storage.put_many(50);
    storage.restart(0);
    expect_repaired(storage, 2s);
  }
}

TEST(Repair, GivesAnOrphanItsSecondCopy) {
  SimulatedStorage storage;
  storage.network.tap = [sent = 0](NodeId, NodeId, std::vector<Message>& messages) mutable {
    if (messages[0].kind == PutBlob::kind && ++sent == 2) {
      messages.clear();
    }
  };
  storage.start_put(pack_of(1), 5000);
  storage.loop.run_for(10ms);
  storage.client.reset();
  EXPECT_FALSE(storage.all_on_two_disks());
  storage.loop.run_for(4s);
  expect_repaired(storage, 1s);
}

TEST(Repair, TheCopiesOfHedgedWritesFindEachOther) {
  SimulatedStorage storage;
  storage.world(2).power_off();
  put_packs(storage, 50);
  storage.loop.run_for(3s);
  expect_repaired(storage, 1s, 2);
  storage.restart(0);
  storage.restart(1);
  expect_repaired(storage, 3s, 2);
  EXPECT_EQ(storage.total("stored_blobs"), 100);
}

TEST(Repair, ReplacesAPartnerThatStaysSilent) {
  SimulatedStorage storage("abcd");
  put_packs(storage, 200);
  storage.world(3).crash();
  storage.loop.run_for(25s);
  EXPECT_EQ(storage.total("restored_blobs_total"), 0);
  expect_repaired(storage, 8s, 3);
  storage.restart(0);
  expect_repaired(storage, 3s, 3);
  EXPECT_EQ(storage.total("stored_blobs"), 400);
  storage.start(3);
  expect_repaired(storage, 3s);
}

/// A list of a few blobs gets through, and one of many does not.
TEST(Repair, ReplacesAPartnerThatAnswersOnlySmallQuestions) {
  for (const size_t packs : {20, 1000}) {
    SimulatedStorage storage("abcd");
    put_packs(storage, packs);
    storage.loop.run_for(5s);
    storage.network.set_largest_message(storage.config.node(storage.id(3)).host, 500);
    storage.restart(3, [](SimDisk& disk) { disk.wipe(); });
    storage.loop.run_for(45s);
    EXPECT_TRUE(storage.all_on_two_disks(3)) << packs;
  }
}

TEST(Repair, ReplacesARetiredPartnerAtOnce) {
  SimulatedStorage storage;
  storage.put_many(200);
  storage.retire(0);
  storage.loop.run_for(10ms);
  expect_repaired(storage, 3s, 0);
}

TEST(Repair, ReplacesAPartnerThatCannotWrite) {
  SimulatedStorage storage;
  storage.put_many(100);
  storage.disks[0].conditions.read_only = true;
  storage.restart(0, [](SimDisk& disk) { disk.wipe(); });
  expect_repaired(storage, 35s, 0);
}

TEST(Repair, NeverBringsBackReleasedPacks) {
  SimulatedStorage storage;
  storage.put_many(40, 5000, 1);
  storage.put_many(40, 5000, 2);
  storage.world(0).crash();
  storage.release(1);
  storage.loop.run_for(1s);
  storage.client.reset();
  storage.restart(1);
  storage.restart(2);
  storage.start(0);
  storage.loop.run_for(10s);

  EXPECT_EQ(storage.single_copies(), 0);
  for (size_t place = 0; place < storage.blobs.size(); ++place) {
    const bool kept = place >= 40 || place % 4 == 0;
    EXPECT_EQ(storage.is_on_two_disks(storage.blobs[place]), kept);
  }
  EXPECT_EQ(storage.total("stored_blobs"), 2 * 30 + 3 * 20);
}

/// A fault that loses nothing that was synced.
void strike(SimulatedStorage& storage, uint32_t node) {
  SimDisk& disk = storage.disks[node];
  switch (storage.loop.random().below(6)) {
    case 0:
      storage.restart(node);
      break;
    case 1:
      storage.world(node).power_off();
      disk.lose_power();
      storage.start(node);
      break;
    case 2:
      storage.world(node).pause();
      break;
    case 3:
      storage.network.cut(NodeId{node},
                          NodeId{static_cast<uint32_t>(storage.loop.random().below(storage.network.size()))});
      break;
    case 4:
      disk.conditions.write_errors = 0.3;
      break;
    default:
      disk.conditions.read_errors = 0.3;
  }
}

using RandomFaults = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Repair, RandomFaults, testing::Range<uint64_t>(1, 25),
                         testing::PrintToStringParamName());

TEST_P(RandomFaults, EveryAcknowledgedBlobSurvives) {
  const uint64_t seed = GetParam();
  SimulatedStorage storage(std::string_view("abcde").substr(0, 2 + seed % 4), seed);
  SimRandom& random = storage.loop.random();
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < 40; ++i) {
      storage.start_put(random.chance(0.5) ? pack_of(1) : page_at(1, i), random.between(16, 9000));
      storage.loop.run_for(random.spread(10us, 1s));
      if (random.chance(0.15)) {
        strike(storage, random.below(storage.size()));
      }
    }
    storage.network.heal();
    for (uint32_t node = 0; node < storage.size(); ++node) {
      storage.disks[node].conditions = {};
      storage.world(node).resume();
    }
    ASSERT_TRUE(storage.loop.run_until([&] { return storage.all_acknowledged(); }));
    ASSERT_TRUE(storage.all_on_two_disks());

    SimDisk& victim = storage.disks[random.below(storage.size())];
    random.chance(0.3) ? victim.wipe() : victim.damage();
    storage.loop.run_for(20s);
    ASSERT_EQ(storage.single_copies(), 0);
    ASSERT_TRUE(storage.all_on_two_disks());
  }
  for (const Blob& blob : storage.blobs) {
    ASSERT_TRUE(storage.reads_back(blob));
  }
}

}  // namespace
}  // namespace pluck
