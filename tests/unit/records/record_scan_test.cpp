#include <gmock/gmock.h>

#include "support/fake_log.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Unsaved = RecordQuery::Unsaved;

class RecordScanTest : public testing::Test, public FakeLog {
 protected:
  /// Trigger n has the samples from 1000 n, and module n % 4. Each is saved a page later, but for
  /// `held_back`.
  void write_triggers(uint64_t pages, uint64_t per_page, uint64_t held_back = 0) {
    std::vector<Saved> due;
    for (uint64_t page = 0; page < pages; ++page) {
      PageBody body{.saved = std::exchange(due, {})};
      for (uint64_t n = page * per_page + 1; n <= (page + 1) * per_page; ++n) {
        body.accepted.push_back(accepted(n, samples(1000 * n, 1000 * n + 50), {ModuleId(n % 4)}));
        body.accepted.back().decision.type = n % 5 == 0 ? "beam" : "";
        if (n != held_back) {
          due.push_back(saved(n));
        }
      }
      write(body);
    }
    write({.saved = due});
  }

  std::vector<uint64_t> numbers(RecordScan& scan) {
    std::vector<uint64_t> found;
    std::ranges::transform(drain(scan), std::back_inserter(found), &Record::number);
    EXPECT_TRUE(scan.finished());
    return found;
  }
  std::vector<uint64_t> find(RecordQuery query) {
    RecordScan scan(blobs, info(), std::move(query));
    return numbers(scan);
  }
  Result<RunInfo> look_up(uint32_t number) {
    RunLookup lookup(blobs, head_message(), RunNumber{number});
    std::optional<Result<RunInfo>> answer;
    while (!(answer = lookup.poll()) && blobs.serve()) {
    }
    return answer.value();
  }
};

TEST_F(RecordScanTest, RefusesEntriesThatNoLeaderWouldWrite) {
  Accepted endless = accepted(1, samples(10, 20));
  endless.decision.after = 1'000'000h;
  RunSettings no_channels = settings;
  no_channels.detector.channels = 0;
  write({.events = {{run + 1, {}, RunStarted{no_channels}}},
         .accepted = {endless, accepted(2, samples(10, 20), {ModuleId{4}}), accepted(3, samples(10, 20))},
         .saved = {{trigger_id(run, 3), {}, {{LinkId{0}, samples(INT64_MIN, 15)}}}}});
  for (const uint64_t number : {1, 2, 3}) {
    RecordScan scan(blobs, info(), {.numbers = {{{number, number + 1}}}, .unsaved = Unsaved::include});
    EXPECT_TRUE(drain(scan).empty());
    EXPECT_THAT(scan.error().value().message, HasSubstr(fmt::format(" {} a", number)));
  }
  RunLookup lookup(blobs, {0, head, {.run = run + 1}}, run + 1);
  while (blobs.serve()) {
  }
  EXPECT_THAT(lookup.poll().value().error().message, HasSubstr("impossible settings"));
}

TEST_F(RecordScanTest, CollectsGapsFromSeveralPagesButNotThoseOfADeposedLeader) {
  const auto gap = [](int64_t sample) { return Gap{LinkId{0}, samples(sample, sample + 1)}; };
  const auto part = [&](uint64_t trigger, uint32_t number, int64_t sample) {
    return std::vector{RunEvent{run, {}, GapPart{trigger_id(run, trigger), number, {gap(sample)}}}};
  };
  write({.events = part(1, 0, 90), .accepted = {accepted(1, samples(0, 99)), accepted(2, samples(0, 99))}});
  take_over();
  // The scan for accepted triggers leaves this page out.
  write({.events = part(1, 0, 30)});
  write({.events = part(1, 1, 10),
         .accepted = {accepted(3, samples(0, 99))},
         .saved = {{trigger_id(run, 1), {}, {gap(11)}}}});
  write({.events = part(2, 0, 50)});
  take_over();
  write({.saved = {saved(2), saved(3)}});

  RecordScan scan(blobs, info(), {});
  const std::vector<Record> records = drain(scan);
  ASSERT_EQ(records.size(), 3);
  EXPECT_THAT(records[0].missing, ElementsAre(Gap{LinkId{0}, samples(10, 12)}, gap(30)));
  EXPECT_TRUE(records[1].complete());
}

TEST_F(RecordScanTest, FindsByNumberTimeModuleTypeAndKey) {
  write_triggers(5, 2);
  EXPECT_THAT(find({}), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9, 10));
  EXPECT_THAT(find({.numbers = {{{0, 3}, {9, UINT64_MAX}}}}), ElementsAre(1, 2, 9, 10));
  EXPECT_THAT(find({.time = TimeRange{detector_time(3'050'000), detector_time(6'000'000)}}),
              ElementsAre(4, 5));
  EXPECT_THAT(find({.modules = {ModuleId{3}}}), ElementsAre(3, 7));
  EXPECT_THAT(find({.type = "beam"}), ElementsAre(5, 10));
  EXPECT_THAT(find({.key = "k6"}), ElementsAre(6));
  EXPECT_THAT(find({.type = "beam", .key = "k6"}), ElementsAre());
}

TEST_F(RecordScanTest, ReadsFewPagesForOneRecordOfALongRun) {
  write_triggers(5000, 10);
  EXPECT_THAT(find({.numbers = {{{12345, 12346}}}}), ElementsAre(12345));
  EXPECT_THAT(find({.time = TimeRange{detector_time(777'000'000), detector_time(777'000'001)}}),
              ElementsAre(777));
  EXPECT_LE(blobs.reads, 30);
}

TEST_F(RecordScanTest, ReadsARunOfTinyPagesInFewRoundTrips) {
  write_triggers(20'000, 1);
  RecordScan scan(blobs, info(), {});
  uint64_t records = 0;
  uint64_t rounds = 0;
  for (; blobs.serve_round(); ++rounds) {
    while (const std::optional<Record> record = scan.next()) {
      ASSERT_EQ(record->number(), ++records);
    }
  }
  EXPECT_EQ(records, 20'000);
  EXPECT_LT(rounds, 100);
}

TEST_F(RecordScanTest, DoesNotHoldTheWholeRunBehindARecordThatWasSavedLast) {
  write_triggers(400, 1000, 1);
  write({.saved = {saved(1)}});
  RecordScan scan(blobs, info(), {});
  std::optional<Record> first;
  while (!(first = scan.next()) && blobs.serve()) {
  }
  EXPECT_EQ(first.value().number(), 1);
  EXPECT_LT(blobs.reads, 200);
  const std::vector<uint64_t> rest = numbers(scan);
  EXPECT_EQ(rest.size(), 399'999);
  EXPECT_TRUE(std::ranges::is_sorted(rest));
}

TEST_F(RecordScanTest, SkipsIncludesOrWaitsForAnUnsavedTrigger) {
  write_triggers(2, 2, 2);
  EXPECT_THAT(find({}), ElementsAre(1, 3, 4));
  EXPECT_THAT(find({.unsaved = Unsaved::include}), ElementsAre(1, 2, 3, 4));
  RecordScan follower(blobs, info(), {.unsaved = Unsaved::stop});
  EXPECT_THAT(numbers(follower), ElementsAre(1));
  write({.accepted = {accepted(5, samples(1, 2))}, .saved = {saved(5), saved(2)}});
  follower.continue_to(head);
  EXPECT_THAT(numbers(follower), ElementsAre(2, 3, 4, 5));
}

TEST_F(RecordScanTest, OutlastsAFailedReadButReportsALostPage) {
  write_triggers(3, 1);
  blobs.failures = 1;
  EXPECT_THAT(find({}), ElementsAre(1, 2, 3));
  Bytes& page = blobs.blobs.at({1, 2});
  page = Bytes::copy_of(std::string(page.size(), 'x'));
  RecordScan scan(blobs, info(), {});
  numbers(scan);
  EXPECT_THAT(scan.error().value().message, HasSubstr("cannot read the run log"));
}

TEST_F(RecordScanTest, LooksUpTheLoggedSettingsAndNamesAnUnknownRun) {
  write_triggers(100, 1);
  EXPECT_EQ(look_up(1).value().settings.detector, detector);
  EXPECT_EQ(look_up(2).error().message, "there is no run 2; the latest is 1");
}

TEST_F(RecordScanTest, RecordsThatWaitBehindAStragglerCountWithTheirGaps) {
  constexpr uint64_t gaps_each = (512U << 10) / sizeof(Gap);
  const SampleRange window = samples(0, 2 * gaps_each);
  std::vector<Gap> gaps;
  for (SampleIndex sample; sample < window.end; sample = sample + 2) {
    gaps.push_back({LinkId{0}, {sample, sample + 1}});
  }
  write({.accepted = {accepted(1, window)}});
  for (uint64_t n = 2; n <= 256; ++n) {
    PageBody body{.accepted = {accepted(n, window)}, .saved = {saved(n)}};
    body.saved[0].missing = gaps;
    write(body);
  }
  RecordScan scan(blobs, info(), {.unsaved = Unsaved::include});
  while (!scan.next()) {
    ASSERT_TRUE(blobs.serve());
  }
  EXPECT_LT(blobs.reads, 200);
}

}  // namespace
}  // namespace pluck
