#include "monitor/alarm_recorder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class Recorder : public testing::Test {
 protected:
  void poll(const std::vector<Alarm>& alarms = {}) {
    ++second;
    recorder.add(DetectorTime{second * 1s}, {Instant{second * 1s}, Instant{second * 1s}}, alarms);
  }

  std::vector<std::string> lines() const {
    std::vector<std::string> all;
    for (const LogbookEntry& entry : book.entries()) {
      all.push_back(fmt::format("{}-{} x{} {}", entry.raised.time_since_epoch() / 1s,
                                entry.cleared ? fmt::to_string(entry.cleared->time_since_epoch() / 1s) : "",
                                entry.times, entry.text));
    }
    return all;
  }

  int second = 0;
  Logbook book;
  AlarmRecorder recorder{book, std::nullopt, 3s};
};

Alarm trouble(std::string text) {
  return {&alarm_kind("readout_trouble"), std::move(text)};
}

TEST_F(Recorder, ASpellHasOneEntryWithItsWorstFiguresAndAnotherLinkHasAnother) {
  poll({trouble("1 sample lost on link 3")});
  EXPECT_THAT(lines(), ElementsAre("1- x1 1 sample lost on link 3"));
  Alarm worst = trouble("900 samples lost on link 3");
  worst.related.push_back({&alarm_kind("records_incomplete"), "gaps: 7"});
  poll({worst});
  poll({trouble("20 samples lost on link 3")});
  poll({trouble("20 samples lost on link 4")});
  poll();
  EXPECT_THAT(lines(), ElementsAre("1-4 x1 900 samples lost on link 3; also: gaps: 7",
                                   "4-5 x1 20 samples lost on link 4"));
}

TEST_F(Recorder, AnAlarmThatComesAndGoesAllNightHasThreeEntries) {
  for (int time = 0; time < 10'000; ++time) {
    poll({trouble("no data")});
    poll();
  }
  EXPECT_THAT(lines(), ElementsAre("1-2 x1 no data", "3-4 x1 no data", "5-20000 x9998 no data"));
  EXPECT_EQ(book.entries().back().lasted(), 9998s);
}

TEST_F(Recorder, AFigureThatRisesAllNightCostsFewWrites) {
  while (second < 40'000) {
    poll({trouble(fmt::format("no data for {} s", second))});
  }
  EXPECT_LT(book.changes(), 50);
}

TEST_F(Recorder, TimeInWhichTheMonitorStoodStillIsNotCalledCalm) {
  poll({trouble("no data")});
  poll({trouble("no data")});
  second += 60;
  poll();
  EXPECT_THAT(lines(), ElementsAre("1-2 x1 no data", StartsWith("2-63 x1 the monitor node was not running")));
}

TEST_F(Recorder, TheNextMonitorEndsOpenEntriesWhereTheLastOneEnded) {
  poll({trouble("no data")});
  AlarmRecorder(book, DetectorTime{9s}, 3s).add(DetectorTime{50s}, {}, {});
  EXPECT_THAT(lines(), ElementsAre("1-9 x1 no data", StartsWith("9-50 x1 the monitor node was not running")));
}

}  // namespace
}  // namespace pluck
