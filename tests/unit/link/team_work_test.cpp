#include "link/team_work.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <latch>
#include <mutex>
#include <set>
#include <thread>

namespace pluck {
namespace {

RC_GTEST_PROP(TeamPace, AThreadAloneCallsForHelpExactlyWhenItHasBeenBehindTooLong, ()) {
  Instant now{};
  TeamPace pace(true, now);
  Duration behind{};
  for (int round = 0; round < 200 && behind < TeamPace::longest_backlog; ++round) {
    const Duration took = *rc::gen::inRange(0, 4000) * 1us;
    const bool has_more = *rc::gen::inRange(0, 4) > 0;
    behind = has_more ? behind + took : 0ns;
    RC_ASSERT(pace.should_change(has_more, now += took) == (behind >= TeamPace::longest_backlog));
  }
}

TEST(TeamPace, HelpersStayForAWhileAndUntilTheBacklogIsGone) {
  TeamPace pace(false, Instant{});
  EXPECT_FALSE(pace.should_change(false, Instant{TeamPace::time_apart - 1ms}));
  EXPECT_FALSE(pace.should_change(true, Instant{TeamPace::time_apart}));
  EXPECT_TRUE(pace.should_change(false, Instant{TeamPace::time_apart}));
}

TEST(TeamWork, ATeamThatFallsBehindGivesEachMemberAThread) {
  std::mutex mutex;
  std::multiset<std::pair<size_t, size_t>> shares;
  std::set<std::thread::id> threads;
  std::latch at_work(3);
  const MembersWork work = [&](Range<size_t> members, const GoOn& go_on) {
    {
      const std::lock_guard lock(mutex);
      shares.emplace(members.begin, members.end);
      threads.insert(std::this_thread::get_id());
    }
    at_work.count_down(members.size() == 1 ? 1 : 0);
    while (go_on(true)) {
      std::this_thread::sleep_for(1ms);
    }
  };
  {
    const std::jthread team([&](const std::stop_token& stop) { work_as_team({4, 7}, work, stop); });
    at_work.wait();
  }
  EXPECT_EQ(shares, (decltype(shares){{4, 7}, {4, 5}, {5, 6}, {6, 7}}));
  EXPECT_EQ(threads.size(), 3);
}

TEST(TeamWork, ATeamThatGetsNoThreadsGoesOnAlone) {
  pthread_attr_t attributes{};
  size_t usual_stack = 0;
  ASSERT_EQ(::pthread_getattr_default_np(&attributes), 0);
  ::pthread_attr_getstacksize(&attributes, &usual_stack);
  const auto set_stack = [&](size_t bytes) {
    ::pthread_attr_setstacksize(&attributes, bytes);
    ::pthread_setattr_default_np(&attributes);
  };
  std::stop_source stop;
  std::atomic<int> turns = 0;
  const MembersWork work = [&](Range<size_t> members, const GoOn& go_on) {
    EXPECT_EQ(members, (Range<size_t>{4, 7}));
    if (++turns == 2) {
      stop.request_stop();
    }
    while (go_on(true)) {
      std::this_thread::sleep_for(1ms);
    }
  };
  set_stack(size_t{1} << 60);
  work_as_team({4, 7}, work, stop.get_token());
  set_stack(usual_stack);
  ::pthread_attr_destroy(&attributes);
  EXPECT_EQ(turns, 2);
}

}  // namespace
}  // namespace pluck
