#include "log/volumes.h"
#include "sim/archiving.h"
#include "sim/loss.h"
#include "sim/scenarios/scenario.h"
#include "sim/tight_room.h"

namespace pluck::sim {
namespace {

using enum Faults::ArchiveTrouble;

const VolumeLog& volumes(const Trial& trial) {
  return trial.ledger.state().volumes;
}

bool is_freed(const Trial& trial, TriggerId trigger) {
  return !unarchived_volume_of(trial.ledger.state(), trigger) &&
         volumes(trial).freed == volumes(trial).freeable;
}

size_t count_refused(const Trial& trial) {
  return std::ranges::count_if(trial.senders.front().attempts(),
                               [](const Attempt& each) { return each.refusal.has_value(); });
}

/// Takes every file that has the pack off the disks, and returns one.
SimDisk::Files::value_type hide(Trial& trial, const BlobId& pack) {
  SimDisk::Files hidden;
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.crash(node, 10ms);
    std::erase_if(trial.cluster.disk(StorageId{node.index}).files, [&](const auto& file) {
      return blobs_in(file.first, file.second).contains(pack) && hidden.insert(file).second;
    });
  }
  return *hidden.begin();
}

class Archiving : public Scenario {
 protected:
  /// About 1 MB a second.
  void take_data(Trial& trial, Duration length) {
    for (const Duration end = trial.loop.elapsed() + length;
         trial.loop.elapsed() < end && trial.findings.all().empty();) {
      trial.submit(decision(AllModules{}, 0s, 200ms));
      trial.run_for(200ms);
    }
  }
  TriggerId save_a_dump(Trial& trial) {
    Decision dump = decision(AllModules{}, 0s, 200ms);
    dump.dump = true;
    return answered(trial.submit(dump)).trigger.value();
  }
  /// The open run then has no volume.
  void fill_the_list(Trial& trial) {
    trial.faults.trouble_archive(failing, 1h);
    for (RunNumber run{2}; run.value < max_logged_volumes + 8; ++run) {
      trial.submit(decision());
      trial.run_for(50ms);
      carry_out(RollRun{run});
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Archiving, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(Archiving, SmallDisksTakeAnyAmountAndAreBusyOnlyWhileTheArchiveIsOut) {
  Trial& trial = begin(with_archive(tight_config(2), 10min));
  take_data(trial, 40s);
  EXPECT_EQ(count_refused(trial), 0);
  uint64_t archived_bytes = 0;
  for (const auto& [id, blob] : trial.cluster.archive->both[1].blobs) {
    archived_bytes += blob.bytes.size();
  }
  EXPECT_GT(archived_bytes, 2 * trial.config.storage_quota_bytes);

  trial.faults.trouble_archive(GetParam() == 1 ? failing : hung, 20s);
  take_data(trial, 20s);
  EXPECT_GT(count_refused(trial), 0);
  take_data(trial, 12s);
  const size_t refused = count_refused(trial);
  take_data(trial, 5s);
  EXPECT_EQ(count_refused(trial), refused);
  require_all_archived(trial);
  EXPECT_EQ(volumes(trial).records, trial.ledger.state().counts.saved);
}

TEST_P(Archiving, AHostThatLacksTheMountAtTheFirstStartHoldsUpNoOther) {
  Trial& trial = begin(with_archive(tight_config(3), 10min),
                       [](Trial& fresh) { fresh.cluster.archive->first_marker_lacks_them = true; });
  take_data(trial, 1s);
  require_all_archived(trial);
  EXPECT_FALSE(trial.cluster.archive->first_marker_lacks_them);
}

TEST_P(Archiving, SmallDisksTakeAnyAmountWhileAStorageNodeIsDead) {
  Trial& trial = begin(with_archive(tight_config(3), 10min));
  trial.faults.crash(trial.node(Role::storage, 2), 1h);
  take_data(trial, 20s);
  carry_out(RollRun{RunNumber{2}});
  take_data(trial, 20s);
  EXPECT_EQ(count_refused(trial), 0);
  EXPECT_GT(trial.ledger.state().first_page, PageNumber{1});
  trial.faults.heal();
  require_all_archived(trial);
  trial.await("all nodes to delete", [&] { return !trial.ledger.state().deletions_need; }, 70s);
}

TEST_P(Archiving, ANodeThatLacksTheLogsWordDeletesNothingWhileOnlyTwoHaveIt) {
  Trial& trial = begin(with_archive(small_config(), 10min));
  take_data(trial, 3s);
  const auto has_packs = [&](std::string_view node) {
    return std::ranges::any_of(trial.deletions.pack_files(),
                               [&](const std::string& file) { return file.starts_with(node); });
  };
  ASSERT_TRUE(has_packs("storage-2"));
  trial.faults.withhold(PutBlob::kind, trial.node(Role::storage, 2).id, 1h);
  const TriggerId trigger = answered(trial.submit(decision())).trigger.value();
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(8s);
  EXPECT_TRUE(is_freed(trial, trigger));
  EXPECT_FALSE(has_packs("storage-0") || has_packs("storage-1"));
  EXPECT_TRUE(has_packs("storage-2"));
  trial.faults.heal();
  require_all_archived(trial);
}

TEST_P(Archiving, RunsThatFindTheListFullAreArchivedWhole) {
  Trial& trial = begin(with_archive(small_config()));
  fill_the_list(trial);
  answered(trial.submit(decision()));
  EXPECT_EQ(volumes(trial).waiting.size(), max_logged_volumes);
  EXPECT_FALSE(uncut_runs(trial.ledger.state()).empty());
  trial.faults.heal();
  trial.await("the open run to be cut", [&] { return volumes(trial).records > 0; });
  require_all_archived(trial);
}

TEST_P(Archiving, ARunThatSavedADumpWhileTheListWasFullIsArchivedWhileItGoesOn) {
  Trial& trial = begin(with_archive(small_config()));
  fill_the_list(trial);
  save_a_dump(trial);
  carry_out(RollRun{trial.ledger.state().run + 1});
  const TriggerId dump = save_a_dump(trial);
  const BlobLabel label = trial.copies.label_of(trial.ledger.find(dump)->packs.front().blob.id);
  trial.faults.heal();
  trial.await(
      "the dump to be freed",
      [&] { return volumes(trial).freed.has_all_of(volume_id(label.run, label.volume)); }, 60s);
  save_a_dump(trial);
  require_all_archived(trial);
  EXPECT_TRUE(trial.deletions.pack_files().empty());
}

TEST_P(Archiving, BlobsThatVanishAndReturnBetweenTwoReadsAreArchivedInTheEnd) {
  Trial& trial = begin(with_archive(small_config()));
  trial.faults.trouble_archive(flickering, 1h);
  for (int dumps = 0; dumps < 12; ++dumps) {
    save_a_dump(trial);
    trial.run_for(500ms);
  }
  EXPECT_FALSE(volumes(trial).freed.lossy.empty());
  trial.faults.heal();
  trial.await("the supplements", [&] { return volumes(trial).lacking().empty(); }, 60s);
  require_all_archived(trial);
}

TEST_P(Archiving, ALostPackPinsNothingAndIsKeptWhenItComesBackUntilItIsArchived) {
  Trial& trial = begin(with_archive(small_config(), 10min));
  trial.faults.trouble_archive(failing, 1h);
  const TriggerId unlucky = answered(trial.submit(decision(module(0)))).trigger.value();
  const BlobId pack = trial.ledger.find(unlucky)->packs.front().blob.id;
  trial.run_for(100ms);
  const auto file = hide(trial, pack);
  trial.run_for(1s);
  answered(trial.submit(decision()));
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.faults.heal();
  trial.await("the rest to be freed", [&] { return trial.deletions.pack_files().empty(); });
  EXPECT_FALSE(volumes(trial).lacking().empty());

  trial.faults.trouble_archive(failing, 1h);
  trial.cluster.disk(StorageId{0}).files.insert(file);
  const BlobRef ref = trial.ledger.find(unlucky)->packs.front().blob;
  trial.await("a second copy", [&] { return trial.copies.hosts_with(ref) >= 2; });
  trial.run_for(5s);
  EXPECT_GE(trial.copies.hosts_with(ref), 2);
  trial.faults.heal();
  trial.await("a supplement", [&] { return volumes(trial).lacking().empty(); }, 60s);
  require_all_archived(trial);
  EXPECT_TRUE(trial.cluster.archive->both_have(pack));
}

TEST_P(Archiving, ThePacksThatALostPageNamesStayUntilItComesBack) {
  Trial& trial = begin(with_archive(small_config(), 10min));
  trial.faults.trouble_archive(failing, 1h);
  const TriggerId trigger = answered(trial.submit(decision())).trigger.value();
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(500ms);
  const SimDisk::Files intact = trial.cluster.disk(StorageId{0}).files;
  Loss(trial).lose_page(trial.ledger.find(trigger)->saved_in.value());
  trial.faults.heal();
  require_all_archived(trial);
  EXPECT_FALSE(volumes(trial).lacking().empty());
  EXPECT_GT(trial.deletions.pack_files().size(), 0);

  trial.faults.crash(trial.node(Role::storage, 0), 10ms);
  trial.cluster.disk(StorageId{0}).roll_back(intact);
  trial.await("a supplement", [&] { return volumes(trial).lacking().empty(); }, 60s);
  require_all_archived(trial);
}

TEST_P(Archiving, AVolumeWhoseLastPageIsLostEndsWithALaterOne) {
  Trial& trial = begin(with_archive(small_config()));
  trial.faults.trouble_archive(failing, 1h);
  trial.run_for(2s);
  const LoggedVolume closed = volumes(trial).waiting.front();
  const SimDisk::Files intact = trial.cluster.disk(StorageId{0}).files;
  Loss(trial).lose_page(closed.end.value().position.place.page);
  trial.faults.heal();
  trial.await("it to be archived", [&] { return volumes(trial).lacking().contains(closed.id); });
  trial.faults.crash(trial.node(Role::storage, 0), 10ms);
  trial.cluster.disk(StorageId{0}).roll_back(intact);
}

TEST_P(Archiving, ATriggerThatWaitsKeepsItsVolumeThroughATakeover) {
  Trial& trial = begin(with_archive(small_config()));
  const Attempt& early = accepted(trial.submit(decision(AllModules{}, 5s)));
  trial.run_for(1s);
  const TriggerId later = answered(trial.submit(decision())).trigger.value();
  trial.faults.crash(trial.leader(), 1s);
  EXPECT_THAT(gaps_of(early), testing::IsEmpty());
  const auto label_of = [&](TriggerId id) {
    return trial.copies.label_of(trial.ledger.find(id)->packs.at(0).blob.id);
  };
  EXPECT_GT(label_of(*early.trigger).volume, 1);
  EXPECT_LT(label_of(*early.trigger).volume, label_of(later).volume);
  require_all_archived(trial);
}

TEST_P(Archiving, AMendedPackStaysInItsVolume) {
  Trial& trial = begin(with_archive(small_config()));
  const Attempt& attempt = accepted(trial.submit(decision(AllModules{}, 300ms)));
  trial.faults.stop_etcd(550ms);
  trial.run_for(540ms);
  std::vector<StorageId> with_packs;
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    const auto has_a_pack = [](const auto& file) {
      return file.first.starts_with("run") && file.second.synced > 0;
    };
    if (std::ranges::any_of(trial.cluster.disk(StorageId{node.index}).files, has_a_pack)) {
      with_packs.emplace_back(node.index);
    }
  }
  ASSERT_FALSE(with_packs.empty());
  const StorageId lost = with_packs[GetParam() % with_packs.size()];
  trial.faults.lose_disk(lost, Faults::DiskLoss::wiped, 20s);
  ASSERT_EQ(answered(attempt).complete, true);
  size_t mended = 0;
  for (const PackRef& pack : trial.ledger.find(*attempt.trigger)->packs) {
    EXPECT_GT(trial.copies.label_of(pack.blob.id).volume, 1);
    EXPECT_GE(trial.copies.hosts_with(pack.blob), 2);
    mended += trial.copies.has_acknowledged(lost, pack.blob.id) ? 1 : 0;
  }
  EXPECT_GT(mended, 0);
}

}  // namespace
}  // namespace pluck::sim
