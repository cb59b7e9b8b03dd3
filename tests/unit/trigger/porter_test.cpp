#include "trigger/porter/porter.h"

#include <gmock/gmock.h>

#include <ranges>

#include "support/heap_growth.h"
#include "trigger/model/candidate.h"
#include "unit/trigger/intake_rig.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Peer one{1};
constexpr Peer other{2};

class Porters : public testing::Test {
 protected:
  Porters() { porter.run({.settings = settings}); }

  void send(Peer peer, const Message& message) { ASSERT_TRUE(porter.on_message(peer, message)); }
  /// Steps for as long as that is due, and says that the loads have arrived.
  void drain() {
    for (size_t taken = loads.size(); porter.step() <= lines.time || taken < loads.size();) {
      porter.run({.room_taken = loads.at(taken++).room, .settings = settings});
    }
  }
  const Batch& batch(size_t load) const { return *loads.at(load).portions.at(0).batch; }
  std::vector<uint32_t> sizes() const {
    std::vector<uint32_t> all;
    for (size_t load = 0; load < loads.size(); ++load) {
      all.push_back(batch(load).size());
    }
    return all;
  }
  /// The tags, with -1 for a letter.
  std::vector<int64_t> heard_from(Peer peer) const {
    std::vector<int64_t> heard;
    for (const Porter::Load& load : loads) {
      for (const Portion& portion : load.portions) {
        for (uint32_t row = portion.part.begin; portion.part.session == peer && row < portion.part.end;
             ++row) {
          heard.push_back(static_cast<int64_t>(portion.batch->tags[row]));
        }
      }
      heard.insert(heard.end(), std::ranges::count(load.letters, peer, &Porter::Letter::first), -1);
    }
    return heard;
  }

  Lines lines;
  std::shared_ptr<const RunSettings> settings = settings_with_seed(1);
  std::vector<Porter::Load> loads;
  Porter porter{lines, intake_config, [this](Porter::Load load) { loads.push_back(std::move(load)); }};
};

TEST_F(Porters, ALoneDecisionGoesAtOnceAndThoseOfTheNextMillisecondTogether) {
  send(one, submit_of(0, 1));
  EXPECT_EQ(porter.step(), never);
  for (Peer peer; peer.value < 256; ++peer) {
    send(peer, submit_of(1, 2));
    send(peer, submit_of(3, 1));
    ASSERT_EQ(porter.step(), lines.time + 1ms);
  }
  lines.time += 1ms;
  drain();
  EXPECT_THAT(sizes(), ElementsAre(1, 768));
  EXPECT_THAT(batch(1).parts, SizeIs(256));
  EXPECT_THAT(heard_from(one), ElementsAre(0, 1, 2, 3));
}

TEST_F(Porters, EachRowIsWhatItsDecisionAloneWouldGive) {
  Submit submit;
  for (const Selector& selector : {Selector{RandomModules{600}},
                                   {RandomModules{7}},
                                   {RandomModules{601}},
                                   {SequentialModules{4}},
                                   {AllModules{}},
                                   {ListedModules{{ModuleId{9}, ModuleId{2}, ModuleId{9}}}},
                                   {RandomModules{7}},
                                   {ActiveModules{{{LinkId{55}, {}, 1}}, 1}},
                                   {AllModules{}}}) {
    submit.submissions.push_back({submit.submissions.size(), numbered(submit.submissions.size(), selector)});
  }
  submit.submissions[1].decision.type = "beam";
  submit.submissions[4].decision.dump = true;
  submit.submissions[8].decision.before = -1ns;
  send(one, message_of(submit));
  drain();
  for (const auto& [tag, decision] : std::span(submit.submissions).first(8)) {
    const Candidate row = row_of(batch(0), tag);
    const Result<ModuleList> modules = select_modules(decision, *settings, 0);
    EXPECT_EQ(row.modules, tag == 3 ? ModuleList{} : modules.value_or(ModuleList{})) << tag;
    EXPECT_EQ(row.validity, modules ? Validity::valid : Validity::bad_selector);
    EXPECT_EQ(row.problem, modules ? "" : modules.error().message);
    EXPECT_EQ(row.sequential, tag == 3 ? 4 : 0);
    EXPECT_EQ(row.share, tag == 1 ? 1 : 0);
    EXPECT_EQ(row.is_dump, decision.dump);
    EXPECT_EQ(row.id.hash, DecisionId::of(decision).hash);
    EXPECT_EQ(row.fingerprint, fingerprint_of(decision));
    EXPECT_EQ(row.samples, intake_config.detector.samples_in(decision.window()));
    EXPECT_TRUE(std::ranges::equal(row.encoded, encode(decision, newest_version).view()));
  }
  EXPECT_EQ(row_of(batch(0), 8).validity, Validity::malformed);
  EXPECT_EQ(row_of(batch(0), 8).problem, "before: must not be negative");
}

TEST_F(Porters, ABatchClosesAtSoManyRowsWindowsOrBytes) {
  const auto sizes_for = [&](size_t count, const Selector& selector) {
    loads.clear();
    lines.time += 1ms;
    send(one, submit_of(0, count, selector));
    drain();
    return sizes();
  };
  EXPECT_THAT(sizes_for(2100, RandomModules{1}), ElementsAre(1024, 1024, 52));
  EXPECT_THAT(sizes_for(30, RandomModules{600}), ElementsAre(14, 14, 2));
  EXPECT_THAT(sizes_for(30, SequentialModules{600}), ElementsAre(14, 14, 2));
  EXPECT_THAT(sizes_for(3, ActiveModules{std::vector<Hit>(max_hits)}), ElementsAre(2, 1));
}

TEST_F(Porters, ABatchTakesNoMoreMemoryThanIsCounted) {
  for (const auto& [count, selector] :
       {std::pair<size_t, Selector>{4000, RandomModules{150}}, {1, AllModules{}}}) {
    loads.clear();
    lines.time += 1ms;
    const HeapGrowth growth;
    for (uint64_t first = 0; first < 20'000; first += count) {
      send(one, submit_of(first, count, selector));
    }
    drain();
    int64_t counted = 0;
    for (const Porter::Load& load : loads) {
      counted += static_cast<int64_t>(load.room);
    }
    EXPECT_LT(growth.bytes(), counted * 5 / 4) << count;
  }
}

TEST_F(Porters, AFloodOnAllModulesMakesFewAndSmallBatches) {
  send(one, submit_of(0, 2100, AllModules{}));
  drain();
  EXPECT_THAT(sizes(), ElementsAre(1024, 1024, 52));
  EXPECT_LT(loads.at(0).room, 1024 * 256);
  EXPECT_EQ(row_of(batch(0), 1023).modules,
            select_modules(numbered(1023, AllModules{}), *settings, 0).value());
}

TEST_F(Porters, AHugeSenderDelaysAnotherByOneBatch) {
  for (uint64_t first = 0; first < 40'000; first += 4000) {
    send(one, submit_of(first, 4000));
  }
  send(other, submit_of(7, 1));
  porter.step();
  porter.step();
  EXPECT_THAT(heard_from(other), ElementsAre(7));
  drain();
  EXPECT_TRUE(std::ranges::equal(heard_from(one), std::views::iota(0, 40'000)));
}

TEST_F(Porters, ACommandKeepsItsPlaceAmongItsSessionsDecisions) {
  send(one, submit_of(0, 2));
  send(one, message_of(Command{}));
  send(one, submit_of(2, 0));
  send(one, submit_of(2, 1));
  send(one, message_of(Excess{}));
  send(other, message_of(Command{}));
  send(other, submit_of(0, 1));
  drain();
  EXPECT_THAT(heard_from(one), ElementsAre(0, 1, -1, 2, -1));
  EXPECT_THAT(heard_from(other), ElementsAre(-1, 0));
}

TEST_F(Porters, AMalformedSubmitEndsOnlyItsOwnSession) {
  Message cut = submit_of(1, 3, RandomModules{0});
  cut.body = cut.body.slice(0, cut.body.size() - 1);
  Message padded = submit_of(1, 3);
  padded.body = Bytes::join(std::vector{padded.body, Bytes::copy_of("x")});
  for (const Message& malformed : {cut, padded}) {
    loads.clear();
    lines.closed.clear();
    lines.time += 1ms;
    send(one, submit_of(0, 1));
    send(one, malformed);
    send(one, submit_of(4, 1));
    send(other, submit_of(5, 1));
    drain();
    EXPECT_THAT(lines.closed, ElementsAre(one));
    EXPECT_THAT(heard_from(one), ElementsAre(0));
    EXPECT_THAT(heard_from(other), ElementsAre(5));
    EXPECT_EQ(row_of(batch(0), 1).modules, select_modules(numbered(5), *settings, 0).value());
    EXPECT_THAT(batch(0).problems, IsEmpty());
  }
  EXPECT_FALSE(porter.on_message(one, submit_of(0, max_submit_decisions + 1)));
  EXPECT_FALSE(porter.on_message(one, {Submit::kind}));
}

TEST_F(Porters, TheEndOfAConnectionIsToldEvenWithoutALeader) {
  porter.run({});
  send(one, submit_of(0, 1));
  send(other, submit_of(1, 1));
  porter.on_close(one);
  EXPECT_EQ(porter.step(), never);
  EXPECT_THAT(heard_from(one), ElementsAre(-1));
  porter.run({.settings = settings});
  drain();
  EXPECT_THAT(heard_from(one), ElementsAre(-1));
  EXPECT_THAT(heard_from(other), ElementsAre(1));
}

TEST_F(Porters, ItsOwnBacklogIsTold) {
  send(one, submit_of(0, 1500));
  lines.time += 300ms;
  drain();
  EXPECT_EQ(loads.at(0).portions.at(0).waited, 300ms);
  EXPECT_EQ(loads.at(0).portions.at(0).next_waited, 300ms);
  EXPECT_EQ(loads.at(1).portions.at(0).next_waited, std::nullopt);
}

TEST_F(Porters, AFewDecisionsAreNoBacklogHoweverSlowlyItRuns) {
  send(one, submit_of(0, 100, RandomModules{600}));
  lines.time += 3s;
  drain();
  EXPECT_EQ(loads.at(0).portions.at(0).waited, 0ms);
  EXPECT_EQ(loads.at(0).portions.at(0).next_waited, 0ms);
}

TEST_F(Porters, ItTellsWhoCrowdsItBeforeThatOneHasToKeepItsDecisions) {
  const Message large = submit_of(0, 2, ActiveModules{std::vector<Hit>(max_hits)});
  for (size_t sent = 0; sent < 56U << 20; sent += large.body.size()) {
    send(one, large);
  }
  send(other, submit_of(0, 1500));
  EXPECT_THAT(lines.paused, IsEmpty());
  drain();
  EXPECT_EQ(loads.at(0).portions.at(0).part.session, one);
  EXPECT_TRUE(loads.at(0).portions.at(0).crowds);
  EXPECT_EQ(loads.at(1).portions.at(0).part.session, other);
  EXPECT_FALSE(loads.at(1).portions.at(0).crowds);
  EXPECT_FALSE(loads.at(loads.size() / 2).portions.at(0).crowds);
}

TEST_F(Porters, WhileTheSequencerStandsStillMemoryIsBoundedAndNobodyIsLate) {
  const Message large = submit_of(0, 4, ActiveModules{std::vector<Hit>(max_hits)});
  size_t sent = 0;
  for (; lines.paused.empty() && sent < 1U << 30; sent += large.body.size()) {
    send(one, large);
    while (porter.step() <= lines.time) {
    }
    lines.time += 5ms;
  }
  send(other, submit_of(0, 1));
  EXPECT_LT(sent, 80U << 20);
  EXPECT_THAT(lines.paused, ElementsAre(one));
  for (const Porter::Load& load : std::exchange(loads, {})) {
    porter.run({.room_taken = load.room, .settings = settings});
  }
  drain();
  EXPECT_EQ(loads.at(0).portions.at(0).waited, 0ms);
  EXPECT_THAT(lines.paused, IsEmpty());
}

}  // namespace
}  // namespace pluck
