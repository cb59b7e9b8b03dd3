#include "log/volumes.h"

#include <gtest/gtest.h>

#include <random>

#include "format/storage_messages.h"
#include "log/archive_places.h"
#include "log/clock_offsets.h"
#include "log/damaged_volumes.h"
#include "log/dumps.h"

namespace pluck {
namespace {

constexpr RunNumber run{2};

class Volumes : public testing::Test {
 protected:
  Volumes() {
    state.lineage.begin({EraId{7}, {}, RunNumber{1}});
    state.run = run;
    state.phase = RunPhase::running;
    state.run_page = PageNumber{10};
    state.volumes.folders = {{1, "/a"}, {2, "/b"}};
    open_first_volume(state, {});
  }

  /// Gives the open volume ten triggers, closes it, and returns what a good archiver would say.
  VerifiedVolume fill(bool is_last = false) {
    const size_t place = state.volumes.waiting.size() - 1;
    const PageNumber page = open_volume(state)->first_page + 5;
    state.counts.accepted += 10;
    if (is_last) {
      cut_last_volume(state);
      state.phase = RunPhase::stopped;
    } else {
      cut_volume(state, page, {});
    }
    LoggedVolume& volume = state.volumes.waiting[place];
    volume.end = {{.id = {3, page.value}}, state.lineage.position({Epoch{1}, page})};
    return {.folders = state.volumes.folders,
            .end = *volume.end,
            .verified_at = volume.end->position,
            .pages = {volume.first_page, page + 1},
            .triggers = volume.triggers,
            .records = 10};
  }
  /// Gives the number of its volume.
  uint32_t save_unlisted_dump() {
    state.volumes.waiting.clear();
    open_dump(state, {.accepted = {trigger_id(run, 3)}});
    const uint32_t volume = state.dumps.open.front().volume;
    close_dump(state, trigger_id(run, 3), PageNumber{11});
    return volume;
  }
  bool note(uint32_t number, const VerifiedVolume& verified) {
    const bool is_noted = note_verified(state, volume_id(run, number), verified).has_value();
    order_freed(state, state.volumes.freeable);
    return is_noted;
  }
  bool is_freed(uint32_t number, BlobId pack = {}) const {
    return state.volumes.freed.has(volume_id(run, number), pack);
  }

  LogState state;
};

TEST_F(Volumes, AWholeRunKeepsTheLostPacksOfItsDumpsUntilTheyAreArchived) {
  VerifiedVolume verified = fill(true);
  state.volumes.waiting.clear();
  open_dump(state, {.accepted = {trigger_id(run, 3)}});
  const uint32_t volume = state.dumps.open.front().volume;
  EXPECT_FALSE(note(1, verified));
  close_dump(state, trigger_id(run, 3), PageNumber{20});

  constexpr BlobId lost{5, 5};
  VerifiedDumps dump{volume_id(run, volume)};
  add_lost(dump.lost_packs, lost);
  verified.unlisted = {dump};
  EXPECT_TRUE(note(1, verified));
  EXPECT_TRUE(is_freed(volume) && !is_freed(volume, lost) && !state.released.contains(run));
  EXPECT_EQ(length_of(state.volumes.lacking()), 1);
  verified.unlisted.reset();
  EXPECT_TRUE(note(1, verified) && !is_freed(volume, lost));
  EXPECT_TRUE(note(volume, verified));
  EXPECT_TRUE(is_freed(volume, lost) && state.released.contains(run) && state.dumps.uncut_runs.empty());
}

TEST_F(Volumes, ADumpThatALostPageHidIsFreedOnlyOnceAReportNamesIt) {
  const VerifiedVolume whole = fill(true);
  const uint32_t dump = save_unlisted_dump();
  VerifiedVolume lacking = whole;
  lacking.lost_pages = {{{PageNumber{11}, PageNumber{12}}}};
  lacking.unlisted.emplace();
  EXPECT_TRUE(note(1, lacking) && !is_freed(dump) && !uncut_runs(state).contains(run));
  LogState as_version_4_left_it = state;
  as_version_4_left_it.dumps.uncut_runs = {};
  as_version_4_left_it.volumes.archived.add(dump_volumes_of(run));

  for (const LogState& start : {state, as_version_4_left_it}) {
    state = start;
    VerifiedVolume report = whole;
    EXPECT_TRUE(is_unlisted(state, volume_id(run, dump)));
    EXPECT_TRUE(note(1, report) && !is_freed(dump) && !state.released.contains(run));
    EXPECT_EQ(length_of(state.volumes.lacking()), 1);
    report.unlisted = {VerifiedDumps{volume_id(run, dump)}};
    EXPECT_TRUE(note(1, report) && is_freed(dump) && state.released.contains(run));
  }
}

TEST_F(Volumes, ADumpFromBeforeTheFirstCutDoesNotGoWithTheLastVolume) {
  const uint32_t dump = save_unlisted_dump();
  open_dump(state, {.accepted = {trigger_id(run, 4)}});
  EXPECT_FALSE(can_open_first_volume(state));
  state.dumps.open.clear();
  open_first_volume(state, {});
  VerifiedVolume first = fill();
  EXPECT_TRUE(note(2, fill(true)) && is_freed(2) && !is_freed(dump));
  first.unlisted = {VerifiedDumps{volume_id(run, dump)}};
  EXPECT_TRUE(note(1, first) && is_freed(dump) && state.released.contains(run));
}

TEST_F(Volumes, AReportThatDiffersFromTheLogFreesNothing) {
  const VerifiedVolume good = fill();
  const std::vector<void (*)(VerifiedVolume&)> flaws{
      [](VerifiedVolume& it) { ++it.folders[1].id; },
      [](VerifiedVolume& it) { it.folders.pop_back(); },
      [](VerifiedVolume& it) { ++it.end.page.id.serial; },
      [](VerifiedVolume& it) { it.end.page.checksum = Checksum{1}; },
      [](VerifiedVolume& it) { ++it.end.position.era; },
      [](VerifiedVolume& it) { ++it.end.position.era, ++it.end.position.place.page; },
      [](VerifiedVolume& it) { ++it.verified_at.era; },
      [](VerifiedVolume& it) { ++it.pages.begin; },
      [](VerifiedVolume& it) { it.pages.end = it.pages.end - 1; },
      [](VerifiedVolume& it) { ++it.triggers.end; },
      [](VerifiedVolume& it) { --it.records; },
      [](VerifiedVolume& it) { it.has_samples = false; }};
  for (const auto spoil : flaws) {
    VerifiedVolume bad = good;
    spoil(bad);
    EXPECT_FALSE(note(1, bad));
  }
  EXPECT_FALSE(note(2, good));
  EXPECT_FALSE(note(3, good));
  EXPECT_TRUE(state.volumes.archived.empty() && state.volumes.freed.volumes.empty());
  EXPECT_TRUE(note(1, good) && is_freed(1) && !is_freed(2));
}

TEST_F(Volumes, InAnyOrderEachFreesOnlyItselfAndTheLastFreesTheRun) {
  std::vector<std::pair<uint32_t, VerifiedVolume>> left;
  for (uint32_t number = 1; number <= 20; ++number) {
    left.emplace_back(number, fill(number == 20));
  }
  std::ranges::shuffle(left, std::mt19937(1));
  for (; !left.empty(); left.pop_back()) {
    for (const auto& [number, verified] : left) {
      EXPECT_FALSE(is_freed(number));
      EXPECT_EQ(unarchived_volume_of(state, trigger_id(run, 10 * number)), volume_id(run, number));
    }
    EXPECT_FALSE(state.released.contains(run));
    EXPECT_EQ(archived_records(state), 200 - 10 * left.size());
    ASSERT_TRUE(note(left.back().first, left.back().second));
    EXPECT_TRUE(is_freed(left.back().first));
  }
  EXPECT_TRUE(state.released.contains(run) && state.archived.contains(run));
  EXPECT_EQ(state.volumes.freed.volumes, RangeSet<VolumeId>{{volumes_of(run)}});
  EXPECT_EQ(uncut_runs(state), (RangeSet<RunNumber>{{{RunNumber{1}, run}}}));
}

TEST_F(Volumes, WhatIsLostStaysUntilASupplementOrAnOperatorSaysSo) {
  const BlobId lost{5, 5};
  const VerifiedVolume whole = fill();
  VerifiedVolume lacking = whole;
  add_lost(lacking.lost_packs, lost);
  lacking.lost_pages = {{{PageNumber{11}, PageNumber{12}}}};
  EXPECT_TRUE(note(1, lacking) && !is_freed(1));
  lacking.lost_pages = {};
  EXPECT_TRUE(note(1, lacking) && is_freed(1, {5, 6}) && !is_freed(1, lost));
  EXPECT_TRUE(note(1, whole) && note(1, lacking) && is_freed(1, lost));

  lacking = fill(true);
  add_lost(lacking.lost_packs, lost);
  EXPECT_TRUE(note(2, lacking) && !is_freed(2, lost) && !state.released.contains(run));
  note_released(state, run, true);
  EXPECT_TRUE(is_freed(2, lost) && state.volumes.lacking().empty() && state.volumes.freed.lost.empty());
}

TEST_F(Volumes, AReleaseEndsNoSearchForALostPage) {
  const VerifiedVolume whole = fill(true);
  VerifiedVolume lacking = whole;
  lacking.lost_pages = {{{PageNumber{11}, PageNumber{12}}}};
  EXPECT_TRUE(note(1, lacking));
  state.released.add({run, run + 1});
  note_released(state, run, false);
  EXPECT_TRUE(note(1, lacking));
  EXPECT_EQ(length_of(state.volumes.lacking()), 1);
  EXPECT_TRUE(note(1, whole) && state.volumes.lacking().empty());
}

TEST_F(Volumes, AnAcceptedLossFreesNothingOfItsVolumeByNumber) {
  EXPECT_TRUE(note(1, fill()));
  VerifiedVolume lacking = fill(true);
  add_lost(lacking.lost_packs, {5, 5});
  EXPECT_TRUE(note(2, lacking));
  const FreedPacks awaited = state.volumes.freeable;
  state.released.add({run, run + 1});
  note_loss_accepted(state, run);
  note_released(state, run, true);
  order_freed(state, awaited);
  const StorageOrders orders{.released = state.released, .freed = state.volumes.freed};
  EXPECT_TRUE(orders.frees(volume_id(run, 1), RunId{}));
  EXPECT_FALSE(orders.frees(volume_id(run, 2), RunId{}) || orders.frees(volume_id(run, 2), RunId{}, {5, 5}));
}

TEST_F(Volumes, WhatVersion4ReleasedIsNotFreedByNumber) {
  state.released.add({run, run + 1});
  state.archived_pages.add({PageNumber{1}, PageNumber{9}});
  for (const FormatVersion version : {5, 4}) {
    state.version = version;
    doubt_earlier_releases(state);
    const StorageOrders orders{.released = {{{run, run + 2}}}, .freed = state.volumes.freed};
    EXPECT_EQ(orders.frees(volume_id(run, 1), RunId{}), version == 5);
    EXPECT_EQ(orders.frees(volume_id(run, first_dump_volume), RunId{}), version == 5);
    EXPECT_EQ(orders.freed.given_up_pages.contains(PageNumber{8}), version == 4);
    EXPECT_TRUE(orders.frees(volume_id(run + 1, 1), RunId{}));
  }
}

TEST_F(Volumes, ARunIsArchivedOnceItsLastDumpIsDropped) {
  open_dump(state, {.accepted = {trigger_id(run, 3)}});
  EXPECT_TRUE(note(1, fill(true)) && !state.archived.contains(run));
  drop_dump(state, trigger_id(run, 3));
  order_freed(state, state.volumes.freeable);
  EXPECT_TRUE(state.archived.contains(run));
}

TEST(LostPacks, TheSetIsBoundedAndNeverLeavesOneOut) {
  for (const uint64_t writers : {1, 5, 500}) {
    std::mt19937_64 random(writers);
    RangeSet<BlobId> set;
    std::vector<BlobId> packs;
    while (packs.size() < 2000) {
      add_lost(set, packs.emplace_back(2 * (random() % writers), random() % 100'000));
    }
    EXPECT_LE(set.ranges.size(), max_lost_ranges);
    EXPECT_TRUE(std::ranges::all_of(packs, [&](const BlobId& pack) { return set.contains(pack); }));
    EXPECT_TRUE(writers > max_lost_ranges || !set.contains({1, 0}));
  }
}

TEST_F(Volumes, TheLogKnowsADamagedRecordUntilASupplementHasItsPack) {
  state.version = newest_version;
  const VerifiedVolume whole = fill();
  VerifiedVolume lacking = whole;
  add_lost(lacking.lost_packs, {5, 1});
  lacking.damaged = as_damaged(run, {{{3, 4}}});
  ASSERT_TRUE(note(1, lacking));
  EXPECT_EQ(has_lost_samples_since(state, nullptr, trigger_id(run, 3)), true);
  EXPECT_EQ(has_lost_samples_since(state, nullptr, trigger_id(run, 4)), false);
  ASSERT_TRUE(note(1, whole));
  ASSERT_TRUE(note(1, lacking)) << "an old report";
  EXPECT_EQ(has_lost_samples_since(state, nullptr, trigger_id(run, 3)), false);
}

TEST_F(Volumes, NoDamagedRecordIsForgottenHoweverManyThereAre) {
  state.version = newest_version;
  state.released.add({RunNumber{1}, RunNumber{100}});
  RangeSet<uint64_t> odd;
  for (uint64_t number = 1; number < 300; number += 2) {
    odd.add({number, number + 1});
  }
  for (RunNumber each{1}; each < RunNumber{100}; ++each) {
    note_damaged(state, volumes_of(each), as_damaged(each, odd));
  }
  for (RunNumber each{1}; each < RunNumber{100}; ++each) {
    for (uint64_t number = 1; number < 300; ++number) {
      ASSERT_NE(has_lost_samples_since(state, nullptr, trigger_id(each, number)), !odd.contains(number));
    }
  }
  size_t ranges = 0;
  for (const DamagedVolume& volume : state.volumes.damaged) {
    ranges += volume.records.exact.ranges.size() + volume.records.rough.ranges.size();
  }
  EXPECT_LE(ranges, max_damaged_ranges);
  EXPECT_EQ(has_lost_samples_since(state, nullptr, trigger_id(RunNumber{99}, 1)), true);
}

TEST_F(Volumes, AHeadHasEverySuspectInAFewRanges) {
  LostRecords told{.audited = state.lineage.position({})};
  for (uint64_t number = 1; number < 100'000; number += 3) {
    told.triggers.add({trigger_id(run, number), trigger_id(run, number + 1)});
  }
  const RangeSet<TriggerId> suspects = suspects_among(state, &told);
  EXPECT_TRUE((told.triggers - suspects).empty());
  EXPECT_LE(suspects.ranges.size(), 256);
  told.audited.era = EraId{8};
  EXPECT_TRUE(suspects_among(state, &told).empty());
}

TEST_F(Volumes, EachRunKeepsItsClockOffset) {
  state.version = newest_version;
  EXPECT_EQ(clock_offset_of(state, run), std::nullopt);
  for (const Duration offset : {37s, 37s, 38s, 37s}) {
    ++state.run;
    note_clock_offset(state, offset);
  }
  EXPECT_EQ(state.clock_offsets.size(), 3);
  for (RunNumber each{1}; each < run + 6; ++each) {
    EXPECT_EQ(clock_offset_of(state, each), each == run + 3 ? 38s : 37s);
  }
}

}  // namespace
}  // namespace pluck
