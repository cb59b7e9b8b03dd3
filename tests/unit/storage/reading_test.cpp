#include <gmock/gmock.h>

#include "blob/read_window.h"
#include "simulated_storage.h"
#include "storage/segment_format.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

TEST(Reading, WorksStraightAfterCreationAndReturnsJustTheRange) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1), 10'000);
  storage.client = storage.new_client();
  const auto part = storage.await<Result<Bytes>>([&](BlobStore& store, auto done) {
    store.get(*blob.ref, {{4097, 9001}, [](const Bytes&) { return true; }}, done);
  });
  ASSERT_TRUE(part);
  EXPECT_EQ(part->text(), blob.bytes.text().substr(4097, 9001 - 4097));
}

TEST(Reading, ASilentNodeThatDrainsMayHaveTheBlob) {
  SimulatedStorage storage("abcd");
  const Blob& blob = storage.put(pack_of(1));
  for (const StorageId holder : {blob.ref->first_copy, blob.ref->second_copy}) {
    storage.world(holder.value).crash();
    storage.retire(holder.value);
    storage.next_orders().draining.push_back(holder);
  }
  storage.loop.run_for(1s);
  storage.client = storage.new_client();
  for (const Error::Kind expected : {Error::Kind::failed, Error::Kind::lost}) {
    const Result<Bytes> got = storage.get(blob);
    ASSERT_FALSE(got);
    EXPECT_EQ(got.error().kind, expected);
    storage.next_orders().draining.clear();
    storage.loop.run_for(1s);
  }
}

TEST(Reading, AnIdleReaderSendsNothing) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1));
  storage.client = storage.new_client();
  EXPECT_TRUE(storage.reads_back(blob));
  storage.loop.run_for(1s);
  size_t sent = 0;
  storage.network.tap = [&](NodeId from, NodeId, auto&) { sent += from == storage.client->world.self(); };
  storage.loop.run_for(10s);
  EXPECT_EQ(sent, 0);
}

TEST(Reading, LosesLittleTimeOverAFrozenNodeOrAHungDisk) {
  for (const bool frozen : {true, false}) {
    SimulatedStorage storage;
    storage.put_many(200);
    storage.client = storage.new_client();
    storage.loop.run_for(1s);
    storage.disks[0].conditions.hung = true;
    if (frozen) {
      storage.world(0).pause();
    }
    const Duration began = storage.loop.elapsed();
    for (const Blob& blob : storage.blobs) {
      ASSERT_TRUE(storage.reads_back(blob));
    }
    EXPECT_LT(storage.loop.elapsed() - began, 300ms);
  }
}

TEST(Reading, AsksAllNodesWhenTheNamedOnesHaveNothing) {
  SimulatedStorage storage("abcde");
  Blob blob = storage.put(pack_of(1));
  blob.ref->first_copy = StorageId{77};
  blob.ref->second_copy = StorageId{78};
  EXPECT_TRUE(storage.reads_back(blob));
  EXPECT_EQ(storage.copies_of(blob), 2);
}

TEST(Reading, FailsOnlyOnceEachNodeHasSaidNoOrStayedSilent) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1));
  storage.world(blob.ref->first_copy.value).pause();
  storage.restart(blob.ref->second_copy.value, [](SimDisk& disk) { disk.wipe(); });
  const Duration began = storage.loop.elapsed();
  const Result<Bytes> bytes = storage.get(blob);
  ASSERT_FALSE(bytes);
  EXPECT_THAT(bytes.error().message, testing::HasSubstr("does not answer"));
  EXPECT_NEAR(seconds(storage.loop.elapsed() - began), 5, 1);
}

TEST(Reading, BelievesNoAnswerFromBeforeARepair) {
  SimulatedStorage storage("ab");
  const Blob& blob = storage.put(pack_of(1));
  const auto wipe = [](SimDisk& disk) { disk.wipe(); };
  storage.world(1).pause();
  storage.restart(0, wipe);
  std::optional<Result<Bytes>> got;
  storage.client->blobs->get(*blob.ref, [&](Result<Bytes> bytes) { got = std::move(bytes); });
  storage.client->world.wake();
  storage.loop.run_for(1s);

  // The reader has heard that node 0 lacks the blob, and sleeps while that gets it and node 1 loses it.
  storage.client->world.pause();
  storage.restart(1);
  ASSERT_TRUE(storage.within(10s, [&] { return storage.is_on_two_disks(blob); }));
  storage.restart(1, [&](SimDisk& disk) {
    disk.wipe();
    disk.conditions.read_only = true;
  });
  storage.client->world.resume();
  ASSERT_TRUE(storage.loop.run_until([&] { return got.has_value(); }));
  EXPECT_TRUE(*got);
}

TEST(Reading, NothingIsLostWhileADiskThatFailedForLongIsReadAgain) {
  SimulatedStorage storage("ab");
  storage.put_many(40, 500'000);
  for (SimDisk& disk : storage.disks) {
    disk.conditions.read_errors = 1;
  }
  storage.loop.run_for(40s);
  ASSERT_TRUE(is_lost(storage.get(storage.blobs.back())));
  for (SimDisk& disk : storage.disks) {
    disk.conditions = {.delay = 500ms};
  }
  storage.loop.run_for(3s);
  EXPECT_TRUE(storage.reads_back(storage.blobs.back()));
}

TEST(Reading, APatientReaderOutwaitsBothNamedNodes) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1));
  storage.client = storage.new_client({.patience = 30s});
  storage.world(blob.ref->first_copy.value).pause();
  storage.world(blob.ref->second_copy.value).pause();
  const Duration began = storage.loop.elapsed();
  EXPECT_FALSE(storage.get(blob));
  EXPECT_NEAR(seconds(storage.loop.elapsed() - began), 30, 1);

  storage.client = storage.new_client({.patience = 30s});
  storage.loop.after(20s, [&] { storage.world(blob.ref->second_copy.value).resume(); });
  EXPECT_TRUE(storage.reads_back(blob));
}

TEST(Reading, RemembersOnlyAsManyBlobsAsItHasRoomFor) {
  SimulatedStorage storage;
  const Blob& older = storage.put(page_at(1, 1), 5000);
  const Blob& newer = storage.put(page_at(1, 2), 5000);
  storage.client = storage.new_client({.remembered_bytes = 9000});
  EXPECT_TRUE(storage.reads_back(older));
  EXPECT_TRUE(storage.reads_back(newer));
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.world(node).pause();
  }
  EXPECT_TRUE(storage.reads_back(newer));
  EXPECT_EQ(storage.copies_of(newer), 0);
  EXPECT_FALSE(storage.get(older));
}

/// How long it takes until all of `count` reads of one small blob are done.
Duration read_many(SimulatedStorage& storage, size_t count) {
  const Blob& blob = storage.put(pack_of(1), 100);
  const Duration began = storage.loop.elapsed();
  size_t done = 0;
  for (size_t read = 0; read < count; ++read) {
    storage.client->blobs->get(*blob.ref, [&](const Result<Bytes>& bytes) { done += bytes ? 1 : 0; });
  }
  storage.client->world.wake();
  EXPECT_TRUE(storage.loop.run_until([&] { return done == count; }));
  return storage.loop.elapsed() - began;
}

TEST(Reading, KeepsHundredsOfReadsUnderWayOnALongPath) {
  SimulatedStorage storage;
  storage.network.conditions.delay = 5ms;
  EXPECT_LT(read_many(storage, 10'000), 30 * 10ms);
}

TEST(Reading, KeepsFewReadsUnderWayWhileTheyQueue) {
  ReadWindow window;
  for (int answer = 0; answer < 1000; ++answer) {
    window.on_answer(30ms);
  }
  EXPECT_EQ(window.size(), 512);
  for (int answer = 0; answer < 1000; ++answer) {
    window.on_answer(60ms);
  }
  EXPECT_EQ(window.size(), 32);
}

TEST(Reading, DoesNotBlameTheNodesForItsOwnPause) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1));
  for (int round = 0; round < 10; ++round) {
    storage.client->world.pause();
    storage.loop.after(40s, [&] { storage.client->world.resume(); });
    EXPECT_TRUE(storage.reads_back(blob));
  }
}

TEST(Reading, WaitsForNodesThatAreStillLoading) {
  SimulatedStorage storage;
  const Blob& page = storage.put(page_at(3, 9));
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.restart(node, [](SimDisk& disk) { disk.conditions.delay = 2s; });
  }
  std::optional<PageSurvey> survey;
  storage.client->blobs->survey(page.ref->first_copy, [&](PageSurvey got) { survey = got; });
  EXPECT_FALSE(storage.report(0).ready);
  EXPECT_TRUE(storage.reads_back(page));
  ASSERT_TRUE(storage.loop.run_until([&] { return survey.has_value(); }));
  EXPECT_EQ(survey->newest.value().ref.id, page.ref->id);
}

TEST(Reading, ABadCopyIsNeverReturnedAndIsRestoredAtOnce) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1));
  storage.find_on_disk(blob.ref->first_copy.value, blob)[100] ^= std::byte{1};
  EXPECT_TRUE(storage.reads_back(blob));
  EXPECT_TRUE(storage.within(1s, [&] { return storage.is_on_two_disks(blob); }));
}

TEST(Reading, FindCopiesReadsTheDisks) {
  SimulatedStorage storage;
  const Blob& blob = storage.put(pack_of(1));
  EXPECT_EQ(storage.copies_of(blob), 2);
  storage.find_on_disk(blob.ref->second_copy.value, blob)[100] ^= std::byte{1};
  EXPECT_EQ(storage.copies_of(blob), 1);
}

TEST(Survey, NamesTheNewestGoodPageAndTheHighestEpoch) {
  SimulatedStorage storage("ab");
  EXPECT_FALSE(storage.survey(StorageId{0}).newest);
  const Blob& second = storage.put(page_at(2, 6));
  const Blob& newest = storage.put(page_at(2, 7));
  storage.put(page_at(1, 9));
  storage.put(page_at(4, 8, BlobKind::opening_page));
  storage.put({BlobKind::pack, RunNumber{1}, Epoch{9}});
  storage.world(1).crash();
  storage.restart(0);

  const PageSurvey survey = storage.survey(StorageId{0});
  EXPECT_EQ(survey.highest_epoch, Epoch{4});
  EXPECT_EQ(survey.newest.value().label, page_at(2, 7));
  EXPECT_EQ(survey.newest.value().ref.checksum, newest.ref->checksum);

  storage.find_on_disk(0, newest)[0] ^= std::byte{1};
  EXPECT_EQ(storage.survey(StorageId{0}).newest.value().ref.id, second.ref->id);
}

TEST(Survey, IsNotAnsweredWhilePagesCannotBeRead) {
  SimulatedStorage storage("ab");
  const Blob& page = storage.put(page_at(1, 1));
  storage.world(1).crash();
  storage.restart(0, [](SimDisk& disk) { disk.conditions.read_errors = 1; });
  storage.loop.after(10s, [&] { storage.disks[0].conditions.read_errors = 0; });
  EXPECT_EQ(storage.survey(StorageId{0}).newest.value().ref.id, page.ref->id);
}

TEST(Loading, ReadsOnlyTheFootersOfClosedSegments) {
  SimulatedStorage storage("ab");
  storage.put_many(40, 1U << 20);
  storage.loop.run_for(70s);
  storage.restart(0, [](SimDisk& disk) { disk.bytes_read = 0; });
  uint64_t read_before_ready = 0;
  storage.loop.run_until([&] {
    const bool dialled = storage.world(0).is_open(Peer{1});
    read_before_ready = dialled ? read_before_ready : storage.disks[0].bytes_read;
    return dialled;
  });
  EXPECT_LT(read_before_ready, 3U << 20);
  EXPECT_EQ(storage.metric(0, "stored_blobs"), 40);
}

TEST(Locating, ReadsAClosedSegmentsFooterOnce) {
  SimulatedStorage storage("ab");
  storage.put_many(400);
  storage.loop.run_for(70s);
  storage.world(1).crash();
  const auto bytes_to_read_all = [&] {
    const double before =
        static_cast<double>(storage.disks[0].bytes_read) - *storage.metric(0, "scrubbed_bytes_total");
    EXPECT_TRUE(
        std::ranges::all_of(storage.blobs, [&](const Blob& blob) { return storage.reads_back(blob); }));
    return static_cast<double>(storage.disks[0].bytes_read) - *storage.metric(0, "scrubbed_bytes_total") -
           before;
  };
  EXPECT_EQ(bytes_to_read_all(), 400 * (5000 + entry_header_bytes));
  EXPECT_EQ(bytes_to_read_all(), 400 * 5000);
}

TEST(Locating, AFooterThatGoesBadLosesNoBlob) {
  SimulatedStorage storage("ab");
  storage.put_many(40);
  storage.loop.run_for(70s);
  storage.world(1).crash();
  for (auto& [name, file] : storage.disks[0].files) {
    file.bytes.back() ^= std::byte{1};
    *(file.bytes.end() - entry_header_bytes) ^= std::byte{1};
  }
  EXPECT_TRUE(std::ranges::all_of(storage.blobs, [&](const Blob& blob) { return storage.reads_back(blob); }));
  EXPECT_EQ(storage.metric(0, "damaged_blobs_total"), 0);
}

TEST(Locating, GoesByTheScanWhereASealedFooterMisplacesAPage) {
  SimulatedStorage storage("ab");
  storage.put(page_at(1, 1));
  const Blob& newest = storage.put(page_at(1, 2));
  storage.loop.run_for(70s);
  storage.world(1).crash();
  int misplaced = 0;
  storage.restart(0, [&](SimDisk& disk) {
    for (auto& [name, file] : disk.files) {
      const auto segment = SegmentName::parse(name);
      auto entries = segment ? decode_footer(file.bytes, file.bytes.size(), segment->salt) : std::nullopt;
      if (!entries || entries->size() != 2) {
        continue;
      }
      std::swap(entries->front().offset, entries->back().offset);
      const Bytes footer = encode_footer(*entries, file.bytes.size() - block_bytes, segment->salt);
      std::ranges::copy(footer.view(), file.bytes.end() - block_bytes);
      ++misplaced;
    }
  });
  ASSERT_EQ(misplaced, 1);
  EXPECT_EQ(storage.survey(StorageId{0}).newest.value().ref.id, newest.ref->id);
}

TEST(Locating, FindsTheGoodOneOfTwoCopiesInAClosedSegment) {
  SimulatedStorage storage("ab");
  const Blob& blob = storage.put(page_at(1, 1));
  storage.await<BlobRef>(
      [&](BlobStore& store, auto done) { store.put_again(*blob.ref, page_at(1, 1), blob.bytes, done); });
  storage.loop.run_for(70s);
  storage.world(1).crash();
  std::byte* const earlier = storage.find_on_disk(0, blob);
  *earlier ^= std::byte{1};
  *storage.find_on_disk(0, blob) ^= std::byte{1};
  *earlier ^= std::byte{1};
  EXPECT_EQ(storage.survey(StorageId{0}).newest.value().ref.id, blob.ref->id);
  EXPECT_TRUE(storage.reads_back(blob));
}

TEST(Loading, RefusesToTakeALaterFormatForAnEmptyDisk) {
  SimulatedStorage storage;
  storage.restart(0, [](SimDisk& disk) { disk.files[SegmentName{.format = 2}.file()].bytes.resize(4096); });
  storage.loop.run_for(2s);
  EXPECT_FALSE(storage.report(0).ready);
  EXPECT_THAT(storage.report(0).alarms, testing::Contains(testing::HasSubstr("format 2")));
}

}  // namespace
}  // namespace pluck
