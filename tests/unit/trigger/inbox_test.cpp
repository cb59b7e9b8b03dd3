#include "trigger/sequencer/intake/inbox.h"

#include <gmock/gmock.h>

#include <ranges>

#include "trigger/model/candidate.h"
#include "unit/trigger/intake_rig.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Peer one{1};
constexpr Peer other{2};

class Inboxes : public testing::Test {
 protected:
  /// As a Porter would.
  std::weak_ptr<const Batch> add_batch(std::initializer_list<std::pair<Peer, Message>> submits) {
    BatchMaker maker(settings, intake_config, 0, 0);
    for (const auto& [peer, submit] : submits) {
      Submissions submissions = Submissions::of(submit).value();
      EXPECT_TRUE(maker.add(peer, submissions));
    }
    const SharedBatch batch = std::move(maker).finish();
    for (const Batch::Part part : batch->parts) {
      inbox.add({batch, part});
    }
    return batch;
  }

  /// Like the Judge it takes only some rows in a turn.
  void judge(const SharedBatch& batch, std::span<Inbox::Offer> offers) {
    offered.push_back(offers.size());
    for (auto& [part, backlog, work] : offers) {
      EXPECT_FALSE(held.contains(part.session));
      for (const uint32_t end = std::min(part.end, part.begin + 100); part.begin < end; ++part.begin) {
        const uint64_t tag = batch->tags[part.begin];
        EXPECT_EQ(row_of(*batch, part.begin).modules, select_modules(numbered(tag), *settings, 0).value());
        judged[part.session].push_back(tag);
        budget.spend(40);
      }
    }
  }
  SharedBatch no_rows() const {
    return std::make_shared<const Batch>(Batch{.settings = settings, .parts = {{one}}});
  }

  bool step() {
    budget = Budget();
    inbox.review(lines.time, false);
    return inbox.step();
  }
  void drain() {
    while (step()) {
    }
  }

  Lines lines;
  Budget budget;
  std::shared_ptr<const RunSettings> settings = settings_with_seed(1);
  std::set<Peer> held;
  std::map<Peer, std::vector<uint64_t>> judged;
  std::vector<size_t> offered;  ///< How many sessions each turn had.
  Inbox inbox{
      lines,
      intake_config,
      budget,
      {.settings = [this] { return settings; },
       .holds = [this](Peer peer) { return held.contains(peer); },
       .on_batch = std::bind_front(&Inboxes::judge, this),
       .on_command = [this](Peer /*peer*/, const Command& /*command*/) { settings = settings_with_seed(2); },
       .on_malformed = [this](Peer peer) { lines.close(peer); }}};
};

TEST_F(Inboxes, AHugeSenderDoesNotDelayTheRestOfItsBatch) {
  add_batch({{one, submit_of(0, 1000)}, {other, submit_of(0, 1)}});
  EXPECT_TRUE(step());
  EXPECT_THAT(judged[other], ElementsAre(0));
  EXPECT_LE(judged[one].size(), 300);
}

TEST_F(Inboxes, BatchesStayWholeUnderABacklogThatTheSessionsShare) {
  for (uint64_t number = 0; number < 70; ++number) {
    const auto part = [&](uint64_t step) {
      return std::pair(Peer{(number + step) % 7}, submit_of(0, 1 + (number * 5 + step) % 9));
    };
    add_batch({part(0), part(1), part(3)});
    lines.time += 1ms;
  }
  drain();
  EXPECT_EQ(offered, std::vector<size_t>(70, 3));
}

TEST_F(Inboxes, ASessionThatAsksForMoreGetsNoMoreByBeingInTheSameBatches) {
  for (int count = 0; count < 400; ++count) {
    add_batch({{one, submit_of(0, 50)}, {other, submit_of(0, 10)}});
    lines.time += 1ms;
  }
  while (judged[other].size() < 3000) {
    step();
  }
  EXPECT_NEAR(judged[one].size(), judged[other].size(), 600);
  add_batch({{Peer{3}, submit_of(0, 1)}});
  step();
  EXPECT_THAT(judged[Peer{3}], ElementsAre(0));
}

TEST_F(Inboxes, RowsThatANewRunOvertakesAreSelectedAgainInTheirOrder) {
  ASSERT_TRUE(inbox.add(one, submit_of(0, 2500)));
  add_batch({{one, submit_of(2500, 500)}, {other, submit_of(0, 500)}});
  step();
  ASSERT_TRUE(inbox.add(Peer{3}, message_of(Command{})));
  drain();
  EXPECT_EQ(settings->selection.seed, 2);
  EXPECT_TRUE(std::ranges::equal(judged[one], std::views::iota(0U, 3000U)));
  EXPECT_TRUE(std::ranges::equal(judged[other], std::views::iota(0U, 500U)));
}

TEST_F(Inboxes, ALaggardHoldsUpNobodyAndLetsGoOfTheBatch) {
  held = {one};
  const std::weak_ptr<const Batch> batch = add_batch({{one, submit_of(7, 2)}, {other, submit_of(0, 1000)}});
  drain();
  EXPECT_EQ(judged[other].size(), 1000);
  lines.time += 2s;
  drain();
  EXPECT_TRUE(batch.expired());
  EXPECT_THAT(judged[one], IsEmpty());
  EXPECT_EQ(inbox.backlog_of(one).delay, 2s);
  held.clear();
  drain();
  EXPECT_THAT(judged[one], ElementsAre(7, 8));
}

TEST_F(Inboxes, ABacklogWithThePorterCountsThoughNothingWaitsHere) {
  const auto add = [&](std::optional<Duration> next_waited) {
    inbox.add({no_rows(), {one}, 400ms, next_waited});
    inbox.review(lines.time, false);
    EXPECT_EQ(inbox.backlog_of(one).delay, 400ms);
    drain();
  };
  add(300ms);
  EXPECT_EQ(inbox.backlog_of(one).delay, 300ms);
  add(std::nullopt);
  EXPECT_EQ(inbox.backlog_of(one).delay, 0ms);
}

TEST_F(Inboxes, ASessionThatCrowdsItsPorterCrowdsOnceTheLeaderHasHadTimeToCatchUp) {
  const auto add = [&](bool crowds) {
    inbox.add({no_rows(), {one}, 0ms, 0ms, crowds});
    drain();
  };
  for (const bool is_held_up : {false, true}) {
    inbox.review(lines.time, is_held_up);
    lines.time += 1s;
    add(true);
    EXPECT_FALSE(inbox.backlog_of(one).crowds);
    lines.time += 2s;
    add(true);
    EXPECT_TRUE(inbox.backlog_of(one).crowds);
  }
  add(false);
  EXPECT_FALSE(inbox.backlog_of(one).crowds);
}

TEST_F(Inboxes, TwoSecondsOfOneMegahertzDoNotCrowdItButThereIsAnEnd) {
  BatchMaker maker(settings, intake_config, 0, 0);
  Submissions submissions = Submissions::of(submit_of(0, 1000, RandomModules{4})).value();
  ASSERT_TRUE(maker.add(one, submissions));
  const SharedBatch batch = std::move(maker).finish();
  const auto add = [&](Duration length) {
    for (; length > 0ms; length -= 1ms) {
      inbox.add({batch, batch->parts.front()});
    }
  };
  add(2s);
  EXPECT_FALSE(inbox.backlog_of(one).crowds);
  add(3s);
  add_batch({{other, submit_of(0, 1)}});
  EXPECT_TRUE(inbox.backlog_of(one).crowds);
  EXPECT_FALSE(inbox.backlog_of(other).crowds);
  EXPECT_THAT(lines.paused, ElementsAre(one));
  inbox.on_close(one);
  drain();
  EXPECT_THAT(lines.paused, IsEmpty());
}

TEST_F(Inboxes, ABacklogKeepsNoLongListsOfModules) {
  std::vector<std::weak_ptr<const Batch>> batches;
  while (batches.size() < 2000) {
    batches.push_back(add_batch({{one, submit_of(0, 14, RandomModules{600})}}));
  }
  EXPECT_LT(std::ranges::count(batches, false, &std::weak_ptr<const Batch>::expired), 500);
}

TEST_F(Inboxes, AMalformedFirstSubmitEndsItsSession) {
  Message cut = submit_of(0, 3);
  cut.body = cut.body.slice(0, cut.body.size() - 1);
  ASSERT_TRUE(inbox.add(one, cut));
  drain();
  EXPECT_THAT(lines.closed, ElementsAre(one));
  EXPECT_THAT(judged, IsEmpty());
}

}  // namespace
}  // namespace pluck
