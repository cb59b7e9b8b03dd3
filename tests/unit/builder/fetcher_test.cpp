#include "builder/fetcher.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr uint64_t shallow_queue = 256'000;
constexpr Duration tick = 50us;

/// A builder's port on a switch, and behind it readout nodes that answer at once. Each has one module with
/// samples of 8 bytes that do not shrink. The first `on_own_host` of them answer without crossing the
/// network, and the first `with_builders` have builders of their own.
class Port final : public World {
 public:
  Port(uint32_t readouts, double bytes_per_second, uint32_t on_own_host = 0, uint32_t with_builders = 0)
      : config_{.detector = {readouts, 1, 4, 1us},
                .nodes = place_nodes(readouts, on_own_host, with_builders)},
        rate_(bytes_per_second),
        readouts_(*this, config_.nodes_of(Role::readout), {}),
        fetcher(*this, config_, config_.nodes.back(), readouts_) {}

  JobNumber fetch(JobClass job_class, uint32_t modules, int64_t bytes_of_each) {
    Job job{.number = ++last_job_, .job_class = job_class};
    for (ModuleId module; module.value < modules; ++module) {
      job.wanted.push_back({module, {{SampleIndex{0}, SampleIndex{bytes_of_each / 8}}}});
    }
    fetcher.fetch(std::make_shared<PackDraft>(job, config_.detector, [this](PackDraft& draft) {
      finished[draft.job().number] = draft.finish().outcome.part;
    }));
    return job.number;
  }

  void run_for(Duration length) {
    for (const Instant end = now_ + length; now_ < end; now_ += tick) {
      for (const Reply& reply : std::exchange(loopback_, {})) {
        EXPECT_TRUE(fetcher.on_message(reply.peer.value, reply.message));
      }
      for (; !uplink_.empty() && uplink_.front().through_at <= now_; uplink_.pop_front()) {
        enter_port(std::move(uplink_.front()), now_ + writing_ + round_trip);
      }
      for (; !sending_.empty() && sending_.begin()->first <= now_; sending_.erase(sending_.begin())) {
        enter_port(std::move(sending_.begin()->second), sending_.begin()->first);
      }
      for (; !queue_.empty() && queue_.front().through_at <= now_; queue_.pop_front()) {
        EXPECT_TRUE(fetcher.on_message(queue_.front().peer.value, queue_.front().message));
      }
      fetcher.step();
      for (const Peer peer : std::exchange(closing_, {})) {
        std::erase_if(queue_, [&](const Reply& reply) { return reply.peer == peer; });
        std::erase_if(uplink_, [&](const Reply& reply) { return reply.peer == peer; });
        readouts_.on_close(peer.value);
        fetcher.on_close(peer.value);
      }
      now_ += std::exchange(writing_, {});
    }
  }

  /// Everything stands still, the port too.
  void freeze_for(Duration length) {
    now_ += length;
    free_at_ += length;
    for (Reply& reply : queue_) {
      reply.through_at += length;
    }
  }

  Instant now() const override { return now_; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return dice_(); }
  void keep_open(Peer /*dialled*/) override {}
  /// There is one connection to each node.
  bool is_open(Peer peer) const override { return peer.value < peers_per_line && !closed.contains(peer); }
  void close(Peer peer) override {
    closed.insert(peer);
    closing_.push_back(peer);
  }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
  std::optional<TcpCounters> counters(Peer peer) const override {
    return TcpCounters{.least_round_trip = is_on_own_host(peer) ? tick : round_trip};
  }

  void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> /*payload*/) override {
    writing_ += time_to_write;
    if (!silent.contains(peer)) {
      dispatch<Fetch>(Message{kind, std::move(body)}, [&](const Fetch& fetch) { answer(peer, fetch); });
    }
  }

 private:
  bool is_on_own_host(Peer peer) const { return config_.nodes[peer.value].host == config_.nodes.back().host; }

  struct Reply {
    Peer peer;
    Message message;
    Instant through_at;
  };

  static std::vector<Node> place_nodes(uint32_t readouts, uint32_t on_own_host, uint32_t with_builders) {
    std::vector<Node> nodes = sim_nodes({{Role::readout, readouts}, {Role::builder, 1 + with_builders}});
    for (uint32_t index = 0; index < with_builders; ++index) {
      nodes[readouts + index].host = nodes[index].host;
    }
    for (Node& node : std::span(nodes).first(on_own_host)) {
      node.host = nodes.back().host;
    }
    return nodes;
  }

  void answer(Peer peer, const Fetch& fetch) {
    Fetched reply{fetch.request};
    std::vector<Bytes> payload;
    for (const Piece& piece : fetch.pieces) {
      const Bytes& bytes =
          payload.emplace_back(Bytes::copy_of(std::string(piece.full_bytes(config_.detector), 'x')));
      PieceContents& contents = reply.pieces.emplace_back().emplace();
      contents.size = bytes.size();
      contents.checksum = piece_checksum(piece, {}, bytes.view());
      if (fetch.delivery == Delivery::compressed) {
        reply.stored_sizes.push_back(bytes.size());
      }
    }
    Reply sent{peer, {Fetched::kind, encode(reply, newest_version), Bytes::join(payload)}};
    if (is_on_own_host(peer)) {
      loopback_.push_back(std::move(sent));
    } else if (narrow.contains(peer)) {
      sent.through_at = (uplink_.empty() ? now_ : uplink_.back().through_at) + time_for(sent, narrow_rate);
      uplink_.push_back(std::move(sent));
    } else if (source_rate > 0) {
      Instant ready = now_ + round_trip;
      ready += stutter > 0ns ? stutter - ready.time_since_epoch() % stutter : 0ns;
      Instant& sent_at = source_free_at_[peer];
      sent_at = std::max(sent_at, ready) + time_for(sent, source_rate);
      sending_.emplace(sent_at, std::move(sent));
    } else {
      enter_port(std::move(sent), now_ + writing_ + round_trip);
    }
  }

  static Duration time_for(const Reply& reply, double rate) {
    return Duration{std::llround(1e9 * static_cast<double>(reply.message.payload.size()) / rate)};
  }

  void enter_port(Reply reply, Instant arrival) {
    reply.through_at = free_at_ = std::max(free_at_, arrival) + time_for(reply, rate_);
    longest_queue = std::max(longest_queue, static_cast<uint64_t>(seconds(free_at_ - arrival) * rate_));
    queue_.push_back(std::move(reply));
  }

  Config config_;
  double rate_;
  std::minstd_rand dice_;
  Instant now_{1h};
  Duration writing_{};
  Instant free_at_;
  std::vector<Reply> loopback_;
  std::deque<Reply> uplink_;
  std::multimap<Instant, Reply> sending_;
  std::map<Peer, Instant> source_free_at_;
  std::deque<Reply> queue_;
  std::vector<Peer> closing_;
  JobNumber last_job_;
  Dialler readouts_;

 public:
  Fetcher fetcher;
  /// For each request. The builder reads nothing meanwhile.
  Duration time_to_write{};
  Duration round_trip{};
  /// If set, each source sends through a port of its own at this rate.
  double source_rate = 0;
  /// Such sources then work only at multiples of this, and all at the same moment.
  Duration stutter{};
  std::set<Peer> silent;
  /// Sources that share an uplink of `narrow_rate` bytes a second.
  std::set<Peer> narrow;
  double narrow_rate = 0;
  std::set<Peer> closed;
  std::map<JobNumber, Part> finished;
  uint64_t longest_queue = 0;
};

TEST(Fetcher, AFloodBehindASlowPortOverflowsNothingAndLetsALargeJobThrough) {
  for (const double rate : {1e6, 2.5e6}) {
    SCOPED_TRACE(rate);
    Port port(20, rate);
    for (int job = 0; job < 60; ++job) {
      port.fetch(JobClass::normal, 10, 16'000);
    }
    port.run_for(200ms);
    const JobNumber large = port.fetch(JobClass::bulk, 20, 16'000);
    port.run_for(3s);
    EXPECT_LE(port.longest_queue, shallow_queue * 3 / 4);
    EXPECT_TRUE(port.closed.empty());
    EXPECT_TRUE(port.finished.contains(large));
    EXPECT_LT(port.finished.size(), 60);
  }
}

TEST(Fetcher, SilentSourcesHoldNoneOfTheCapAndAreHandedBack) {
  Port port(20, 25e6);
  for (Peer peer{10}; peer < Peer{20}; ++peer) {
    port.silent.insert(peer);
  }
  const JobNumber touched = port.fetch(JobClass::normal, 20, 32'000);
  const JobNumber untouched = port.fetch(JobClass::normal, 10, 32'000);
  port.run_for(400ms);
  EXPECT_TRUE(port.finished.contains(untouched));
  EXPECT_TRUE(port.closed.empty());
  port.run_for(500ms);
  EXPECT_EQ(port.closed, port.silent);
  EXPECT_EQ(length_of(port.finished.at(touched).deferred), 10);
}

TEST(Fetcher, ABacklogAtItsOwnPortCostsNoSourceItsConnection) {
  for (const int64_t bytes : {1'000, 16'000, 200'000}) {
    SCOPED_TRACE(bytes);
    Port port(10, 2.5e6);
    for (int64_t job = 0; job < 1'000'000 / bytes; ++job) {
      port.fetch(JobClass::bulk, 10, bytes);
    }
    port.run_for(8s);
    EXPECT_EQ(port.finished.size(), 1'000'000 / bytes);
    EXPECT_TRUE(port.closed.empty());
  }
}

TEST(Fetcher, ASourceBehindANarrowUplinkHoldsUpNoOthers) {
  Port port(10, 125e6);
  port.narrow = {Peer{9}};
  port.narrow_rate = 2e5;
  for (int job = 0; job < 20; ++job) {
    port.fetch(JobClass::bulk, 10, 32'000);
  }
  port.run_for(100ms);
  const JobNumber bystander = port.fetch(JobClass::normal, 9, 32'000);
  port.run_for(10ms);
  EXPECT_TRUE(port.finished.contains(bystander));
}

TEST(Fetcher, BlamesNoSourceForAFreezeOfItsOwn) {
  Port port(20, 2.5e6);
  const JobNumber job = port.fetch(JobClass::normal, 20, 16'000);
  port.run_for(30ms);
  port.freeze_for(1s);
  port.run_for(1s);
  EXPECT_TRUE(port.closed.empty());
  EXPECT_TRUE(port.finished.at(job).deferred.empty());
  EXPECT_LE(port.longest_queue, shallow_queue * 3 / 4);
}

TEST(Fetcher, TheTimeToWriteManyRequestsIsNotTakenForALongPath) {
  Port port(150, 22e6);
  port.time_to_write = 30us;
  const uint64_t on_a_short_path = port.fetcher.cap_bytes();
  for (int job = 0; job < 100; ++job) {
    port.fetch(JobClass::normal, 150, 1000);
    port.run_for(20ms);
    ASSERT_LT(port.fetcher.cap_bytes(), on_a_short_path + 16'000);
  }
}

TEST(Fetcher, ALongPathDoesNotRaiseTheCap) {
  Port port(20, 125e6);
  port.round_trip = 3ms;
  for (int job = 0; job < 250; ++job) {
    port.fetch(JobClass::normal, 20, 16'000);
    port.run_for(3ms);
  }
  EXPECT_EQ(port.fetcher.cap_bytes(), Cap::least);
}

TEST(Fetcher, ASourceOnItsOwnHostDoesNotMakeQueuedRepliesLookLate) {
  Port port(20, 1e6, 1);
  for (int job = 0; job < 60; ++job) {
    port.fetch(JobClass::normal, 20, 16'000);
  }
  for (int job = 0; job < 300; ++job) {
    port.fetch(JobClass::normal, 1, 1000);
    port.run_for(10ms);
  }
  EXPECT_LE(port.longest_queue, shallow_queue * 3 / 4);
  EXPECT_TRUE(port.closed.empty());
}

/// Plays a job each `interval` for 2 s. Returns the most that were unfinished at once in the second half.
size_t most_open_jobs(Port& port, JobClass job_class, uint32_t modules, int64_t bytes, Duration interval) {
  size_t most = 0;
  for (int64_t job = 1; job <= 2s / interval; ++job) {
    port.fetch(job_class, modules, bytes);
    port.run_for(interval);
    most = job > 1s / interval ? std::max<size_t>(most, job - port.finished.size()) : 0;
  }
  return most;
}

TEST(Fetcher, ABuilderOnAMachineOfItsOwnCarriesItsShareOfTheFullDetectorAtThreeMilliseconds) {
  for (const JobClass job_class : all_classes) {
    for (const double rate : {125e6, 1250e6}) {
      SCOPED_TRACE(rate);
      Port port(10, rate);
      port.source_rate = rate;
      port.round_trip = 3ms;
      EXPECT_EQ(most_open_jobs(port, job_class, 10, 530'000, 100ms), 0);
      EXPECT_LE(port.longest_queue, shallow_queue);
      EXPECT_TRUE(port.closed.empty());
    }
  }
}

TEST(Fetcher, PartsThatAreTakenOverFromAStutteringHostKeepUp) {
  for (const JobClass job_class : all_classes) {
    Port port(10, 125e6, 0, 10);
    port.source_rate = 125e6;
    port.round_trip = 2ms;
    port.stutter = 30ms;
    EXPECT_EQ(most_open_jobs(port, job_class, 1, 1'000'000, 80ms), 0);
    EXPECT_TRUE(port.closed.empty());
  }
}

TEST(Fetcher, ASickHostIsAskedForWholePartsAtOnce) {
  for (const JobClass job_class : all_classes) {
    Port port(10, 125e6, 0, 10);
    port.source_rate = 125e6;
    port.round_trip = 2ms;
    port.stutter = 50ms;
    EXPECT_LE(most_open_jobs(port, job_class, 1, 2'000'000, 25ms), 3);
    EXPECT_TRUE(port.closed.empty());
    EXPECT_LE(port.longest_queue, shallow_queue);
  }
}

TEST(Fetcher, AHostThatTricklesLeavesTheWindowWideForTheNext) {
  Port port(2, 125e6, 0, 2);
  port.source_rate = 5e6;
  port.round_trip = 2ms;
  most_open_jobs(port, JobClass::bulk, 1, 400'000, 100ms);
  port.source_rate = 125e6;
  port.stutter = 30ms;
  const JobNumber job = port.fetch(JobClass::bulk, 1, 1'000'000);
  port.run_for(45ms);
  EXPECT_TRUE(port.finished.contains(job));
}

TEST(Fetcher, TheWideWindowOpensOnAnyPath) {
  for (const Duration round_trip : {1ms, 5ms, 8ms, 20ms}) {
    Port port(10, 125e6);
    port.source_rate = 125e6;
    port.round_trip = round_trip;
    most_open_jobs(port, JobClass::bulk, 10, 500'000, 250ms);
    EXPECT_GT(port.fetcher.wide_bytes(), 500'000) << round_trip.count();
  }
}

TEST(Fetcher, RelievedHostsThatAnswerTogetherFitAShallowQueue) {
  for (const JobClass job_class : all_classes) {
    for (const uint32_t hosts : {2, 3, 9}) {
      for (const Duration stutter : {0ms, 10ms}) {
        for (const Duration round_trip : {50us, 3000us}) {
          SCOPED_TRACE(testing::Message()
                       << hosts << " hosts, " << stutter.count() << ", " << round_trip.count());
          Port port(10, 125e6, 0, 10);
          port.source_rate = 125e6;
          port.round_trip = round_trip;
          port.stutter = stutter;
          EXPECT_EQ(most_open_jobs(port, job_class, hosts, 500'000, 125ms), 0);
          EXPECT_LE(port.longest_queue, shallow_queue);
        }
      }
    }
  }
}

TEST(Fetcher, AFullPortOverflowsNoShallowQueue) {
  for (const Duration round_trip : {50us, 1000us, 3000us}) {
    SCOPED_TRACE(round_trip.count());
    Port port(10, 125e6);
    port.source_rate = 125e6;
    port.round_trip = round_trip;
    most_open_jobs(port, JobClass::bulk, 10, 200'000, 14ms);
    EXPECT_GT(port.finished.size(), 80);
    EXPECT_LE(port.longest_queue, shallow_queue);
  }
}

TEST(Fetcher, SourcesThatAreFarFasterThanASlowPortOverflowNothing) {
  for (const double rate : {2.5e6, 10e6, 22e6}) {
    for (const Duration round_trip : {50us, 3000us}) {
      SCOPED_TRACE(testing::Message() << rate << ", " << round_trip.count());
      Port port(3, rate);
      port.round_trip = round_trip;
      most_open_jobs(port, JobClass::bulk, 3, 1'000'000, 250ms);
      EXPECT_LE(port.longest_queue, shallow_queue);
    }
  }
}

TEST(Fetcher, ASilentHolderOfTheWideWindowHoldsUpNoOthersAndLosesIt) {
  Port port(2, 125e6, 0, 2);
  port.source_rate = 125e6;
  port.round_trip = 3ms;
  port.silent = {Peer{0}};
  const JobNumber stuck = port.fetch(JobClass::normal, 1, 1'000'000);
  port.run_for(10ms);
  const JobNumber other = port.fetch(JobClass::normal, 2, 500'000);
  port.run_for(600ms);
  EXPECT_EQ(port.closed, port.silent);
  EXPECT_EQ(length_of(port.finished.at(stuck).deferred), 1);
  EXPECT_EQ(length_of(port.finished.at(other).deferred), 1);
  const JobNumber later = port.fetch(JobClass::bulk, 2, 700'000);
  port.run_for(15ms);
  EXPECT_TRUE(port.finished.contains(later));
}

TEST(Fetcher, BulkWorkBehindANarrowUplinkIsNotAskedForFasterThanItCanCome) {
  Port port(1, 125e6, 0, 1);
  port.narrow = {Peer{0}};
  port.narrow_rate = 2e5;
  const JobNumber large = port.fetch(JobClass::bulk, 1, 4'000'000);
  port.run_for(21s);
  EXPECT_TRUE(port.closed.empty());
  EXPECT_TRUE(port.finished.at(large).deferred.empty());
}

TEST(Fetcher, RelievedHostsAreNotDisconnectedForWaitingTheirTurns) {
  Port port(3, 125e6, 0, 3);
  port.source_rate = 125e6;
  port.round_trip = 2ms;
  port.stutter = 150ms;
  const JobNumber job = port.fetch(JobClass::normal, 3, 2'000'000);
  port.run_for(2s);
  EXPECT_TRUE(port.closed.empty());
  EXPECT_TRUE(port.finished.at(job).deferred.empty());
}

TEST(Fetcher, NorForABacklogAtTheBuildersOwnPort) {
  Port port(1, 10e6, 0, 1);
  port.source_rate = 125e6;
  const JobNumber job = port.fetch(JobClass::normal, 1, 8'000'000);
  port.run_for(1s);
  EXPECT_TRUE(port.closed.empty());
  EXPECT_TRUE(port.finished.at(job).deferred.empty());
}

TEST(Fetcher, BulkWorkBehindANarrowUplinkMakesNoSmallTriggerOverdue) {
  for (const double rate : {3e5, 5e5, 8e5}) {
    SCOPED_TRACE(rate);
    Port port(1, 125e6, 0, 1);
    port.narrow = {Peer{0}};
    port.narrow_rate = rate;
    port.round_trip = 2ms;
    port.fetch(JobClass::bulk, 1, 1'200'000);
    port.run_for(5s);
    port.fetch(JobClass::bulk, 1, std::llround(4 * rate));
    std::vector<JobNumber> small;
    for (size_t round = 0; round < 200; ++round) {
      small.push_back(port.fetch(JobClass::normal, 1, 1000));
      port.run_for(20ms);
      ASSERT_TRUE(round < 24 || port.finished.contains(small[round - 24])) << round;
    }
    EXPECT_TRUE(port.closed.empty());
  }
}

}  // namespace
}  // namespace pluck
