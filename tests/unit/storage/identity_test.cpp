// Folders and orders of other clusters, other histories and other nodes.
#include <gmock/gmock.h>

#include "format/page.h"
#include "unit/storage/simulated_storage.h"

namespace pluck {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

using Contents = std::map<std::string, std::vector<std::byte>>;

Contents contents_of(const SimDisk::Files& files) {
  Contents contents;
  for (const auto& [name, file] : files) {
    contents[name] = file.bytes;
  }
  return contents;
}

/// The folder of storage-0 in a cluster that has stored packs of runs 1 and 2, and released run 1.
SimDisk::Files folder_of(const Lineage& lineage, PageNumber as_of = {}) {
  SimulatedStorage other("abc", 77);
  other.leader->orders = {.lineage = lineage, .as_of = {.page = as_of}};
  for (uint32_t node = 0; node < other.size(); ++node) {
    other.bookmarks[node].stored.reset();
    other.restart(node, [](SimDisk& disk) { disk.wipe(); });
  }
  for (uint32_t place = 0; place < 20; ++place) {
    other.put(pack_of(1 + place % 2, lineage));
    other.put(page_at(50, place + 1));
  }
  other.release(1);
  other.loop.run_for(2s);
  return other.disks[0].files;
}

Lineage continued(Lineage lineage, uint64_t era, PageNumber after, RunNumber first_run = RunNumber{2}) {
  lineage.begin({EraId{era}, {.page = after}, first_run});
  return lineage;
}

void expect_refused(SimulatedStorage& storage, uint32_t node, const SimDisk::Files& folder, const char* cause,
                    size_t passed_on = 0) {
  storage.put_many(40);
  storage.restart(node, [&](SimDisk& disk) { disk.roll_back(folder); });
  storage.loop.run_for(1s);
  storage.client->blobs->follow(storage.leader->orders.value());
  storage.put_many(40);
  storage.loop.run_for(70s);

  EXPECT_THAT(storage.report(node).alarms, Contains(HasSubstr(cause)));
  EXPECT_EQ(contents_of(storage.disks[node].files), contents_of(folder));
  EXPECT_TRUE(storage.all_on_two_disks(node));
  EXPECT_EQ(storage.metric((node + 1) % 3, "stored_blobs"), storage.blobs.size() + passed_on);
  EXPECT_THAT(storage.report((node + 1) % 3).alarms, IsEmpty());
}

TEST(Identity, AnotherClustersFolderIsRefusedAndNothingChangesOnEitherSide) {
  SimulatedStorage storage;
  expect_refused(storage, 0, folder_of(lineage_of(2)), "another cluster");
}

TEST(Identity, AFolderFromAReplacedEraIsRefused) {
  SimulatedStorage storage;
  storage.next_orders().lineage = continued(lineage_of(), 2, PageNumber{5});
  expect_refused(storage, 0, folder_of(continued(lineage_of(), 3, PageNumber{5})), "another history");
}

TEST(Identity, AFolderThatWentOnAfterTheRestoredBackupIsRefused) {
  SimulatedStorage storage;
  storage.next_orders().lineage = continued(lineage_of(), 2, PageNumber{5});
  expect_refused(storage, 0, folder_of(lineage_of(), PageNumber{5}), "another history");
}

TEST(Identity, AFolderThatWasGivenUpPassesOnWhatThePresentHistoryNeeds) {
  SimulatedStorage storage;
  storage.world(2).crash();
  const std::array needed{&storage.put(pack_of(1)), &storage.put(page_at(1, 3))};
  const std::array given_up{&storage.put(pack_of(2)), &storage.put(page_at(1, 9))};
  storage.next_orders().as_of = {Epoch{1}, PageNumber{9}};
  storage.loop.run_for(1s);
  const SimDisk::Files folder = storage.disks[0].files;

  StorageOrders& orders = storage.next_orders();
  orders.lineage.begin({EraId{2}, {Epoch{1}, PageNumber{5}}, RunNumber{1000}});
  orders.as_of = {Epoch{1000}, PageNumber{6}};
  orders.latest_run = RunNumber{1000};
  orders.skipped.add({RunNumber{2}, RunNumber{1000}});
  storage.world(1).crash();
  storage.restart(0);
  storage.loop.run_for(5s);
  EXPECT_GT(storage.metric(0, "single_copy_blobs"), 0);
  EXPECT_THAT(storage.report(0).alarms, Contains(HasSubstr("leave it running")));

  for (const uint32_t node : {1, 2}) {
    storage.bookmarks[node].stored.reset();
    storage.disks[node].wipe();
    storage.start(node);
  }
  storage.loop.run_for(10s);
  for (size_t each = 0; each < 2; ++each) {
    EXPECT_TRUE(storage.is_on_two_disks(*needed.at(each), 0));
    EXPECT_EQ(storage.copies_of(*given_up.at(each)), 1);
  }
  EXPECT_EQ(storage.metric(0, "single_copy_blobs"), 0);
  EXPECT_THAT(storage.report(0).alarms, Contains(HasSubstr("on an empty one")));
  EXPECT_EQ(contents_of(storage.disks[0].files), contents_of(folder));
}

TEST(Identity, AnotherNodesFolderIsRefused) {
  SimulatedStorage storage;
  constexpr size_t pages_of_this_history = 20;
  expect_refused(storage, 1, folder_of(lineage_of()), "belongs to storage-0", pages_of_this_history);
}

TEST(Identity, AFolderFromBeforeTheErasThatAPageListsCatchesUpOnceTheLeaderKnowsThem) {
  SimulatedStorage storage;
  const SimDisk::Files old = storage.disks[0].files;
  for (uint64_t era = 2; era < 2 * max_eras; ++era) {
    StorageOrders& orders = storage.next_orders();
    orders.lineage = continued(orders.lineage, era, orders.as_of.page - 1);
    storage.loop.run_for(200ms);
  }
  const Lineage whole = storage.leader->orders.value().lineage;
  storage.next_orders().lineage = whole.recent();
  storage.put_many(40);
  storage.restart(0, [&](SimDisk& disk) { disk.roll_back(old); });
  storage.loop.run_for(2s);
  EXPECT_THAT(storage.report(0).alarms, Contains(HasSubstr("is refused")));
  EXPECT_EQ(contents_of(storage.disks[0].files), contents_of(old));

  storage.next_orders().lineage = whole;
  EXPECT_TRUE(storage.within(5s, [&] { return storage.all_on_two_disks(); }));
  EXPECT_THAT(storage.report(0).alarms, IsEmpty());
}

TEST(Identity, AFolderThatIsExchangedUnderARunningNodeIsRefused) {
  SimDisk::Files foreign = folder_of(lineage_of(2));
  for (const bool has_stamp : {true, false}) {
    std::erase_if(foreign, [&](const auto& file) { return !has_stamp && file.first.starts_with("stamp"); });
    SimulatedStorage storage;
    storage.put_many(40);
    storage.disks[0].roll_back(foreign);
    storage.loop.run_for(50s);
    EXPECT_THAT(storage.report(0).alarms, Contains(HasSubstr("from elsewhere")));
    EXPECT_EQ(contents_of(storage.disks[0].files), contents_of(foreign));
    EXPECT_EQ(storage.metric(1, "stored_blobs"), 40);
  }
}

TEST(Identity, AStampThatIsFirstListedWhileEmptyCountsOnceItIsWritten) {
  SimulatedStorage storage;
  const auto is_stamp = [](const auto& file) { return file.first.starts_with("stamp"); };
  const auto [name, stamp] = *std::ranges::find_if(storage.disks[0].files, is_stamp);
  storage.disks[1].files[name] = {};
  storage.loop.run_for(2s);
  EXPECT_TRUE(storage.disks[1].files.contains(name)) << "its writer may be at work";
  storage.disks[1].files[name] = stamp;
  storage.loop.run_for(2s);
  EXPECT_THAT(storage.report(1).alarms, Contains(HasSubstr("belongs to storage-0")));
}

TEST(Identity, PagesThatTurnUpBeforeAnyLeaderAreJudgedAsAtAStart) {
  for (const uint64_t era : {1, 2}) {
    SimDisk::Files pages = folder_of(lineage_of(era));
    std::erase_if(pages, [](const auto& file) { return !file.first.starts_with("pages"); });
    SimulatedStorage storage;
    storage.network.cut(storage.leader->world.self(), storage.id(0));
    storage.restart(0, [](SimDisk& disk) { disk.wipe(); });
    storage.loop.run_for(2s);
    storage.disks[0].roll_back(pages);
    storage.loop.run_for(2s);
    storage.network.heal();
    storage.loop.run_for(10s);
    EXPECT_EQ(storage.report(0).alarms.empty(), era == 1);
  }
}

TEST(Identity, AFolderThatHasLostItsStampIsKnownByItsNewestPage) {
  for (const uint64_t era : {1, 2}) {
    SimulatedStorage storage("ab");
    const PageHeader header{.state = {.lineage = lineage_of(era)}};
    storage.await<BlobRef>([&](BlobStore& store, auto done) {
      store.put(page_at(1, 1), {encode(header, header.format)}, done);
    });
    storage.restart(0, [](SimDisk& disk) {
      std::erase_if(disk.files, [](const auto& file) { return file.first.starts_with("stamp"); });
    });
    storage.loop.run_for(1s);
    EXPECT_EQ(storage.report(0).alarms.empty(), era == 1);
  }
}

TEST(Identity, NeitherAClientNorAPeerPassesOrdersOn) {
  SimulatedStorage storage;
  storage.put_many(40);
  storage.loop.run_for(1s);
  storage.network.cut(storage.leader->world.self(), NodeId{0});
  storage.release(1);
  storage.client->blobs->free_bytes();
  const std::optional<double> before = storage.metric(0, "stored_blobs");
  storage.loop.run_for(5s);
  EXPECT_EQ(storage.metric(0, "stored_blobs"), before);
  EXPECT_EQ(storage.metric(1, "stored_blobs"), 10) << "only the pages";
}

TEST(Identity, ALeaderOfAnotherClusterIsNotObeyedAndSoonForgotten) {
  SimulatedStorage storage;
  storage.put_many(40);
  storage.client->blobs->announce(
      {lineage_of(2), {Epoch{99}}, {{{RunNumber{1}, RunNumber{9}}}}, {StorageId{0}}});
  storage.client->world.wake();
  storage.loop.run_for(1s);
  storage.client = storage.new_client();
  storage.put_many(40);
  EXPECT_TRUE(storage.all_on_two_disks());
  EXPECT_THAT(storage.report(0).alarms, IsEmpty());
}

TEST(Identity, AReleaseSparesAnotherRunOfTheSameNumber) {
  SimulatedStorage storage;
  const auto& own = storage.put(pack_of(1));
  const auto& namesake = storage.put(pack_of(1, lineage_of(2)));
  storage.restart(namesake.ref->first_copy.value, [](SimDisk& disk) { disk.wipe(); });
  storage.loop.run_for(3s);
  storage.release(1);
  storage.loop.run_for(2s);
  EXPECT_EQ(storage.copies_of(own), 0);
  EXPECT_EQ(storage.copies_of(namesake), 2);
}

TEST(Identity, RepairGivesAPackItsRunsIdentity) {
  SimulatedStorage storage("ab");
  const auto& pack = storage.put(pack_of(1));
  storage.restart(0, [](SimDisk& disk) { disk.wipe(); });
  ASSERT_TRUE(storage.within(3s, [&] { return storage.all_on_two_disks(); }));
  storage.release(1);
  storage.loop.run_for(2s);
  EXPECT_EQ(storage.find_on_disk(0, pack), nullptr);
}

TEST(Identity, AFolderKeepsOneStamp) {
  SimulatedStorage storage;
  for (uint32_t run = 1; run < 50; ++run) {
    storage.release(run);
    storage.loop.run_for(30ms);
  }
  storage.loop.run_for(2s);
  EXPECT_THAT(storage.disks[0].files, testing::ElementsAre(testing::Key(testing::StartsWith("stamp-"))));
}

TEST(BlankFolder, HasTheLeaderWriteOneMorePage) {
  SimulatedStorage storage;
  BlobStore& leader = *storage.leader->blobs;
  const auto write_page = [&](uint64_t number) {
    leader.put_page(
        page_at(1, number), {Bytes::copy_of("page")}, checksum(Bytes::copy_of("page").view()), [](BlobRef) {},
        [](bool) {});
    storage.loop.run_for(1s);
  };
  write_page(1);
  EXPECT_FALSE(leader.awaits_new_page());
  storage.world(1).crash();  // So that nothing refills the folder.
  storage.world(2).crash();
  storage.loop.run_for(1s);
  storage.restart(0, &SimDisk::wipe);
  storage.loop.run_for(3s);
  EXPECT_TRUE(leader.awaits_new_page());
  write_page(2);
  EXPECT_FALSE(leader.awaits_new_page());
}

}  // namespace
}  // namespace pluck
