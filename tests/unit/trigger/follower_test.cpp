#include "trigger/election/follower.h"

#include <gtest/gtest.h>

#include "support/fake_log.h"

namespace pluck {
namespace {

/// Each page accepts a trigger that stays unsaved, so a fresh ledger needs all of them.
class FollowerTest : public testing::Test {
 protected:
  void write(uint64_t pages) {
    for (uint64_t page = 0; page < pages; ++page) {
      log_.write({.accepted = {FakeLog::accepted(++accepted_, samples(0, 10))}});
    }
  }

  /// Returns how many reads it took.
  uint64_t catch_up() {
    const uint64_t before = log_.blobs.reads;
    while (!follower_.advance_to(log_.head, now_) && log_.blobs.serve_round()) {
    }
    EXPECT_EQ(follower_.ledger().head, log_.head);
    return log_.blobs.reads - before;
  }

  FakeLog log_;
  Config config_{.detector = FakeLog::detector, .buffer = 70s};
  std::optional<std::vector<std::function<void()>>> put_off_;  ///< The workers' queue, if there is one.
  Follower follower_{log_.blobs, config_, [this](Worker /*worker*/, const std::function<void()>& work) {
                       put_off_ ? put_off_->push_back(work) : work();
                     }};
  uint64_t accepted_ = 0;
  Instant now_{1h};
};

TEST_F(FollowerTest, ALedgerThatIsFarBehindIsKeptIfAFreshOneTakesMorePages) {
  write(5000);
  catch_up();
  write(4500);
  EXPECT_LT(catch_up(), accepted_);
  Ledger ledger = follower_.take_ledger();
  for (uint64_t number = 1; number <= accepted_; ++number) {
    ASSERT_TRUE(ledger.unsaved.find(trigger_id(FakeLog::run, number)));
  }
}

TEST_F(FollowerTest, PagesAndHolesCountInTheirOrderHoweverTheWorkersFinish) {
  write(1);
  catch_up();
  for (uint64_t page = 0; page < 40; ++page) {
    log_.write({.accepted = {FakeLog::accepted(accepted_ + 1, samples(0, 10))},
                .saved = {FakeLog::saved(accepted_)}});
    ++accepted_;
    if (page == 20) {
      log_.blobs.lost.insert(log_.head.id);
    }
  }
  put_off_.emplace();
  size_t most_at_once = 0;
  while (!follower_.advance_to(log_.head, now_)) {
    ASSERT_FALSE(follower_.error());
    if (!log_.blobs.serve_round()) {
      ASSERT_FALSE(put_off_->empty());
      most_at_once = std::max(most_at_once, put_off_->size());
      put_off_->back()();
      put_off_->pop_back();
    }
  }
  EXPECT_GT(most_at_once, 4);
  Ledger ledger = follower_.take_ledger();
  EXPECT_TRUE(ledger.has_holes);
  ASSERT_TRUE(ledger.unsaved.first());
  EXPECT_EQ(ledger.unsaved.first()->id, trigger_id(FakeLog::run, accepted_));
}

/// Their times are recent, as they are after a clock has been set back.
TEST_F(FollowerTest, FreedPagesAreNotReadAndTheirDecisionsAreNotTakenForNew) {
  write(3);
  catch_up();
  const Accepted freed = FakeLog::accepted(++accepted_, samples(5'000'000, 5'000'010));
  log_.write({.accepted = {freed}});
  for (const LabelledBlob& page : log_.blobs.pages) {
    log_.blobs.blobs[page.ref.id] = {};
  }
  log_.first_page = log_.blobs.pages.back().label.page + 1;
  write(20);
  catch_up();
  Ledger ledger = follower_.take_ledger();
  EXPECT_FALSE(ledger.has_holes);
  EXPECT_FALSE(ledger.keys.rules_out(DecisionId::of(freed.decision)));
  EXPECT_TRUE(
      ledger.keys.rules_out(DecisionId::of(FakeLog::accepted(0, samples(9'000'000, 9'000'010)).decision)));
}

TEST_F(FollowerTest, OneThatKeptUpWithAnEmptyLogStillDoesWhileItReadsTheFirstPages) {
  EXPECT_TRUE(follower_.advance_to(std::nullopt, now_));
  write(3);
  while (!follower_.advance_to(log_.head, now_)) {
    ASSERT_TRUE(follower_.keeps_up(now_));
    ASSERT_TRUE(log_.blobs.serve_round());
  }
}

TEST_F(FollowerTest, ItDoesNotKeepUpByReachingAHeadThatIsLongOutOfDate) {
  write(10);
  EXPECT_FALSE(follower_.keeps_up(now_));
  const BlobRef first_head = log_.head;
  EXPECT_FALSE(follower_.advance_to(first_head, now_));
  write(10);
  now_ += 30s;
  while (follower_.ledger().head != first_head && log_.blobs.serve_round()) {
    follower_.advance_to(log_.head, now_);
  }
  EXPECT_FALSE(follower_.keeps_up(now_));
  catch_up();
  EXPECT_TRUE(follower_.keeps_up(now_));
}

}  // namespace
}  // namespace pluck
