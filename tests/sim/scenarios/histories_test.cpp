// Backups, restores, trial restores that are carried back, and fresh starts, in a random order.
//
// A cluster must never start by itself without a page that it has confirmed, and must start by itself if at
// most one folder was touched.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "log/reserve.h"
#include "sim/archiving.h"
#include "sim/configs.h"
#include "sim/elsewhere.h"
#include "sim/salvage_command.h"

namespace pluck::sim {
namespace {

constexpr uint32_t nodes = 3;
constexpr int rounds = 7;

class Histories : public testing::TestWithParam<uint64_t> {
 protected:
  /// The storage hosts as they were when all were off.
  struct Backup {
    Folders folders;
    std::vector<std::optional<Bookmark>> bookmarks;
    std::vector<std::optional<HostNote>> notes;
    bool is_whole = false;
  };

  explicit Histories(Config cluster_config = small_config({.storage = nodes}))
      : config(std::move(cluster_config)) {
    spdlog::set_level(spdlog::level::off);
  }

  const Node& storage(uint32_t node) const { return config.nodes_of(Role::storage)[node]; }
  void put(uint32_t node, const SimDisk::Files& folder) { cluster.disk(StorageId{node}).roll_back(folder); }
  void empty_under_node(uint32_t node) {
    cluster.crash(storage(node));
    put(node, {});
    cluster.start(storage(node));
  }

  void empty_refused_folders(double chance) {
    live.loop.run_for(500ms);
    has_refused_folder = false;
    const LogState state = live.head().state;
    for (uint32_t node = 0; node < nodes; ++node) {
      const std::optional<Bookmark>& bookmark = cluster.bookmark(StorageId{node});
      if (!bookmark || bookmark->position().era != state.lineage.position({}).era) {
        // The numbers after a salvage must be reserved on three nodes.
        if (random.chance(chance) || next_run(state) > state.reserved_through) {
          empty_under_node(node);
          live.loop.run_for(2s);
        } else {
          has_refused_folder = true;
        }
      }
    }
  }

  void work_and_stop() {
    empty_refused_folders(0.5);
    live.take_run();
    live.loop.run_for(1100ms);
    live.command(SetPhase{live.head().state.run, random.one_of({RunPhase::stopped, RunPhase::paused})});
    confirmed = live.head();
    RunNumber& highest = highest_runs[confirmed.state.lineage.cluster];
    highest = std::max(highest, confirmed.state.run);
    if (random.chance(0.5)) {
      live.command(MarkCleanEnd{});
      live.command(MarkCleanEnd{});
    }
    Backup& backup = backups.emplace_back(live.shut_down());
    backup.is_whole = !has_refused_folder;
    for (uint32_t node = 0; node < nodes; ++node) {
      backup.bookmarks.push_back(cluster.bookmark(StorageId{node}));
      backup.notes.push_back(cluster.notes[storage(node).host]);
    }
  }

  /// Returns whether the cluster must then start by itself.
  bool meddle() {
    // Early backups are taken most often, so that many are restored twice.
    const Backup& backup = backups[random.below(1 + random.below(backups.size()))];
    const uint32_t one = random.below(nodes);
    const uint64_t kind = random.below(7);
    story += fmt::format(" meddle {} with backup {} and node {};", kind, &backup - backups.data(), one);
    switch (kind) {
      case 0:
        return true;
      case 1:
        put(one, random.chance(0.7) ? backup.folders[one] : SimDisk::Files{});
        return !has_refused_folder;
      case 2:
        replace_some(Folders(nodes), one);
        break;
      case 3:
        replace_some(backup.is_whole ? try_elsewhere(backup) : backup.folders, one);
        break;
      case 4:
        for (uint32_t node = 0; node < nodes; ++node) {
          put(node, backup.folders[node]);
          cluster.bookmark(StorageId{node}) = backup.bookmarks[node];
          cluster.notes[storage(node).host] = backup.notes[node];
        }
        break;
      default:
        replace_some(backup.folders, one);
    }
    return false;
  }

  void replace_some(const Folders& folders, uint32_t first) {
    for (uint32_t count = random.one_of({1U, 2U, nodes, nodes}); count > 0; --count) {
      put((first + count) % nodes, folders[(first + count) % nodes]);
    }
  }

  Folders try_elsewhere(const Backup& backup) {
    BareCluster trial(config, random.next(), backup.folders, cluster.archive);
    trial.restart_leader();
    trial.take_run();
    trial.loop.run_for(config.archive.is_on() ? 2s : 0s);
    return trial.shut_down();
  }

  /// Returns whether a trigger node leads. One host may stay off, with a note that grows old.
  bool start() {
    const Node& second_builder = config.nodes_of(Role::builder)[1];
    stays_off = random.chance(stays_off ? 0.7 : 0.2);
    for (const Node& node : config.nodes) {
      if (!stays_off || node.host != second_builder.host) {
        cluster.start(node);
      }
    }
    salvage.ask();
    EXPECT_TRUE(live.loop.run_until([this] { return salvage.one_leads() || salvage.doubt(); }, 30s));
    return salvage.one_leads();
  }

  bool has_all_that_was_confirmed() {
    const std::vector<Era> eras = live.head().state.lineage.eras;
    const auto era = std::ranges::find(eras, confirmed.state.lineage.eras.back());
    return era != eras.end() && std::next(era)->after >= confirmed.place &&
           live.head().state.run >= confirmed.state.run;
  }

  /// The operator tries sides at random, and empties the folders that stand in the way.
  void choose_a_side() {
    for (int attempt = 0; attempt < 30; ++attempt) {
      using enum SalvageChoice::Kind;
      const SalvageChoice choice{random.one_of({newest, newest, from, from, empty}),
                                 StorageId{static_cast<uint32_t>(random.below(nodes))}};
      salvage.ask(choice);
      ASSERT_TRUE(live.loop.run_until([this] { return salvage.plan() || salvage.one_leads(); }, 30s));
      if (salvage.one_leads()) {
        EXPECT_TRUE(has_all_that_was_confirmed());
        return;
      }
      const SalvagePlan plan = *salvage.plan();
      story += fmt::format(" choice {} {}: {};", static_cast<int>(choice.kind), choice.node,
                           plan.obstacle.value_or("done"));
      if (!plan.obstacle) {
        carry_out(choice, plan);
        return;
      }
      if (plan.obstacle->starts_with("fewer than two")) {
        empty_under_node(plan.refused.front().value);
        live.loop.run_for(3s);
      }
    }
    ADD_FAILURE() << "no salvage is taken";
  }

  void carry_out(SalvageChoice choice, const SalvagePlan& plan) {
    salvage.ask(choice, true);
    ASSERT_TRUE(live.loop.run_until([this] { return salvage.one_leads(); }, 30s));
    salvage.ask();
    const LogState state = live.head().state;
    if (choice.kind == SalvageChoice::Kind::empty) {
      EXPECT_EQ(next_run(state), RunNumber{1});
      EXPECT_FALSE(highest_runs.contains(state.lineage.cluster));
    } else {
      EXPECT_GT(next_run(state), highest_runs[state.lineage.cluster]);
    }
    EXPECT_EQ(plan.next_run.value_or(next_run(state)), next_run(state));
  }

  void go_through_all_rounds() {
    for (int round = 0; round < rounds && !HasFailure(); ++round) {
      work_and_stop();
      const bool needs_no_operator = meddle();
      Folders before;
      for (uint32_t node = 0; node < nodes; ++node) {
        before.push_back(cluster.disk(StorageId{node}).files);
      }
      if (start()) {
        EXPECT_TRUE(has_all_that_was_confirmed()) << story;
        continue;
      }
      story += fmt::format(" doubt: {};", salvage.doubt().value_or(UnknownEnd{}).cause);
      EXPECT_FALSE(needs_no_operator);
      for (uint32_t node = 0; node < nodes; ++node) {
        EXPECT_TRUE(have_same_bytes(before[node], cluster.disk(StorageId{node}).files));
      }
      choose_a_side();
    }
    EXPECT_FALSE(HasFailure()) << story;
  }

  const Config config;
  BareCluster live{config, GetParam()};
  Cluster& cluster = live.cluster;
  SimRandom& random = live.loop.random();
  SalvageCommand salvage{cluster.network, config};
  std::vector<Backup> backups;
  Head confirmed;
  std::map<ClusterId, RunNumber> highest_runs;
  bool has_refused_folder = false;
  bool stays_off = false;
  std::string story;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Histories, testing::Range<uint64_t>(1, 41),
                         testing::PrintToStringParamName());

TEST_P(Histories, OnlyAnOperatorGivesUpWhatWasConfirmed) {
  go_through_all_rounds();
}

/// Volumes of the same numbers come again and again, and trial restores write to the same folders.
class ArchivedHistories : public Histories {
 protected:
  ArchivedHistories() : Histories(with_archive(small_config({.storage = nodes}), 1500ms)) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, ArchivedHistories, testing::Range<uint64_t>(1, 21),
                         testing::PrintToStringParamName());

TEST_P(ArchivedHistories, NoHistoryDeletesAPackThatTheArchiveLacks) {
  size_t deleted = 0;
  for (uint32_t node = 0; node < nodes; ++node) {
    cluster.disk(StorageId{node}).on_remove = [&](const std::string& file,
                                                  const SimDisk::Contents& contents) {
      for (const BlobId& pack : file.starts_with("run") ? blobs_in(file, contents) : std::set<BlobId>()) {
        EXPECT_TRUE(cluster.archive->both_have(pack)) << story;
        ++deleted;
      }
    };
  }
  go_through_all_rounds();
  empty_refused_folders(1);
  live.take_run();
  live.command(SetPhase{live.head().state.run, RunPhase::stopped});
  live.loop.run_for(10s);
  const LogState state = live.head().state;
  EXPECT_TRUE(state.volumes.waiting.empty() && state.archived.contains(state.run)) << story;
  EXPECT_GT(deleted, 0);
}

class LongHistories : public Histories {};
INSTANTIATE_TEST_SUITE_P(Seeds, LongHistories, testing::Values(1), testing::PrintToStringParamName());

TEST_P(LongHistories, AClusterThatWasGivenUpAndIsRestoredSkipsItsRunNumbers) {
  const auto salvage_on = [this](const Folders& folders, SalvageChoice choice) {
    for (uint32_t node = 0; node < nodes; ++node) {
      put(node, folders[node]);
    }
    ASSERT_FALSE(start());
    salvage.ask(choice);
    ASSERT_TRUE(live.loop.run_until([this] { return salvage.plan().has_value(); }, 30s));
    carry_out(choice, SalvagePlan(*salvage.plan()));
  };
  work_and_stop();
  ASSERT_TRUE(start());
  work_and_stop();
  salvage_on(Folders(nodes), {SalvageChoice::Kind::empty});
  work_and_stop();
  salvage_on(backups.front().folders, {});
}

TEST_P(LongHistories, NoWitnessIsTooOldToBeExplained) {
  work_and_stop();
  const Node& builder = config.nodes_of(Role::builder)[1];
  const std::optional<HostNote> old_note = cluster.notes[builder.host];
  for (size_t era = 0; era < max_eras + 2; ++era) {
    ASSERT_TRUE(start());
    live.loop.run_for(100ms);
    live.shut_down();
  }
  put(0, backups.front().folders[0]);
  cluster.notes[builder.host] = old_note;
  std::map<BlobId, Bytes> sent;
  cluster.network.tap = [&](NodeId /*from*/, NodeId /*to*/, std::vector<Message>& messages) {
    dispatch<PutBlob>(messages[0], [&](const PutBlob& blob) { sent[blob.id] = messages[0].payload; });
  };
  const bool has_started = start();
  const Head head = live.head();
  cluster.network.tap = nullptr;
  ASSERT_TRUE(has_started);
  EXPECT_GT(head.state.lineage.eras.size(), max_eras);
  EXPECT_EQ(parse_page(head.page, sent.at(head.page.id)).value().header.state.lineage.eras.size(), max_eras);

  // A leader that has only taken over has them from the notes.
  for (const Node& node : config.nodes_of(Role::trigger)) {
    cluster.crash(node);
  }
  cluster.crash(storage(1));
  put(1, backups.front().folders[1]);
  cluster.bookmark(StorageId{1}) = backups.front().bookmarks[1];
  cluster.start_all();
  live.loop.run_for(5s);
  EXPECT_EQ(cluster.bookmark(StorageId{1}).value().lineage, live.head().state.lineage);
  EXPECT_EQ(cluster.notes[builder.host].value().lineage, live.head().state.lineage);
}

}  // namespace
}  // namespace pluck::sim
