#include "trigger/shard/dispatch/retries.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr ModuleId first{0};
constexpr ModuleId second{1};
using Ends = std::vector<int64_t>;

RangeSet<LinkId> links(uint32_t begin, uint32_t end) {
  return {{{LinkId{begin}, LinkId{end}}}};
}

/// Two modules of four links. Each pair of links has a readout node, and a sample is taken each microsecond.
class RetriesTest : public testing::Test {
 protected:
  /// A job for one sample of both modules.
  Order order(int64_t end) {
    const std::vector<SampleRange> ranges{{SampleIndex{end - 1}, SampleIndex{end}}};
    return {.job = {.wanted = {{first, ranges}, {second, ranges}}}, .task = ++tasks_, .ripe_at = now_};
  }
  /// A builder defers the first node's links.
  std::vector<ModuleId> defer(int64_t end) {
    Order deferred = order(end);
    retries_.note_deferred(deferred, links(0, 2));
    return retries_.add(std::move(deferred)).modules;
  }
  /// The first node answers that its first link has got this far.
  void catch_up(int64_t end) {
    const DetectorTime clock{now_.time_since_epoch()};
    readouts_[0].last = {.clock = clock,
                         .modules = {{first, config_.detector.sample_from(clock)}},
                         .links = {{LinkId{0}, SampleIndex{end}}}};
    ++readouts_[0].answers;
  }
  Ends take_due() {
    lags_.review(excluded_);
    Ends ends;
    while (std::optional<Order> due = retries_.take_due(now_)) {
      ends.push_back(due->job.wanted.front().ranges.front().end.value);
      last_ = std::move(*due);
    }
    return ends;
  }

  Config config_{
      .detector = {2, 4, 1, 1us}, .buffer = 2s, .nodes = sim_nodes({{Role::link, 4}, {Role::readout, 4}})};
  std::vector<ReadoutState> readouts_{4};
  RangeSet<LinkId> excluded_;
  LagWatch lags_{config_, readouts_};
  Retries retries_{config_, lags_};
  Instant now_{1s};
  TaskNumber tasks_;
  Order last_;
};

TEST_F(RetriesTest, OnlyTheDeferredLinksAreFetchedAgain) {
  EXPECT_EQ(defer(100), std::vector{first});
  catch_up(100);
  ASSERT_EQ(take_due(), Ends{100});
  EXPECT_EQ(last_.job.only, links(0, 2));
  EXPECT_EQ(last_.job.wanted.size(), 1);
  EXPECT_EQ(last_.bytes, 2 * config_.detector.sample_bytes());
}

TEST_F(RetriesTest, ALaggingLinkHoldsBackOnlyWhatItCannotAnswer) {
  defer(300);
  defer(100);
  EXPECT_EQ(take_due(), Ends{});
  catch_up(299);
  EXPECT_EQ(take_due(), Ends{100});
}

TEST_F(RetriesTest, LaterJobsLeaveOutTheLinksUntilTheyHaveCaughtUp) {
  defer(100);
  Order later = order(2'000'000);
  ASSERT_TRUE(retries_.leave_out_links_behind(later));
  EXPECT_EQ(later.job.only, links(2, 8));
  EXPECT_EQ(later.missing, links(0, 2));

  catch_up(1'000'000);
  take_due();
  later = order(2'000'000);
  ASSERT_TRUE(retries_.leave_out_links_behind(later));
  EXPECT_TRUE(later.job.only.empty() && later.missing.empty());
}

TEST_F(RetriesTest, ExcludingTheLinkThatLagsFreesItsJobs) {
  defer(300);
  catch_up(100);
  EXPECT_EQ(take_due(), Ends{});
  excluded_ = links(0, 1);
  EXPECT_EQ(take_due(), Ends{300});
}

TEST_F(RetriesTest, ExcludingTheLinksOfASilentNodeFreesItsJobs) {
  defer(300);
  excluded_ = links(0, 1);
  EXPECT_EQ(take_due(), Ends{});
  excluded_ = links(0, 2);
  EXPECT_EQ(take_due(), Ends{300});
}

TEST_F(RetriesTest, AnOverdueJobWaitsOnlyForAnAnswer) {
  defer(300);
  now_ += 13s;
  ASSERT_EQ(take_due(), Ends{300});
  EXPECT_TRUE(last_.job.overdue.contains(SampleIndex{300}));
  ASSERT_FALSE(retries_.leave_out_links_behind(last_));
  retries_.add(last_);
  EXPECT_EQ(take_due(), Ends{});
  catch_up(100);
  EXPECT_EQ(take_due(), Ends{300});
  EXPECT_TRUE(retries_.leave_out_links_behind(last_));
}

}  // namespace
}  // namespace pluck
