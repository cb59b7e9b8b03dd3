#include "builder/cap.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace pluck {
namespace {

constexpr uint64_t request_bytes = 32U << 10;
constexpr uint64_t shallow_queue = 256'000;
constexpr Duration tick = 10us;
constexpr JobClass first_class = all_classes.front();
constexpr JobClass bulk_class = all_classes.back();

std::vector<Cap::Loan> take_all(Cap& cap, JobClass job_class, uint64_t bytes = request_bytes) {
  std::vector<Cap::Loan> loans;
  while (cap.allows(job_class, bytes)) {
    loans.push_back(cap.lend(job_class, bytes));
  }
  return loans;
}

/// Sources that answer after a round trip, and a switch port that passes their replies on at a fixed rate.
class Path {
 public:
  Path(double bytes_per_second, Duration round_trip, uint64_t fixed_cap = 0)
      : cap(fixed_cap), round_trip_(round_trip), rate_(bytes_per_second) {}

  /// Asks for all that the cap allows. Returns the part of the port's rate that was used.
  double pull_for(Duration length) {
    const uint64_t before = replies;
    for (const Instant end = now_ + length; now_ < end; now_ += tick) {
      deliver();
      wanted_ += now_.time_since_epoch() % burst_interval == 0ns ? requests_per_burst : 0;
      for (; wanted_ > 0 && cap.allows(job_class, request_bytes); --wanted_) {
        send({now_, now_ + round_trip_ + jitter * static_cast<int64_t>(dice_() % 100) / 100,
              cap.lend(job_class, request_bytes)});
      }
    }
    return static_cast<double>((replies - before) * request_bytes) / (rate_ * seconds(length));
  }

  Cap cap;
  JobClass job_class = first_class;
  /// By default there is always more to ask for.
  uint64_t requests_per_burst = 1000;
  Duration burst_interval = tick;
  /// Sources answer only at multiples of this, as when they wait for their links or a processor.
  Duration bunching = tick;
  /// Each reply takes up to this much longer.
  Duration jitter{};
  /// A reply that finds the queue full is lost, and comes again a round trip later.
  uint64_t queue_capacity = UINT64_MAX;
  uint64_t longest_queue = 0;
  uint64_t replies = 0;
  uint64_t losses = 0;

 private:
  struct Reply {
    Instant asked;
    Instant due;
    Cap::Loan loan;
  };

  void send(Reply reply) {
    const auto place = std::ranges::upper_bound(coming_, reply.due, {}, &Reply::due);
    coming_.insert(place, std::move(reply));
  }

  void enqueue(Reply reply) {
    if ((queue_.size() + 1) * request_bytes > queue_capacity) {
      ++losses;
      send({reply.asked, now_ + round_trip_, std::move(reply.loan)});
      return;
    }
    reply.due = port_free_ = std::max(port_free_, now_) + Duration{std::llround(1e9 * request_bytes / rate_)};
    queue_.push_back(std::move(reply));
  }

  void deliver() {
    while (!coming_.empty() && coming_.front().due <= now_ - now_.time_since_epoch() % bunching) {
      Reply reply = std::move(coming_.front());
      coming_.pop_front();
      enqueue(std::move(reply));
    }
    longest_queue = std::max(longest_queue, queue_.size() * request_bytes);
    for (; !queue_.empty() && queue_.front().due <= now_; queue_.pop_front()) {
      cap.on_reply({request_bytes, now_ - queue_.front().asked, round_trip_});
      ++replies;
    }
  }

  Duration round_trip_;
  double rate_;
  uint64_t wanted_ = 0;
  std::minstd_rand dice_;
  Instant now_;
  Instant port_free_;
  std::deque<Reply> coming_;
  std::deque<Reply> queue_;
};

TEST(Cap, FillsAShortPathWithoutOverflowingAShallowQueue) {
  for (const double rate : {2.5e6, 25e6, 300e6, 1250e6}) {
    SCOPED_TRACE(rate);
    Path path(rate, 50us);
    EXPECT_GT(path.pull_for(1s), 0.95);
    EXPECT_LE(path.longest_queue, shallow_queue);
  }
}

TEST(Cap, SourcesThatStallAndAnswerTogetherOverflowNothing) {
  Path path(25e6, 100us);
  path.bunching = 10ms;
  path.pull_for(5s);
  EXPECT_LE(path.longest_queue, shallow_queue);
}

TEST(Cap, UnevenRepliesOnALongPathOverflowNothing) {
  for (const double rate : {25e6, 300e6}) {
    for (const Duration bunching : {tick, Duration(5ms)}) {
      Path path(rate, 3ms);
      path.jitter = 10ms;
      path.bunching = bunching;
      path.queue_capacity = shallow_queue;
      while (path.replies < 40'000) {
        path.pull_for(1s);
      }
      EXPECT_EQ(path.losses, 0) << rate << " B/s, in bunches of " << bunching.count() << " ns";
    }
  }
}

TEST(Cap, ASteadyLoadOnALongPathOverflowsNothing) {
  for (const double rate : {10e6, 25e6, 300e6}) {
    for (const Duration round_trip : {600us, 3000us}) {
      Path path(rate, round_trip);
      path.queue_capacity = shallow_queue;
      EXPECT_GT(path.pull_for(10s) * rate, std::min(0.95 * rate, 40e6))
          << rate << " B/s, " << round_trip.count() << " ns";
      EXPECT_EQ(path.losses, 0) << rate << " B/s, " << round_trip.count() << " ns";
    }
  }
}

TEST(Cap, BurstsOnALongPathOverflowNothing) {
  for (const JobClass job_class : all_classes) {
    for (const uint64_t requests : {5, 20, 200}) {
      Path path(25e6, 3ms);
      path.job_class = job_class;
      path.queue_capacity = shallow_queue;
      path.jitter = 1ms;
      path.requests_per_burst = requests;
      path.burst_interval = static_cast<int64_t>(requests) * 2600us;
      EXPECT_GT(path.pull_for(10s), 0.48);
      EXPECT_EQ(path.losses, 0) << "class " << static_cast<int>(job_class) << ", bursts of " << requests;
    }
  }
}

TEST(Cap, LosesNothingInBurstsOnAFastLongPath) {
  Path path(300e6, 3ms);
  path.jitter = 1ms;
  path.queue_capacity = shallow_queue;
  path.requests_per_burst = 200;
  path.burst_interval = 50ms;
  path.pull_for(10s);
  EXPECT_EQ(path.losses, 0);
}

TEST(Cap, AConfiguredOneFillsALongPath) {
  for (const double rate : {25e6, 300e6, 1250e6}) {
    for (const Duration round_trip : {500us, 3000us}) {
      Path path(rate, round_trip, Cap::most);
      path.pull_for(2s);
      EXPECT_GT(path.pull_for(500ms), 0.95) << rate << " B/s, " << round_trip.count() << " ns";
    }
  }
}

TEST(Cap, ASlowPortEarnsNoMoreThanAShallowQueueHolds) {
  Path path(2.5e6, 3ms);
  path.jitter = 100ms;
  path.pull_for(20s);
  EXPECT_LT(path.cap.bytes(), 200'000);
}

TEST(Cap, BulkRequestsLeaveMostOfItToOthers) {
  Cap cap(0);
  const std::vector<Cap::Loan> bulk = take_all(cap, bulk_class);
  EXPECT_GT(take_all(cap, first_class).size(), bulk.size());
}

TEST(Cap, BulkRequestsFillAFastShortPath) {
  Path path(1250e6, 50us);
  path.job_class = bulk_class;
  EXPECT_GT(path.pull_for(100ms), 0.95);
  EXPECT_LE(path.longest_queue, Cap::least);
}

TEST(Cap, BulkRequestsLeaveMostOfASlowShortPathToOthers) {
  Path path(25e6, 50us);
  path.job_class = bulk_class;
  path.pull_for(1s);
  EXPECT_EQ(path.longest_queue, request_bytes);
}

TEST(Cap, GrowsWithoutANetworkUntilOneIsUsedToo) {
  Cap cap(0);
  for (int reply = 0; reply < 2000; ++reply) {
    const std::vector<Cap::Loan> loans = take_all(cap, bulk_class);
    cap.on_reply({request_bytes, 2ms});
  }
  EXPECT_EQ(cap.bytes(), Cap::most);
  cap.on_reply({request_bytes, 2ms, 50us});
  cap.on_reply({request_bytes, 2ms});
  EXPECT_EQ(cap.bytes(), Cap::least);
}

TEST(Cap, NoClassStarves) {
  Cap cap(0);
  const std::vector<Cap::Loan> others = take_all(cap, first_class);
  for (const JobClass job_class : std::span(all_classes).subspan(1)) {
    EXPECT_EQ(take_all(cap, job_class).size(), 1);
    EXPECT_GE(take_all(cap, job_class, 700).size(), 30);
  }
}

TEST(Cap, AConfiguredOneIsKept) {
  Path path(300e6, 3ms, 2 * request_bytes);
  EXPECT_LT(path.pull_for(500ms), 0.1);
  EXPECT_EQ(path.longest_queue, 2 * request_bytes);
}

}  // namespace
}  // namespace pluck
