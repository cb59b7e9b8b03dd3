#include "records/later_losses.h"

#include <gmock/gmock.h>

#include "log/damaged_volumes.h"
#include "support/fake_log.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Records 1 to 3 have a pack each, and that of the second is lost.
class LaterLossesTest : public testing::Test, public FakeLog {
 protected:
  LaterLossesTest() {
    for (int64_t number = 1; number <= 3; ++number) {
      const SampleRange window = samples(10 * number, 10 * number + 5);
      const PackRef pack = write_pack({piece(0, {window})});
      write({.accepted = {accepted(number, window)},
             .packs = {pack},
             .saved = {{trigger_id(run, number), {0}}}});
      if (number == 2) {
        blobs.lost = {pack.blob.id};
      }
    }
    now = head_message();
    now.state.version = newest_version;
    now.suspects.emplace();
  }

  RunInfo run_info() const {
    RunInfo found = info();
    found.released = is_released(now.state, run);
    found.later_losses = later_losses_of(now, run);
    return found;
  }

  std::vector<Record> scan(const RecordQuery& query = {}) {
    CheckedScan checked(blobs, run_info(), query);
    std::vector<Record> records;
    do {
      while (std::optional<Record> next = checked.next()) {
        records.push_back(std::move(*next));
      }
    } while (!checked.finished() && blobs.serve());
    EXPECT_TRUE(checked.finished() && !checked.error());
    return records;
  }

  static std::vector<uint64_t> damaged(std::span<const Record> records) {
    std::vector<uint64_t> numbers;
    for (const Record& each : records) {
      if (has_lost_samples(each)) {
        numbers.push_back(each.number());
      }
    }
    return numbers;
  }

  void suspect(uint64_t first, uint64_t last) {
    now.suspects->add({trigger_id(run, first), trigger_id(run, last + 1)});
  }

  Head now;
};

TEST_F(LaterLossesTest, OnlyItsPacksMakeASuspectIncomplete) {
  suspect(1, 3);
  const std::vector<Record> all = scan({.with_packs = false});
  ASSERT_EQ(all.size(), 3);
  EXPECT_THAT(damaged(all), ElementsAre(2));
  EXPECT_THAT(all[0].packs, IsEmpty());
  EXPECT_EQ(scan({.incomplete = true}).size(), 1);
  EXPECT_THAT(damaged(scan({.as_saved = true})), IsEmpty());
}

TEST_F(LaterLossesTest, NoOtherRecordsPacksAreOpened) {
  scan();
  const uint64_t of_log = std::exchange(blobs.reads, 0);
  suspect(3, 3);
  EXPECT_EQ(scan().size(), 3);
  EXPECT_EQ(blobs.reads, of_log + 1);
}

TEST_F(LaterLossesTest, TheSamplesOfACheckedRecordStillTellOfTheLoss) {
  suspect(2, 2);
  const auto reader = SampleReader::create(blobs, detector);
  reader->add(scan().at(1));
  HeaderSink sink([](Record&& /*record*/) {});
  while (!reader->idle() && (reader->deliver(sink).value() || blobs.serve())) {
  }
  EXPECT_TRUE(reader->losses().damaged.contains(2));
}

TEST_F(LaterLossesTest, AfterAReleaseTheLogTellsOrAdmitsThatItCannot) {
  now.state.released.add({run, run + 1});
  DamagedRecords records = as_damaged(run, {{{2, 3}}});
  records.rough.add({trigger_id(run, 3), trigger_id(run, 4)});
  note_damaged(now.state, volumes_of(run), records);
  const std::vector<Record> all = scan();
  EXPECT_THAT(damaged(all), ElementsAre(2));
  EXPECT_TRUE(check_has_all_gaps(run_info(), all.at(0)));
  EXPECT_TRUE(check_has_all_gaps(run_info(), all.at(1)));
  EXPECT_TRUE(is_lost(check_has_all_gaps(run_info(), all.at(2))));
}

}  // namespace
}  // namespace pluck
