// Peeks. In every trial the checker in peeks.h requires true samples, and a cause for each gap.
#include "sim/peeks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Peeking : public Scenario {
 protected:
  Trial& begin_peeking(Config config = small_config()) {
    trial = &begin(std::move(config));
    peeks.emplace(*trial);
    return *trial;
  }
  void TearDown() override {
    peeks->stop();
    Scenario::TearDown();
  }

  PeekRequest request(uint32_t first, uint32_t end, Duration age = 20ms, Duration length = 10ms) const {
    const DetectorTime until = trial->loop.clock() - age;
    return {{{{LinkId{first}, LinkId{end}}}}, {{until - length, until}}};
  }
  /// The links and reasons of its gaps, such as "3 excluded".
  std::vector<std::string> lacks(const PeekRequest& wanted) {
    const Duration began = trial->loop.elapsed();
    const PeekResult peek = peeks->await(wanted);
    took = trial->loop.elapsed() - began;
    if (!peek) {
      return {peek.error().message};
    }
    std::vector<std::string> words;
    for (const Gap& gap : peek->missing) {
      words.push_back(fmt::format("{} {}{}", gap.link, name_of(gap.reason),
                                  gap.range == peek->samples() ? "" : fmt::format(" {}", gap.range.size())));
    }
    return words;
  }
  const Node& readout(uint32_t index) const { return trial->node(Role::readout, index); }
  void on_each(MessageKind kind,
               const std::function<void(NodeId, NodeId, std::vector<Message>&)>& visit) const {
    auto& tap = trial->cluster.network.tap;
    tap = [=, others = tap](NodeId from, NodeId to, std::vector<Message>& messages) {
      others(from, to, messages);
      if (!messages.empty() && messages.front().kind == kind) {
        visit(from, to, messages);
      }
    };
  }

  Trial* trial = nullptr;
  std::optional<Peeks> peeks;
  Duration took{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Peeking, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(Peeking, NeedsNoLeaderAndIsCutIntoParts) {
  begin_peeking();
  for (const Node& node : trial->config.nodes_of(Role::trigger)) {
    trial->faults.crash(node, 10s);
  }
  EXPECT_THAT(lacks(request(0, 8, 20ms, 1500ms)), IsEmpty());
  EXPECT_THAT(lacks({.links = {{{LinkId{1}, LinkId{7}}}}}), IsEmpty());
  EXPECT_LT(took, 50ms);
  EXPECT_THAT(lacks(request(3, 4, trial->config.ring_length() + 20ms)), ElementsAre("3 overwritten"));
}

TEST_P(Peeking, WaitsForItsWindowButNotForEver) {
  begin_peeking();
  EXPECT_THAT(lacks(request(0, 1, -1s)), IsEmpty());
  EXPECT_LT(took, 1050ms);
  const PeekAttempt& attempt = peeks->peek(request(0, 1, -5s));
  EXPECT_THAT(lacks(request(0, 1)), IsEmpty());
  EXPECT_LT(took, 50ms) << "it holds up no other";
  trial->run_for(trial->config.link_wait + 50ms);
  ASSERT_TRUE(attempt.result && *attempt.result);
  EXPECT_EQ((*attempt.result)->missing.at(0).reason, GapReason::not_arrived);
}

TEST_P(Peeking, WaitsOnceForASilentNodeAndThenNoMoreUntilItIsBack) {
  begin_peeking();
  EXPECT_THAT(lacks(request(3, 5)), IsEmpty());
  trial->faults.pause(readout(1).id, 3s);
  EXPECT_THAT(lacks(request(3, 5)), ElementsAre("4 readout_unreachable"));
  EXPECT_GE(took, trial->config.link_wait);
  EXPECT_THAT(lacks(request(3, 5)), ElementsAre("4 readout_unreachable"));
  EXPECT_LT(took, 50ms);
  trial->run_for(1200ms);
  EXPECT_THAT(lacks(request(3, 5)), IsEmpty());
}

TEST_P(Peeking, AClientThatWasHeldUpBlamesNoNode) {
  begin_peeking();
  EXPECT_THAT(lacks(request(0, 1)), IsEmpty());
  for (int round = 0; round < 6; ++round) {
    trial->faults.delay(readout(0).id, 30ms, 50ms);
    const PeekAttempt& attempt = peeks->peek(request(0, 1));
    trial->run_for(10ms);
    trial->faults.pause(peeks->place(), 3s);
    trial->run_for(3200ms);
    ASSERT_TRUE(attempt.result && *attempt.result);
    EXPECT_TRUE((*attempt.result)->complete());
  }
}

TEST_P(Peeking, ANodeThatWaitsForItsTurnIsNotSilent) {
  Config config = small_config({.readouts = 12});
  config.detector.modules = 12;
  config.selection.weights.resize(12, 1);
  config.link_wait = 500ms;
  config.credit_bytes = max_peek_part_bytes;
  begin_peeking(config);
  trial->faults.delay(peeks->place(), 60ms, 5s);
  EXPECT_THAT(lacks(request(0, 24, 20ms, 300ms)), IsEmpty());
  EXPECT_GT(took, config.link_wait + 200ms);
}

TEST_P(Peeking, ADistantClientAwaitsTheExclusions) {
  begin_peeking();
  carry_out(SetExcluded{{LinkId{1}, LinkId{2}}, true});
  trial->run_for(2s);
  trial->faults.delay(peeks->place(), 600ms, 5s);
  EXPECT_THAT(lacks(request(0, 3)), ElementsAre("1 excluded"));
  trial->faults.heal();
  carry_out(SetExcluded{{LinkId{1}, LinkId{2}}, false});
}

TEST_P(Peeking, ListsExcludedLinksAndWaitsForNone) {
  begin_peeking();
  carry_out(SetExcluded{{LinkId{1}, LinkId{2}}, true});
  carry_out(SetExcluded{{LinkId{4}, LinkId{8}}, true});
  trial->run_for(100ms);
  EXPECT_THAT(lacks(request(0, 3)), ElementsAre("1 excluded"));
  trial->faults.pause(readout(1).id, 5s);
  trial->run_for(1s);
  EXPECT_THAT(lacks(request(5, 7)), ElementsAre("5 excluded", "6 excluded"));
  EXPECT_LT(took, 600ms);
  carry_out(SetExcluded{{LinkId{0}, LinkId{4}}, false});
  trial->run_for(1s);
  EXPECT_THAT(lacks(request(0, 3)), IsEmpty());
  carry_out(SetExcluded{{LinkId{0}, LinkId{8}}, false});
}

TEST_P(Peeking, GivesNoSecondPassOfTimesThatEarlierRingsHaveSpent) {
  begin_peeking();
  const Decision first = decision();
  ASSERT_EQ(answered(trial->submit(first)).complete, true);
  trial->faults.power_off(readout(0).host, 200ms);
  trial->faults.jump_clock(readout(0).host, first.t - 1s - trial->loop.clock(), 24h);
  trial->run_for(2200ms);
  const PeekRequest again{{{{LinkId{0}, LinkId{1}}}}, first.window()};
  EXPECT_THAT(lacks(again), ElementsAre("0 link_gap"));
  EXPECT_THAT(lacks({.links = again.links}), IsEmpty()) << "later times are new";
}

TEST_P(Peeking, GivesNoSecondPassOfTheSameRings) {
  begin_peeking();
  trial->run_for(8s);
  trial->faults.jump_clock(readout(0).host, -8s, 24h);
  trial->run_for(5s);
  ASSERT_EQ(gaps_of(trial->submit(decision(module(0), -8100ms))).size(), 1) << "the links write again";
  EXPECT_THAT(lacks(request(0, 1, 8100ms)), ElementsAre("0 link_gap"));
}

TEST_P(Peeking, IsNeverCompleteFromRingsThatNoLeaderHasOpened) {
  begin_peeking();
  for (const Node& node : trial->config.nodes_of(Role::trigger)) {
    trial->faults.crash(node, 3s);
  }
  trial->faults.power_off(readout(0).host, 200ms);
  trial->run_for(2s);
  EXPECT_THAT(lacks(request(3, 5, 20ms, 1s)), ElementsAre("3 link_gap 1"));
  trial->run_for(5s);
  EXPECT_THAT(lacks(request(3, 5)), IsEmpty());
}

TEST_P(Peeking, IsNotSplicedFromTwoRingsOfOneHost) {
  begin_peeking();
  const PeekAttempt& attempt = peeks->peek(request(0, 1, -1s, 1600ms));
  trial->run_for(250ms);
  trial->faults.power_off(readout(0).host, 10ms);
  trial->faults.jump_clock(readout(0).host, -300ms, 24h);
  trial->await("the peek", [&] { return attempt.result.has_value(); });
  ASSERT_TRUE(attempt.result && *attempt.result);
  EXPECT_EQ((*attempt.result)->missing.at(0).reason, GapReason::overwritten);
  EXPECT_EQ((*attempt.result)->missing.at(0).range.end, (*attempt.result)->samples().end);
}

TEST_P(Peeking, AsksAgainForWhatWasDamaged) {
  begin_peeking();
  const auto left = std::make_shared<int>(3);
  on_each(Peeked::kind, [left](NodeId, NodeId, std::vector<Message>& messages) {
    std::string bytes(messages.front().payload.text());
    bytes.back() ^= static_cast<char>((*left)-- > 0 ? 1 : 0);
    messages.front().payload = Bytes::copy_of(bytes);
  });
  EXPECT_THAT(lacks(request(0, 1)), IsEmpty());
  EXPECT_EQ(*left, -1);
}

TEST_P(Peeking, AsksForNoMoreThanItsCap) {
  Config config = small_config({.readouts = 4});
  config.detector.channels = 16;
  config.credit_bytes = peek_cap_bytes;
  begin_peeking(config);
  const auto asked = std::make_shared<int64_t>();
  const auto most = std::make_shared<int64_t>();
  on_each(AskPeek::kind, [=](NodeId, NodeId, std::vector<Message>& messages) {
    dispatch<AskPeek>(messages.front(), [&](const AskPeek& ask) {
      for (const PeekPart& part : ask.parts) {
        *asked += part.range->size() * part.links.size() * 32;
      }
    });
    *most = std::max(*most, *asked);
  });
  on_each(Peeked::kind, [=](NodeId, NodeId, std::vector<Message>& messages) {
    *asked -= std::ssize(messages.front().payload);
  });
  EXPECT_THAT(lacks(request(0, 8, 20ms, 1500ms)), IsEmpty());
  EXPECT_GT(*most, max_peek_part_bytes);
  EXPECT_LE(*most, peek_cap_bytes);
}

TEST_P(Peeking, ANodeOfAnEarlierFormatIsNamed) {
  begin_peeking();
  trial->cluster.network.set_spoken(readout(1).id, 5);
  trial->faults.crash(readout(1), 10ms);
  trial->run_for(100ms);
  EXPECT_THAT(lacks(request(0, 8)), ElementsAre(HasSubstr("readout-1 speaks format 5")));
  EXPECT_LT(took, 100ms);
  EXPECT_THAT(lacks(request(0, 4)), IsEmpty());
}

}  // namespace
}  // namespace pluck::sim
