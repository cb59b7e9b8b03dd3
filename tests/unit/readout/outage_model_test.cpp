// A leader's stream of Keeps against one readout node, with late windows, stalls, takeovers and outages.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

int64_t below(int64_t end) {
  return *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, end));
}

Config detector_with(int64_t buffer_ms, uint32_t links) {
  Config config = small_detector();
  config.detector.links_per_module = links;
  config.buffer = buffer_ms * 1ms;
  config.hold = 3s;
  return config;
}

class LeaderModel {
 public:
  static constexpr int64_t round_ms = 100;

  struct Unsaved {
    ModuleId module;
    SampleRange window;
    int64_t waits_since = 0;
  };

  LeaderModel(int64_t buffer_ms, uint32_t links) : rig(detector_with(buffer_ms, links)) {
    rig.run_until(buffer_ms);
  }

  void admit(ModuleId module, SampleRange window) { unsaved[++claimed] = {module, window, rig.time}; }

  Keep next_keep() {
    std::map<ModuleId, SampleSet> frames;
    for (const auto& [id, trigger] : unsaved) {
      frames[trigger.module].add(whole_frames(trigger.window));
    }
    Keep keep{epoch_, ++serial_, claimed};
    for (const auto& [module, set] : frames) {
      keep.claims.push_back({module, set.ranges});
    }
    return keep;
  }
  void send_keep() { accepted = std::max(accepted, rig.ask<Kept>(next_keep()).through); }

  /// The new leader has lost what no client had heard of, and gives those numbers out again.
  void take_over() {
    ++epoch_;
    unsaved.erase(unsaved.upper_bound(accepted), unsaved.end());
    claimed = accepted;
  }

  bool is_whole(const Unsaved& trigger) {
    const uint32_t links = rig.config.detector.links_per_module;
    const LinkId first{trigger.module.value * links};
    return rig.fetch({{first, first + links}, {trigger.window}}) == complete;
  }

  ReadoutRig rig;
  std::map<TriggerId, Unsaved> unsaved;
  TriggerId claimed;
  TriggerId accepted;

 private:
  Epoch epoch_{1};
  uint64_t serial_ = 0;
};

RC_GTEST_PROP(OutageModel, AcceptedComesSoonAndThenOutlastsAnOutage, ()) {
  constexpr int64_t longest_wait_ms = 400;
  const int64_t buffer = *rc::gen::element(300, 1500, 4000);
  LeaderModel leader(buffer, *rc::gen::element(1, 5));
  ReadoutRig& rig = leader.rig;
  const int64_t saves_in_ten = below(10);
  for (int round = 0; round < 40; ++round) {
    std::erase_if(leader.unsaved, [&](const auto& /*entry*/) { return below(10) < saves_in_ten; });
    for (int64_t more = below(3); more > 0 && leader.unsaved.size() < 12; --more) {
      const int64_t begin = rig.time - buffer + below(buffer + 300);
      leader.admit(ModuleId(below(2)), at(begin, begin + 1 + below(128)));
    }
    leader.send_keep();
    for (const auto& [id, trigger] : leader.unsaved) {
      RC_ASSERT(id <= leader.accepted || rig.time - trigger.waits_since <= longest_wait_ms);
    }
    rig.run_until(rig.time + 1 + below(LeaderModel::round_ms));
    if (below(15) == 0) {
      leader.take_over();
    }
    if (below(8) == 0) {
      if (below(2) == 0) {
        rig.away_for(buffer / 2);
      } else {
        rig.paused = true;
        rig.run_until(rig.time + buffer / 2);
        rig.paused = false;
        rig.run_until(rig.time + 1);
      }
      for (const auto& [id, trigger] : leader.unsaved) {
        RC_ASSERT(id > leader.accepted || trigger.window.end > t0 + rig.time || leader.is_whole(trigger));
      }
      leader.unsaved.erase(leader.unsaved.upper_bound(leader.accepted), leader.unsaved.end());
    }
  }
}

TEST(OutageModel, ALateWindowIsAcknowledgedThoughTheCopyingNeverPauses) {
  LeaderModel leader(1000, 64);
  ReadoutRig& rig = leader.rig;
  leader.admit(ModuleId{0}, at(1000, 3900));
  leader.send_keep();
  rig.run_until(1600);
  leader.admit(ModuleId{1}, at(900, 901));
  rig.paused = true;
  while (rig.time < 3600) {
    EXPECT_TRUE(rig.hand_over(leader.next_keep()));
    rig.step_once();
    rig.run_until(rig.time + 10);
  }
  EXPECT_EQ(decode<Kept>(rig.replies.back().body.view()).value().through, TriggerId{2});
  EXPECT_TRUE(leader.is_whole(leader.unsaved.at(TriggerId{2})));
}

}  // namespace
}  // namespace pluck
