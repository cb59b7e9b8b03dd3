#include "trigger/sequencer/shards/waiting_room.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr ModuleId first{0};
constexpr ModuleId second{1};

/// Two modules of two links, each on a readout node of its own. Sample N is taken N microseconds after time
/// began, which is also when the steady clock did.
class WaitingRoomTest : public testing::Test {
 protected:
  void enter(int64_t end, ModuleId module) { enter(std::vector{end}, module); }
  /// As one batch.
  void enter(const std::vector<int64_t>& ends, ModuleId module) {
    for (const int64_t end : ends) {
      const SampleRange samples{SampleIndex{end - 1}, SampleIndex{end}};
      TriggerRow row{
          .id = ++last_,
          .samples = samples,
          .modules = {&module, 1},
          .window = {config_.detector.time_of(samples.begin), config_.detector.time_of(samples.end)}};
      row.ripe_at = room_.ripe_at(row, now_);
      maker_.add(row);
    }
    room_.enter(maker_.finish({}, false), now_);
  }

  /// Returns how long it is until the room is next due.
  Duration step_at(Duration steady, std::optional<Duration> detector = std::nullopt) {
    now_ = {Instant{steady}, DetectorTime{detector.value_or(steady)}};
    modules_.review(now_.steady, {});
    Budget budget;
    return room_.step(now_, budget) - now_.steady;
  }

  bool has_room_at(Duration end) const { return room_.has_room_for(DetectorTime{end}, {&first, 1}, now_); }

  void set_lead(ModuleId module, Duration lead) { readouts_[module.value].lead = lead; }

  /// Where the windows end, of the triggers that were let go since the last call.
  std::vector<int64_t> take_ready() { return std::exchange(ready_, {}); }

 private:
  Config config_ = [] {
    Config config{
        .detector = {2, 2, 1, 1us}, .buffer = 2s, .nodes = sim_nodes({{Role::link, 2}, {Role::readout, 2}})};
    config.max_wait = 10ms;
    return config;
  }();
  std::vector<ReadoutState> readouts_{2};
  ModuleWatch modules_{config_, readouts_};
  std::vector<int64_t> ready_;
  WaitingRoom room_{config_, modules_, [this](const Rows& rows) {
                      for (const TriggerRow& row : rows) {
                        ready_.push_back(row.samples.end.value);
                      }
                    }};
  TriggerBatchMaker maker_;
  TriggerId last_;
  WaitingRoom::Now now_;
};

using Ends = std::vector<int64_t>;

TEST_F(WaitingRoomTest, ATriggerGoesWhenItsLastSampleIsTaken) {
  enter(301, first);
  enter(101, first);
  EXPECT_EQ(step_at(99us), 1us);
  EXPECT_EQ(take_ready(), Ends{});
  EXPECT_EQ(step_at(100us), 200us);
  EXPECT_EQ(take_ready(), Ends{101});
}

TEST_F(WaitingRoomTest, RowsOfABatchWaitForEachOtherOnlyWithinAMillisecond) {
  enter({5001, 1, 2'000'001, 5901}, first);
  EXPECT_EQ(take_ready(), Ends{1});
  EXPECT_EQ(step_at(5ms), 900us);
  EXPECT_EQ(take_ready(), Ends{});
  step_at(5900us);
  EXPECT_EQ(take_ready(), (Ends{5001, 5901}));
  step_at(2s);
  EXPECT_EQ(take_ready(), Ends{2'000'001});
}

TEST_F(WaitingRoomTest, ABurstTakesTheRoomOfItsOwnMomentOnlyUntilItIsPlanned) {
  for (int count = 0; count < 200'000 && has_room_at(5s - 1us); ++count) {
    enter(5'000'000, first);
  }
  EXPECT_FALSE(has_room_at(5s - 1us));
  EXPECT_TRUE(has_room_at(4s));
  EXPECT_TRUE(has_room_at(6s));
  while (step_at(5s) == 0s) {
  }
  EXPECT_TRUE(has_room_at(5s + 1us));
}

TEST_F(WaitingRoomTest, ALongStallEndsInShortStepsThatFollowAtOnceAndLoseNothing) {
  constexpr int64_t count = 50'000;
  for (int64_t end = 2; end <= count + 1; ++end) {
    enter(end, first);
  }
  Ends all;
  for (Duration pause{}; pause == 0ns;) {
    pause = step_at(2s);
    const Ends ready = take_ready();
    ASSERT_LE(ready.size(), 2048);
    all.insert(all.end(), ready.begin(), ready.end());
  }
  EXPECT_EQ(all.size(), count);
  EXPECT_TRUE(std::ranges::is_sorted(all, std::less_equal{}));
}

TEST_F(WaitingRoomTest, AHostThatIsBehindDelaysOnlyItsOwnTriggers) {
  set_lead(first, -3s);
  step_at(5s);
  enter(5'000'001, first);
  enter(5'000'000, second);
  EXPECT_EQ(step_at(5s), 3s);
  EXPECT_EQ(take_ready(), Ends{5'000'000});
  set_lead(first, 0s);
  step_at(6s);
  EXPECT_EQ(take_ready(), Ends{5'000'001});
}

TEST_F(WaitingRoomTest, AClockThatStandsStillHoldsATriggerOnlyUntilItIsOverdue) {
  step_at(1s);
  enter(2'000'000, first);
  step_at(14'999ms, 1s);
  EXPECT_EQ(take_ready(), Ends{});
  step_at(15s, 1s);
  EXPECT_EQ(take_ready(), Ends{2'000'000});
}

}  // namespace
}  // namespace pluck
