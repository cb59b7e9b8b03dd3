#include "trigger/planning/waiting_room.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"
#include "support/sim_register.h"

namespace pluck {
namespace {

constexpr Epoch epoch{1};
constexpr ModuleId first{0};
constexpr ModuleId second{1};

/// Two modules on one readout node. Sample N is taken N microseconds after time began.
class WaitingRoomTest : public testing::Test {
 protected:
  void enter(int64_t end, ModuleId module) {
    const TriggerId id{triggers_.size()};
    Trigger& trigger = triggers_.emplace_back(
        Trigger{.id = id, .samples = {SampleIndex{end - 1}, SampleIndex{end}}, .modules = {module}});
    room_.enter(trigger, now_);
  }

  Duration step_at(Duration time) {
    now_ = DetectorTime{time};
    return room_.step(now_);
  }

  void lag(ModuleId module) { readouts_.suspect(module); }
  void catch_up(ModuleId module, int64_t end) {
    readouts_.on_kept(0, {.epoch = epoch, .clock = world_.clock(), .modules = {{module, SampleIndex{end}}}});
    loop_.run_for(1s);
    readouts_.step();
  }

  /// Where the windows end, of the triggers that were let go since the last call.
  std::vector<int64_t> take_ready() { return std::exchange(ready_, {}); }

 private:
  Config config_{.detector = {2, 1, 1, 1us},
                 .nodes = sim_nodes({{Role::link, 1}, {Role::readout, 1}, {Role::trigger, 1}})};
  SimLoop loop_;
  SimNetwork network_{loop_, config_};
  SimWorld& world_ = network_.start(config_.nodes.back().id);
  SimEtcd etcd_{loop_};
  SimRegister register_{etcd_, world_};
  std::unique_ptr<BlobStore> blobs_ = BlobStore::create(world_, config_);
  BuilderWatch builders_{world_, config_};
  ClaimBook claims_{config_, epoch};
  ReadoutWatch readouts_{
      {world_, register_, *blobs_, builders_, config_, config_.nodes.back()}, epoch, claims_};
  std::vector<int64_t> ready_;
  WaitingRoom room_{config_.detector, readouts_,
                    [this](Trigger& trigger) { ready_.push_back(trigger.samples.end.value); }};
  std::deque<Trigger> triggers_;
  DetectorTime now_;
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

TEST_F(WaitingRoomTest, ALaggingModuleHoldsBackOnlyWhatItCannotAnswer) {
  step_at(1s);
  lag(first);
  enter(300, first);
  enter(100, first);
  enter(200, second);
  EXPECT_EQ(take_ready(), Ends{200});
  catch_up(first, 299);
  step_at(2s);
  EXPECT_EQ(take_ready(), Ends{100});
}

TEST_F(WaitingRoomTest, ALongStallEndsInShortStepsThatFollowAtOnceAndLoseNothing) {
  constexpr int64_t count = 50'000;
  step_at(1s);
  lag(first);
  for (int64_t end = 1; end <= count; ++end) {
    enter(end, first);
  }
  catch_up(first, count);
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

}  // namespace
}  // namespace pluck
