#include <gmock/gmock.h>

#include "blob/dump_places.h"
#include "dump/share_gaps.h"
#include "dump_rig.h"
#include "format/page.h"

namespace pluck {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;

uint32_t second_of(const DumpRig& rig) {
  return dump_places(rig.config, {}).front().second.value;
}

void expect_complete(DumpRig& rig) {
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), IsEmpty());
}

/// So that only the first copy can be made.
void set_others_read_only(DumpRig& rig, bool is_so) {
  for (uint32_t node = 1; node < rig.size(); ++node) {
    rig.disks[node].conditions.read_only = is_so;
  }
}

TEST(Dump, GoesOnWithoutALeaderForManyTimesTheRing) {
  DumpRig rig;
  rig.order(-4s, 30s);
  ASSERT_TRUE(rig.loop.run_until([&] { return rig.share && rig.share->is_secured; }));
  rig.is_led = false;
  rig.loop.run_for(50s);
  rig.is_led = true;
  expect_complete(rig);
  EXPECT_EQ(rig.share->copied_bytes, 34'000 * 4 * 6);
}

TEST(Dump, OutlivesItsProcessForTheRingAndTheHoldWithoutALeader) {
  DumpRig rig;
  rig.order(-1s, 20s);
  rig.loop.run_for(3s);
  rig.is_led = false;
  rig.readout().crash();
  rig.loop.run_for(4800ms);
  rig.start_readout();
  rig.loop.run_for(30s);
  rig.is_led = true;
  expect_complete(rig);
}

TEST(Dump, ListsWhatWasOverwrittenWhileItsProcessWasOut) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 20s);
  rig.loop.run_for(3s);
  rig.readout().crash();
  rig.loop.run_for(10s);
  rig.start_readout();
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  EXPECT_EQ(gaps.size(), 4);
  for (const Gap& gap : gaps) {
    EXPECT_EQ(gap.reason, GapReason::overwritten);
    EXPECT_GT(gap.range.begin, window.begin + 3500);
    EXPECT_LT(gap.range.end, window.begin + 9000);
  }
}

TEST(Dump, WaitsForItsLinksAlthoughItsHostsClockIsAhead) {
  DumpRig rig;
  rig.lag = rig.config.link_wait / 2;
  rig.order(0s, 10s);
  rig.loop.run_for(1s);
  rig.network.set_clock_offset(rig.config.nodes_of(Role::readout).front().host, 1h);
  expect_complete(rig);
}

TEST(Dump, BelievesItsLinksIfEveryClockWasAheadFromTheStart) {
  DumpRig rig;
  rig.leaders_lead = 1h;
  rig.network.set_clock_offset(rig.config.nodes_of(Role::readout).front().host, 1h);
  rig.loop.run_for(3s);
  rig.order(0s, 10s);
  expect_complete(rig);
}

TEST(Dump, WaitsForSilentLinksThroughARestartWhileEveryClockIsAhead) {
  DumpRig rig;
  rig.silent = {0, 1, 2, 3};
  rig.order(10s, 12s);
  rig.loop.run_for(1s);
  rig.readout().crash();
  rig.leaders_lead = 1h;
  rig.network.set_clock_offset(rig.config.nodes_of(Role::readout).front().host, 1h);
  rig.start_readout();
  rig.loop.run_for(7s);
  rig.silent.clear();
  expect_complete(rig);
}

TEST(Dump, EndsByTheSteadyClockIfItsTimeNeverComes) {
  DumpRig rig;
  rig.silent = {0, 1, 2, 3};
  rig.order(1s, 2s);
  rig.network.set_clock_offset(rig.config.nodes_of(Role::readout).front().host, -1h);
  ASSERT_TRUE(rig.gets_two_copies(max_dump_lead + 15s));
  EXPECT_EQ(rig.check().size(), 4);
}

TEST(Dump, ItsHeadAndTheTwinAreOnThreeDisks) {
  for (const bool have_all_failed : {false, true}) {
    DumpRig rig;
    rig.order(0s, have_all_failed ? 20s : 2s);
    for (const bool fail : {have_all_failed, false}) {
      set_others_read_only(rig, fail);
      rig.disks[0].conditions.read_only = fail;
      rig.loop.run_for(500ms);
    }
    expect_complete(rig);
    std::set<StorageId> disks;
    for (const ManifestRef& head : rig.share->contents->manifests) {
      disks.insert({head.blob.first_copy, head.blob.second_copy});
    }
    EXPECT_EQ(disks.size(), 3);
  }
}

TEST(Dump, KeepsThePacksOfAFormerHeadThatIsLostButHasLeftATwin) {
  DumpRig rig;
  rig.order(0s, 2s);
  expect_complete(rig);
  const BlobRef former = rig.share->contents.value().manifests.front().blob;
  const Bytes bytes = rig.get({.ref = former}).value();
  rig.order(0s, 10s);
  rig.loop.run_for(8s);
  for (const uint32_t node : {0U, second_of(rig)}) {
    for (auto& [name, file] : rig.disks[node].files) {
      if (const auto found = std::ranges::search(file.bytes, bytes.view()); !found.empty()) {
        found.back() ^= std::byte{1};
      }
    }
  }
  ASSERT_FALSE(rig.get({.ref = former}));
  expect_complete(rig);
}

TEST(Dump, DoesNotWaitForTheOnlyNodeWithItsTwin) {
  DumpRig rig;
  const std::span<const Node> nodes = rig.config.nodes_of(Role::storage);
  const uint32_t third = 3 - dump_places(rig.config, {}).front().second.value;
  for (const Node& other : nodes) {
    rig.network.cut(nodes[third].id, other.id);
    rig.network.cut(other.id, nodes[third].id);
  }
  rig.order(0s, 2s);
  ASSERT_FALSE(rig.gets_two_copies(3 * rig.config.ring_length()));
  rig.world(third).crash();
  expect_complete(rig);
}

TEST(ShareGaps, AShortenedListKeepsOneOfEachDumpThatHasAny) {
  const auto samples = [](int64_t begin, int64_t end) {
    return SampleRange{SampleIndex{begin}, SampleIndex{end}};
  };
  const auto gap = [&](uint32_t link, int64_t sample) {
    return Gap{LinkId{link}, samples(sample, sample + 1)};
  };
  ShareContents contents{
      .gaps = {gap(0, 0), gap(0, 2), gap(0, 4), gap(0, 6), gap(1, 0), gap(1, 2), gap(1, 4)}};
  const RangeSet<LinkId> both{{{LinkId{0}, LinkId{2}}}};
  const RangeSet<LinkId> second{{{LinkId{1}, LinkId{2}}}};
  const std::vector<LinkStretch> windows{
      {both, samples(0, 9)}, {second, samples(1, 9)}, {both, samples(5, 9)}, {second, samples(5, 9)}};
  shorten_gaps(contents, 1, windows);
  EXPECT_THAT(contents.gaps, testing::ElementsAre(gap(0, 0), gap(0, 6), gap(1, 2)));
  EXPECT_TRUE(contents.has_more_gaps);
}

TEST(ShareGaps, ThoseOfManyVolumesAreReportedInTurn) {
  const SampleIndex late{int64_t{1} << 60};
  const ShareContents full{.gaps = std::vector(max_entry_gaps, Gap{LinkId{100'000}, {late, late + 1}})};
  DumpReports reports;
  for (uint32_t run = 4; run > 0; --run) {
    reports.shares.push_back({.share = {volume_id(RunNumber{run}, first_dump_volume)}, .contents = full});
  }
  reports.shares.front().contents->gaps.resize(1);
  fit_in_one_message(reports.shares);
  EXPECT_LT(encode(reports, newest_version).size(), max_body_bytes);
  for (const ShareReport& report : reports.shares) {
    const RunNumber run = run_of(report.share.volume);
    EXPECT_EQ(report.contents.has_value(), run == RunNumber{1} || run == RunNumber{4});
  }
}

TEST(Dump, GoesToOtherDisksIfItsOwnIsFull) {
  DumpRig rig;
  rig.disks[0].conditions.capacity = 0;
  rig.order(-3s, 15s);
  expect_complete(rig);
}

TEST(Dump, LeavesTheHoldAreaToTheLeadersClaims) {
  DumpRig rig;
  for (SimDisk& disk : rig.disks) {
    disk.conditions.hung = true;
  }
  rig.order(-3s, 30s);
  rig.loop.run_for(8s);
  rig.kept = {whole_frames({rig.sample_in(0s), rig.sample_in(1900ms)})};
  rig.loop.run_for(10s);
  rig.fetch({{LinkId{0}, LinkId{2}}, rig.kept});
  ASSERT_TRUE(rig.loop.run_until([&] { return rig.fetched.has_value(); }));
  EXPECT_THAT(rig.fetched->pieces.at(0).value().gaps, IsEmpty());
  EXPECT_EQ(rig.share->trouble, "no storage node takes it");
}

/// An outage of the readout process, or else of all storage, that is nearly as long as buffer and hold.
struct DumpHold : testing::TestWithParam<bool> {
  static Config long_hold() {
    Config config = dump_config();
    config.hold = 20s;  // Longer than the packs that a writer keeps in hand.
    return config;
  }
  void go_out() {
    each_victim([](SimWorld& world) { world.pause(); });
  }
  void come_back_after(Duration outage = 22'500ms) {
    rig.loop.run_for(outage);
    each_victim([](SimWorld& world) { world.resume(); });
  }
  void each_victim(void (*act)(SimWorld&)) {
    for (uint32_t node = 0; node < (GetParam() ? 1 : rig.size()); ++node) {
      act(GetParam() ? rig.readout() : rig.world(node));
    }
  }
  void expect_kept() {
    rig.fetch({{LinkId{0}, LinkId{2}}, rig.kept});
    ASSERT_TRUE(rig.loop.run_until([&] { return rig.fetched.has_value(); }));
    EXPECT_THAT(rig.fetched->pieces.at(0).value().gaps, IsEmpty());
  }

  DumpRig rig{1, long_hold()};
};
INSTANTIATE_TEST_SUITE_P(, DumpHold, testing::Bool(),
                         [](const auto& is_readout) { return is_readout.param ? "readout" : "storage"; });

TEST_P(DumpHold, IsNotSpentOnTheTimesOfANeighbourThatLags) {
  rig.silent = {0};
  rig.loop.run_for(7s);
  rig.first_link_lag = 7000;
  rig.silent.clear();
  rig.loop.run_for(4s);
  rig.order(0s, 33s);
  rig.loop.run_for(9s);
  go_out();
  come_back_after();
  expect_complete(rig);
}

TEST_P(DumpHold, IsNotSpentOnTheTimesOfANeighbourThatIsSilent) {
  rig.order(0s, 33s);
  rig.silent = {0};
  rig.loop.run_for(9s);
  go_out();
  come_back_after();
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), Each(Field(&Gap::link, LinkId{0})));
}

TEST_P(DumpHold, IsNotSpentOnTimesThatHadLeftTheRing) {
  rig.loop.run_for(20s);
  const SampleIndex oldest = rig.sample_in(-rig.config.buffer);
  rig.order(-20s, 20s);
  ASSERT_TRUE(rig.loop.run_until([&] { return rig.share && rig.share->is_secured; }));
  go_out();
  come_back_after(19s);
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), Each(Field(&Gap::range, Field(&SampleRange::end, testing::Le(oldest)))));
}

TEST_P(DumpHold, IsNotTakenByTriggers) {
  for (const Duration begin : {-7s, 10s}) {
    rig.order(0s, 35s);
    rig.kept = {whole_frames({rig.sample_in(4s + begin), rig.sample_in(4s + begin + 19'900ms)})};
    rig.loop.run_for(4s);
    go_out();
    come_back_after();
    expect_complete(rig);
    rig.fetched.reset();
    expect_kept();
  }
}

TEST_P(DumpHold, IsWholeAfterTriggersHaveFilledTheirsInTheSameOutage) {
  rig.kept = {whole_frames({rig.sample_in(1s), rig.sample_in(20'900ms)})};
  rig.order(21s, 40s);
  rig.loop.run_for(1s);
  go_out();
  come_back_after(50s);
  expect_complete(rig);
  expect_kept();
}

TEST_P(DumpHold, TakesNothingFromTriggersInAnyOutage) {
  rig.order(0s, 50s);
  rig.kept = {whole_frames({rig.sample_in(30s), rig.sample_in(49'900ms)})};
  rig.loop.run_for(1s);
  go_out();
  come_back_after(60s);
  expect_kept();
}

TEST(Dump, InheritsNoMoreFromSavedTriggersThanFitsItsHold) {
  DumpRig rig;
  for (SimDisk& disk : rig.disks) {
    disk.conditions.hung = true;
  }
  rig.order(0s, 60s);
  for (int trigger = 0; trigger < 3; ++trigger) {
    rig.kept = {whole_frames({rig.sample_in(3s), rig.sample_in(4900ms)})};
    rig.loop.run_for(12s);
  }
  rig.fetch({{LinkId{0}, LinkId{2}}, rig.kept});
  ASSERT_TRUE(rig.loop.run_until([&] { return rig.fetched.has_value(); }));
  EXPECT_THAT(rig.fetched->pieces.at(0).value().gaps, IsEmpty());
}

TEST(Dump, WritesElsewhereWhileItsStorageNodeIsOut) {
  for (const bool is_frozen : {false, true}) {
    DumpRig rig;
    rig.order(-3s, 20s);
    rig.loop.run_for(2s);
    is_frozen ? rig.world(0).pause() : rig.world(0).crash();
    ASSERT_TRUE(rig.gets_written());
    is_frozen ? rig.world(0).resume() : rig.start(0);
    expect_complete(rig);
  }
}

TEST(Dump, ListsALinksGapsAndTheEndThatItNeverReaches) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 10s);
  for (const std::set<uint32_t>& silent : {std::set{1U}, {}, {2U}}) {
    rig.loop.run_for(2005ms);
    rig.silent = silent;
  }
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  EXPECT_EQ(gaps.front().link, LinkId{1});
  EXPECT_EQ(gaps.front().range.begin, window.begin + 2000);
  EXPECT_EQ(gaps.back(), (Gap{LinkId{2}, {window.begin + 6010, window.end}, GapReason::not_arrived}));

  rig.most_gaps = 1;
  rig.loop.run_for(1s);
  EXPECT_EQ(rig.share->contents.value().gaps.size(), 1);
  EXPECT_TRUE(rig.share->contents->has_more_gaps);
}

TEST(Dump, IsNotCompleteInATimeThatCameTwice) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 3s);
  const SampleIndex again = window.begin + 1010;
  rig.note_repeated({again, again + 20});
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  EXPECT_EQ(gaps.size(), 4);
  EXPECT_THAT(gaps, Each(Field(&Gap::range, SampleRange{again, again + 1})));
}

/// The first link comes by the last 5 s again, while no storage node runs.
void reboot_behind(DumpRig& rig) {
  rig.cut_power();
  rig.first_link_lag = 5000;
  rig.restore_power();
  for (uint32_t node = 0; node < rig.size(); ++node) {
    rig.world(node).crash();
  }
}

void begin_second_pass(DumpRig& rig) {
  rig.order(0s, 8s, {LinkId{0}, LinkId{1}});
  rig.loop.run_for(4s);
  reboot_behind(rig);
}

void miss_some_samples(DumpRig& rig, Duration after) {
  rig.loop.run_for(after);
  rig.silent = {0};
  rig.loop.run_for(100ms);
  rig.silent = {};
}

void start_storage(DumpRig& rig) {
  for (uint32_t node = 0; node < rig.size(); ++node) {
    rig.start(node);
  }
}

auto is_only_a_mark() {
  return testing::ElementsAre(Field(&Gap::range, testing::Property(&SampleRange::size, 1)));
}

TEST(Dump, KeepsWhatTheFirstPassHadAndTheSecondMissed) {
  DumpRig rig;
  begin_second_pass(rig);
  miss_some_samples(rig, 2s);
  rig.loop.run_for(3s);
  start_storage(rig);
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), is_only_a_mark());
}

TEST(Dump, KeepsWhatTheFirstPassHadThoughItsListOfGapsIsCut) {
  DumpRig rig;
  rig.most_gaps = 1;
  begin_second_pass(rig);
  miss_some_samples(rig, 2s);
  miss_some_samples(rig, 500ms);
  rig.loop.run_for(2500ms);
  start_storage(rig);
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), is_only_a_mark());
}

TEST(Dump, ListsWhatBothPassesMissed) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 8s, {LinkId{0}, LinkId{1}});
  miss_some_samples(rig, 1050ms);
  rig.loop.run_for(2850ms);
  reboot_behind(rig);
  miss_some_samples(rig, 2s);
  rig.loop.run_for(3s);
  start_storage(rig);
  ASSERT_TRUE(rig.gets_two_copies());
  const SampleRange both{window.begin + 1050, window.begin + 1100};
  const std::vector<Gap>& gaps = rig.share->contents->gaps;
  ASSERT_EQ(gaps.size(), 2);
  EXPECT_THAT(std::vector{gaps.front()}, is_only_a_mark());
  EXPECT_EQ(gaps.back().range & both, both);
}

TEST(Dump, AwaitsTheFirstPassIfTheSecondHasCoveredAllWithAGap) {
  DumpRig rig{1, dump_config(4)};
  rig.order(0s, 3s, {LinkId{0}, LinkId{1}});
  set_others_read_only(rig, true);
  rig.loop.run_for(4s);
  reboot_behind(rig);
  set_others_read_only(rig, false);
  for (uint32_t node = 1; node < rig.size(); ++node) {
    rig.start(node);
  }
  miss_some_samples(rig, 2s);
  EXPECT_FALSE(rig.gets_two_copies(20s));
  EXPECT_EQ(rig.share->trouble, "storage-0 may have some of it, and does not answer");
  rig.start(0);
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), is_only_a_mark());
}

TEST(Dump, IsNotCompleteInATimeOfEarlierRingsThoughItsWriterRestarts) {
  DumpRig rig;
  begin_second_pass(rig);
  rig.loop.run_for(3s);
  rig.readout().crash();
  rig.start_readout();
  for (uint32_t node = 0; node < rig.size(); ++node) {
    rig.loop.run_for(500ms);
    rig.start(node);
  }
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.share->contents->gaps, testing::ElementsAre(Field(&Gap::reason, GapReason::link_gap)));
}

TEST(Dump, IsNotCompleteInATimeOfEarlierRingsThoughItsHostRebootsAgain) {
  DumpRig rig;
  begin_second_pass(rig);
  start_storage(rig);
  ASSERT_TRUE(rig.gets_two_copies());
  ASSERT_THAT(rig.check(), is_only_a_mark());
  rig.loop.run_for(10s);
  rig.cut_power();
  rig.restore_power();
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), is_only_a_mark());
}

TEST(Dump, KeepsItsMarkIfItsHostRebootsAgainBeforeItsEnd) {
  DumpRig rig;
  begin_second_pass(rig);
  start_storage(rig);
  rig.loop.run_for(6s);
  ASSERT_FALSE(rig.share->contents);
  rig.cut_power();
  rig.restore_power();
  ASSERT_TRUE(rig.gets_two_copies());
  EXPECT_THAT(rig.check(), testing::Contains(Field(&Gap::range, testing::Property(&SampleRange::size, 1))));
}

TEST(Dump, IsNotCompleteThoughItsSecondWriterNeverHeardOfTheFirstPass) {
  for (const bool is_given_up : {false, true}) {
    SCOPED_TRACE(is_given_up);
    DumpRig rig{1, dump_config(4)};
    rig.order(0s, 8s, {LinkId{0}, LinkId{1}});
    set_others_read_only(rig, true);
    rig.loop.run_for(4s);
    reboot_behind(rig);
    set_others_read_only(rig, false);
    for (uint32_t node = 1; node < rig.size(); ++node) {
      rig.start(node);
    }
    rig.loop.run_for(20s);
    rig.cut_power();
    rig.is_given_up = is_given_up;
    rig.restore_power();
    ASSERT_TRUE(rig.gets_two_copies());
    EXPECT_THAT(rig.check(), is_only_a_mark());
  }
}

/// A manifest is on its way to the disk at some of these moments.
TEST(Dump, IsCompleteThoughALeaderLeavesItOutAndOrdersItAgain) {
  for (Duration moment = 3s; moment < 4500ms; moment += 250ms) {
    SCOPED_TRACE(seconds(moment));
    DumpRig rig;
    rig.cut_power();  // So that it is among the first orders, and is searched for.
    rig.order(1s, 8s);
    rig.restore_power();
    rig.disks[0].conditions.delay = 200ms;
    rig.loop.run_for(moment);
    const SamplesByLink wanted = std::exchange(rig.wanted, {});
    rig.loop.run_for(500ms);
    rig.wanted = wanted;
    expect_complete(rig);
  }
}

TEST(Dump, GoesToAPartnerFromAHostWithoutStorage) {
  Config config = dump_config();
  config.nodes[4].host = "elsewhere";
  DumpRig rig(1, config);
  rig.order(-3s, 15s);
  expect_complete(rig);
}

TEST(Dump, ItsHostReportsWhetherTheDiskKeepsUp) {
  Config config = dump_config();
  config.detector = {.modules = 4, .links_per_module = 2, .channels = 64, .sample_period = 25us};
  config.buffer = config.hold = 100ms;
  constexpr uint64_t rate = 20'480'000;
  DumpRig rig(1, config);
  ASSERT_TRUE(rig.loop.run_until([&] { return rig.speed > 0; }));
  EXPECT_GT(rig.speed, rate);

  rig.silent = {0, 1, 2, 3};
  rig.readout().crash();
  rig.restart(0);
  rig.loop.run_for(2s);
  rig.disks[0].conditions.delay = 2s;
  rig.speed = 0;
  rig.start_readout();
  ASSERT_TRUE(rig.loop.run_until([&] { return rig.speed > 0; }));
  EXPECT_LT(rig.speed, rate);
}

TEST(Dump, StoresOverlappingWindowsOnce) {
  const auto bytes_written = [](bool has_overlap) {
    DumpRig rig;
    rig.order(0s, 20s, {LinkId{0}, LinkId{has_overlap ? 2U : 4U}});
    rig.loop.run_for(3s);
    if (has_overlap) {
      rig.order(-3s, 17s);
    }
    expect_complete(rig);
    return rig.total("written_bytes_total").value();
  };
  EXPECT_NEAR(bytes_written(true) / bytes_written(false), 1, 0.03);
}

TEST(Dump, KeepsWhatWasSyncedThroughAPowerCut) {
  DumpRig rig;
  set_others_read_only(rig, true);
  const SampleRange window = rig.order(0s, 30s);
  rig.loop.run_for(10s);
  rig.cut_power();
  rig.loop.run_for(5s);
  rig.disks[0].conditions.reads_hang = true;
  rig.restore_power();
  rig.loop.run_for(8s);
  rig.disks[0].conditions.reads_hang = false;
  set_others_read_only(rig, false);
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  ASSERT_FALSE(gaps.empty());
  for (const Gap& gap : gaps) {
    // A link begins with a whole frame.
    EXPECT_TRUE(gap.reason == GapReason::overwritten || gap.range.begin >= window.begin + 15'000);
    EXPECT_GE(gap.range.begin, window.begin + 8500);
    EXPECT_LE(gap.range.end, window.begin + 15'000 + frame_samples);
  }
}

TEST(Dump, KeepsWhatWasSyncedAlthoughAnotherLinksWindowBeginsAfterThePowerCut) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 20s, {LinkId{0}, LinkId{2}});
  rig.order(15s, 17s);
  rig.loop.run_for(10s);
  rig.cut_power();
  rig.is_led = false;
  rig.loop.run_for(1s);
  rig.restore_power();
  rig.loop.run_for(1s);
  rig.is_led = true;
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  ASSERT_FALSE(gaps.empty());
  for (const Gap& gap : gaps) {
    EXPECT_GE(gap.range.begin, window.begin + 8500);
  }
}

TEST(Dump, GoesOnAfterAPowerCutBeforeItsDiskIsBack) {
  for (const bool restarts_again : {false, true}) {
    DumpRig rig;
    set_others_read_only(rig, true);
    const SampleRange window = rig.order(0s, 40s);
    rig.loop.run_for(10s);
    rig.cut_power();
    set_others_read_only(rig, false);
    rig.loop.run_for(2s);
    rig.restore_power();
    rig.world(0).crash();
    rig.loop.run_for(12s);
    if (restarts_again) {
      rig.readout().crash();
      rig.start_readout();
    }
    ASSERT_TRUE(rig.gets_written());
    EXPECT_FALSE(rig.gets_two_copies(20s));
    rig.start(0);
    ASSERT_TRUE(rig.gets_two_copies());
    const std::vector<Gap> gaps = rig.check();
    ASSERT_FALSE(gaps.empty());
    for (const Gap& gap : gaps) {
      EXPECT_GE(gap.range.begin, window.begin + 8500);
      EXPECT_LE(gap.range.end, window.begin + 12'000 + frame_samples);
    }
  }
}

TEST(Dump, ARestartedWriterWaitsForAnyDiskThatMayHaveItsManifests) {
  DumpRig rig;
  const uint32_t third = 3 - second_of(rig);
  rig.disks[0].conditions.read_only = rig.disks[second_of(rig)].conditions.read_only = true;
  rig.order(0s, 10s);
  ASSERT_TRUE(rig.gets_written());
  rig.world(third).pause();
  rig.readout().crash();
  rig.disks[0].conditions.read_only = rig.disks[second_of(rig)].conditions.read_only = false;
  rig.start_readout();
  EXPECT_FALSE(rig.gets_two_copies(60s));
  EXPECT_THAT(rig.share->trouble, testing::HasSubstr(fmt::format("storage-{}", third)));
  rig.world(third).resume();
  expect_complete(rig);
}

TEST(Dump, ARestartedWriterNeedsNoDiskThatHasNothingOfIt) {
  for (const int restarts : {1, 2}) {
    DumpRig rig(1, dump_config(4));
    rig.world(second_of(rig) == 3 ? 2 : 3).crash();
    rig.order(0s, 8s);
    rig.loop.run_for(2s);
    for (int restart = 0; restart < restarts; ++restart) {
      rig.readout().crash();
      rig.start_readout();
    }
    rig.loop.run_for(1s);
    rig.order(-4200ms, 5s);
    expect_complete(rig);
  }
}

TEST(Dump, ARestartedWriterTakesALaterDumpFromTheRingsWhileItSearches) {
  DumpRig rig;
  rig.order(0s, 8s);
  rig.loop.run_for(2s);
  for (uint32_t node = 0; node < rig.size(); ++node) {
    rig.world(node).pause();
  }
  rig.readout().crash();
  rig.start_readout();
  rig.loop.run_for(1s);
  rig.order(-4200ms, 5s);
  rig.loop.run_for(1s);
  for (uint32_t node = 0; node < rig.size(); ++node) {
    rig.world(node).resume();
  }
  expect_complete(rig);
}

TEST(Dump, WaitsAfterAPowerCutForARetiredNodeThatHasNotPassedItOn) {
  DumpRig rig;
  set_others_read_only(rig, true);
  rig.order(0s, 5s);
  ASSERT_TRUE(rig.gets_written());
  rig.retire(0);
  rig.cut_power();
  rig.restore_power();
  rig.world(0).crash();
  set_others_read_only(rig, false);
  EXPECT_FALSE(rig.gets_two_copies(60s));
  rig.start(0);
  expect_complete(rig);
}

TEST(Dump, ARestartedWriterListsNoGapOverWhatItHasYetToFind) {
  for (const Duration unled : {0s, 7s}) {
    DumpRig rig;
    rig.order(0s, 10s);
    rig.loop.run_for(10s);
    rig.is_led = false;
    for (uint32_t node = 0; node < rig.size(); ++node) {
      rig.world(node).pause();
    }
    rig.readout().crash();
    rig.start_readout();
    rig.loop.run_for(unled);
    rig.is_led = true;
    rig.loop.run_for(1s);
    EXPECT_GT(rig.share->written_bytes, 8'000 * 4 * 6);
    for (uint32_t node = 0; node < rig.size(); ++node) {
      rig.world(node).resume();
    }
    expect_complete(rig);
  }
}

TEST(Dump, IsNotCalledWrittenAfterARebootWithTheClockAhead) {
  DumpRig rig;
  rig.order(0s, 30s);
  rig.loop.run_for(4s);
  rig.cut_power();
  rig.network.set_clock_offset(rig.config.nodes_of(Role::readout).front().host, 1h);
  rig.start_readout();
  EXPECT_FALSE(rig.loop.run_until([&] { return rig.share && rig.share->is_written; }, 25s));
  EXPECT_TRUE(rig.gets_written());
}

TEST(Dump, AnHourThatHasLeftTheRingsIsListedAtOnce) {
  DumpRig rig;
  const SampleIndex oldest = rig.sample_in(-rig.config.buffer);
  const SampleRange window = rig.order(-1h, 0s);
  rig.loop.run_for(500ms);
  EXPECT_TRUE(rig.share->is_written);
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  ASSERT_EQ(gaps.size(), 4);
  for (const Gap& gap : gaps) {
    EXPECT_EQ(gap.range.begin, window.begin);
    EXPECT_LE(gap.range.end, oldest);
  }
}

TEST(Dump, HasWhatTheHoldAreaKeepsFromLongBeforeTheRing) {
  DumpRig rig;
  rig.kept = {whole_frames({rig.sample_in(0s), rig.sample_in(1s)})};
  rig.loop.run_for(60s);
  rig.order(-1h, 0s, {LinkId{0}, LinkId{1}});
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  ASSERT_GE(gaps.size(), 2);
  EXPECT_EQ((SampleRange{gaps[gaps.size() - 2].range.end, gaps.back().range.begin}), rig.kept.front());
}

TEST(Dump, ReachesBeyondTheRingBesideADeadStorageNode) {
  DumpRig rig;
  rig.world(0).crash();
  rig.loop.run_for(10s);
  const SampleRange window = rig.order(-10s, 25s);
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  EXPECT_EQ(gaps.size(), 4);
  for (const Gap& gap : gaps) {
    EXPECT_LE(gap.range.end, window.begin + 6000);
  }
}

TEST(Dump, StoresAgainWhatALostDiskHadWhileTheRingsHaveIt) {
  for (const bool is_replaced : {false, true}) {
    DumpRig rig;
    set_others_read_only(rig, true);
    rig.order(0s, 20s);
    rig.loop.run_for(3s);
    is_replaced ? rig.restart(0, &SimDisk::wipe) : rig.world(0).crash();
    set_others_read_only(rig, false);
    expect_complete(rig);
  }
}

TEST(Dump, HasNoContentsAndCountsAsDrainingWhileItHasOneCopy) {
  DumpRig rig;
  set_others_read_only(rig, true);
  rig.order(0s, 5s);
  ASSERT_TRUE(rig.gets_written());
  EXPECT_FALSE(rig.gets_two_copies(15s));
  EXPECT_EQ(rig.share->copied_bytes, 0);
  EXPECT_THAT(rig.share->trouble, testing::HasSubstr("second copy"));
  EXPECT_EQ(rig.metric(0, "single_copy_blobs"), rig.metric(0, "stored_blobs"));
  EXPECT_EQ(rig.metric(0, "draining_blobs"), rig.metric(0, "stored_blobs"));

  rig.cut_power();
  rig.restore_power();
  set_others_read_only(rig, false);
  expect_complete(rig);
  EXPECT_EQ(rig.total("draining_blobs"), 0);
}

TEST(Dump, ACopyThatIsLostOnceItIsSavedIsASingleCopyLikeAnyOther) {
  DumpRig rig;
  rig.order(0s, 5s);
  expect_complete(rig);
  rig.wanted = {};
  rig.loop.run_for(10s);
  rig.restart(second_of(rig), [](SimDisk& disk) {
    std::erase_if(disk.files, [](const auto& file) { return file.first.starts_with("run"); });
    disk.conditions.capacity = 0;
  });
  rig.loop.run_for(5s);
  EXPECT_GT(rig.metric(0, "stored_blobs"), 0);
  EXPECT_EQ(rig.metric(0, "draining_blobs"), 0);
  EXPECT_EQ(rig.metric(0, "single_copy_blobs"), rig.metric(0, "stored_blobs"));
}

TEST(Dump, WaitsForASilentDiskAndListsGapsOnceItIsLost) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 10s);
  rig.loop.run_for(5s);
  set_others_read_only(rig, true);
  ASSERT_TRUE(rig.gets_written());
  rig.loop.run_for(rig.config.ring_length());
  rig.world(0).crash();
  set_others_read_only(rig, false);
  EXPECT_FALSE(rig.gets_two_copies(20s));

  rig.retire(0);
  EXPECT_FALSE(rig.gets_two_copies(20s));

  rig.disks[0].wipe();
  rig.drained = {StorageId{0}};
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  EXPECT_EQ(gaps.size(), 4);
  for (const Gap& gap : gaps) {
    EXPECT_GT(gap.range.begin, window.begin + 3000);
    EXPECT_EQ(gap.range.end, window.end);
  }
}

TEST(Dump, AnotherNodeFinishesTheShareOfADeadOne) {
  DumpRig rig;
  const SampleRange window = rig.order(0s, 10s);
  rig.loop.run_for(5s);
  rig.readout().crash();
  rig.loop.run_for(10s);
  rig.is_given_up = true;
  ASSERT_TRUE(rig.gets_two_copies());
  const std::vector<Gap> gaps = rig.check();
  EXPECT_THAT(gaps, Each(Field(&Gap::reason, GapReason::readout_unreachable)));
  EXPECT_GT(gaps.at(0).range.begin, window.begin + 3500);
}

TEST(Dump, TheSecondCopyGoesToAnotherNodeIfItsOwnStaysAway) {
  DumpRig rig;
  rig.world(second_of(rig)).crash();
  rig.order(0s, 5s);
  expect_complete(rig);
}

TEST(Dump, IsCompleteThroughShortFaultsOfAnyProcess) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    DumpRig rig(seed, dump_config(3 + seed % 3));
    SimRandom& random = rig.loop.random();
    rig.order(-random.between(0s, 3s), 15s);
    for (int fault = 0; fault < 6; ++fault) {
      rig.loop.run_for(random.between(500ms, 3s));
      const uint32_t node = random.below(rig.size() + 2);
      SimWorld& victim = node < rig.size() ? rig.world(node) : rig.readout();
      random.chance(0.5) ? victim.pause() : victim.crash();
      rig.loop.run_for(random.spread(1ms, 2s));
      if (victim.alive()) {
        victim.resume();
      } else {
        node < rig.size() ? rig.start(node) : rig.start_readout();
      }
    }
    expect_complete(rig);
  }
}

TEST(Dump, IsTrueWhateverIsLost) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    DumpRig rig(seed, dump_config(4));
    SimRandom& random = rig.loop.random();
    rig.disks[second_of(rig)].conditions.delay = random.spread(1ms, 300ms);
    rig.order(-2s, 10s);
    rig.loop.run_for(random.between(0s, 13s));
    rig.cut_power();
    std::erase_if(rig.disks[0].files,
                  [&](const auto& file) { return file.first.starts_with("run") && random.chance(0.5); });
    rig.loop.run_for(random.spread(10ms, 10s));
    rig.is_given_up = random.chance(0.3);
    rig.drained = {StorageId{0}};
    rig.is_given_up ? rig.retire(0) : rig.restore_power();
    ASSERT_TRUE(rig.gets_two_copies());
    rig.check();
  }
}

TEST(DumpPlaces, SpreadTheSecondCopiesEvenlyOverOtherRacks) {
  Config config{.nodes = sim_nodes({{Role::link, 31}, {Role::readout, 31}, {Role::storage, 30}})};
  for (Node& node : config.nodes) {
    node.host = std::to_string(node.index);
    node.rack = std::to_string(node.index / 10);
  }
  const std::vector<DumpPlace> places = dump_places(config, {StorageId{4}});
  std::map<uint32_t, int> shares;
  for (uint32_t readout = 0; readout < places.size(); ++readout) {
    const auto [first, second] = places[readout];
    EXPECT_EQ(first.value == readout, readout != 4 && readout != 30);
    EXPECT_NE(first.value / 10, second.value / 10);
    EXPECT_LE(++shares[first.value], 3);
    EXPECT_LE(++shares[second.value], 3);
  }
  EXPECT_FALSE(shares.contains(4));
}

}  // namespace
}  // namespace pluck
