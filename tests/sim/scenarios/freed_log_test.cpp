#include <gtest/gtest-spi.h>

#include "log/volumes.h"
#include "sim/archiving.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class FreedLog : public Scenario {
 protected:
  static void await_freed(Trial& trial, const Attempt& saved) {
    const LoggedPage page =
        trial.ledger.pages().at(trial.ledger.find(saved.trigger.value())->saved_in.value().value - 1);
    trial.await("its pages to leave the disks", [&] { return trial.copies.hosts_with(page.ref) == 0; });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FreedLog, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(FreedLog, ARetryGetsItsRecordFromTheArchiveOrElseUnknown) {
  Trial& trial = begin(with_archive(small_config()));
  const Attempt& first = answered(trial.submit(decision()));
  await_freed(trial, first);
  EXPECT_EQ(answered(trial.submit(first.decision)).trigger, first.trigger);
  lose_trigger_nodes_and_etcd();
  EXPECT_EQ(answered(trial.submit(first.decision)).trigger, first.trigger);

  trial.cluster.archive->is_hidden_from_leaders = true;
  trial.answers.allow_holes();
  lose_trigger_nodes_and_etcd();
  const Attempt& retry = answered(trial.submit(first.decision));
  EXPECT_TRUE(retry.is_unknown);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(retry.is_unknown) << "bug 1244: no archiver is asked", "bug 1244");
  EXPECT_THAT(gaps_of(trial.submit(decision())), testing::IsEmpty());
}

TEST_P(FreedLog, ATakeoverAsksForNoFreedPageThoughItsStandbyHasSleptAndANodeIsDown) {
  Trial& trial = begin(with_archive(small_config()));
  const Node& leader = trial.leader();
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    if (node.id != leader.id) {
      trial.faults.pause(node.id, 1h);
    }
  }
  const Attempt& unseen = answered(trial.submit(decision()));
  await_freed(trial, unseen);
  trial.faults.heal();
  trial.faults.crash(leader, 1h);
  trial.faults.crash(trial.node(Role::storage, 0), 1h);
  EXPECT_EQ(answered(trial.submit(unseen.decision), 3s).trigger, unseen.trigger);
}

TEST_P(FreedLog, ThePagesThatAnArchivedVolumeSharesWithTheNextStay) {
  Trial& trial = begin(with_archive(small_config(), 3s));
  const auto open_volume = [&] { return trial.ledger.state().volumes.waiting.back(); };
  const VolumeId first = open_volume().id;
  accepted(trial.submit(decision(AllModules{}, 3500ms)));
  trial.await("a cut", [&] { return open_volume().id > first; });
  const PageNumber shared_from = open_volume().first_page;
  const Attempt& slow = accepted(trial.submit(decision(AllModules{}, 9s)));
  trial.await("the first volume to be freed", [&] { return trial.ledger.state().first_page >= shared_from; });
  EXPECT_TRUE(slow.is_open());
  EXPECT_EQ(trial.ledger.state().first_page, shared_from);
  trial.faults.trouble_archive(Faults::ArchiveTrouble::failing, 15s);
  trial.run_for(15s);
}

TEST_P(FreedLog, ARunThatStaysKeepsOnlyItsOwnPages) {
  Trial& trial = begin(with_archive(small_config()));
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [tap](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    for (Message& message : messages) {
      dispatch<ArchiverState>(Message(message), [&](ArchiverState state) {
        for (ArchiveOutcome& outcome : state.outcomes) {
          if (run_of(outcome.volume) == RunNumber{1} && outcome.state == ArchiveOutcome::State::done) {
            outcome.state = ArchiveOutcome::State::failed;
          }
        }
        message.body = encode(state, message.version);
      });
    }
  };
  const Attempt& stays = answered(trial.submit(decision()));
  carry_out(RollRun{RunNumber{2}});
  const Attempt* goes = nullptr;
  for (int count = 0; count < 20; ++count) {
    const Attempt& attempt = answered(trial.submit(decision()));
    if (count < 15 && trial.ledger.find(attempt.trigger.value())->saved_in.value().value % 8 != 0) {
      goes = &attempt;
    }
    trial.run_for(100ms);
  }
  ASSERT_NE(goes, nullptr);
  carry_out(RollRun{RunNumber{3}});
  await_freed(trial, *goes);
  EXPECT_TRUE(unarchived_volume_of(trial.ledger.state(), stays.trigger.value()));
  lose_trigger_nodes_and_etcd();
  for (const Attempt* first : {&stays, goes}) {
    EXPECT_EQ(answered(trial.submit(first->decision)).trigger, first->trigger);
  }
  trial.cluster.network.tap = tap;
  await_freed(trial, stays);
  trial.await("the prefix to catch up", [&] { return trial.ledger.state().freed_stretches.empty(); });
}

/// It is expected to fail.
TEST_P(FreedLog, ThePacksOfARunWhoseStartWasNeverCommittedAreFreed) {
  Trial& trial = begin(with_archive(small_config()));
  const RunNumber run{2};
  const auto has_its_packs = [&] {
    return std::ranges::any_of(trial.config.nodes_of(Role::storage), [&](const Node& node) {
      return std::ranges::any_of(trial.cluster.disk(StorageId{node.index}).files,
                                 [](const auto& file) { return file.first.starts_with("run2-"); });
    });
  };
  answered(trial.submit(decision()));
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [tap](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    dispatch<PutBlob>(Message(messages.front()), [&](const PutBlob& put) {
      if (put.label.kind != BlobKind::pack) {
        messages.clear();
      }
    });
  };
  trial.command(RollRun{run});
  trial.run_for(20ms);
  const Attempt& attempt = trial.submit(decision());
  trial.await("a pack of the run", has_its_packs, 2s);
  lose_trigger_nodes_and_etcd();
  trial.cluster.network.tap = tap;
  answered(attempt);
  require_all_archived(trial);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_its_packs()) << "bug 492: they are in no volume", "bug 492");
}

TEST_P(FreedLog, TheListOfArchivedRunsOutlivesItsPagesAndItsLeaders) {
  Trial& trial = begin(with_archive(small_config()));
  for (RunNumber run{2}; run <= RunNumber{4}; ++run) {
    carry_out(RollRun{run});
    trial.run_for(2s);
    await_freed(trial, answered(trial.submit(decision())));
    lose_trigger_nodes_and_etcd();
  }
  const std::vector<RunEvent>& events =
      trial.ledger.pages().at(trial.ledger.state().archived_runs_page.value - 1).events;
  const auto list = std::ranges::find_if(
      events, [](const RunEvent& event) { return std::holds_alternative<ArchivedRuns>(event.what); });
  ASSERT_NE(list, events.end());
  EXPECT_EQ(std::get<ArchivedRuns>(list->what).runs.size(), 3);
}

}  // namespace
}  // namespace pluck::sim
