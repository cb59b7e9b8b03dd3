// Clients that ask for more than the leader can do, beside one that asks for little.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using Attempts = std::vector<const Attempt*>;

constexpr Duration tick = 10ms;
constexpr size_t modest_sender = 2;

double share_of(const Attempts& attempts, RefusalReason reason) {
  return static_cast<double>(std::ranges::count(attempts, reason, &Attempt::refusal)) /
         static_cast<double>(attempts.size());
}

Duration longest_wait(const Attempts& attempts) {
  Duration longest{};
  for (const Attempt* attempt : attempts) {
    longest = std::max(longest, attempt->is_open() ? Duration::max() : attempt->heard_at - attempt->sent_at);
  }
  return longest;
}

/// Two senders that flood, and a modest one that sends a decision with each tick.
class Flood {
 public:
  /// The flood's decisions are like `model`, and end at the time of their sending.
  Flood(Trial& trial, Decision model) : trial_(trial), model_(std::move(model)) {}

  /// Returns the triggers that were accepted for each tick.
  double play(Duration length, size_t per_tick) {
    flood.clear();
    modest.clear();
    const size_t accepted_before = trial_.ledger.triggers().size();
    for (Duration played{}; played < length; played += tick) {
      for (size_t count = 0; count < per_tick; ++count) {
        flood.push_back(&trial_.submit(next(model_), count % 2));
      }
      modest.push_back(
          &trial_.submit(next({.before = 1ms, .selector = ListedModules{{ModuleId{1}}}}), modest_sender));
      trial_.run_for(tick);
    }
    return static_cast<double>(trial_.ledger.triggers().size() - accepted_before) /
           static_cast<double>(length / tick);
  }

  Decision next(Decision decision) {
    decision.key = std::to_string(++keys_);
    decision.t = trial_.loop.clock() - delay;
    return decision;
  }

  Attempts flood;  ///< Of the latest play().
  Attempts modest;
  Duration delay{};  ///< Of all decisions.

 private:
  Trial& trial_;
  Decision model_;
  uint64_t keys_ = 0;
};

/// A leader whose thread is its limit: a step has a budget, and takes a tick.
class SlowLeader {
 public:
  explicit SlowLeader(Trial& trial) : world_(trial.cluster.world(trial.leader())) {
    world_.set_step_time(tick);
  }
  SlowLeader(const SlowLeader&) = delete;
  SlowLeader& operator=(const SlowLeader&) = delete;
  ~SlowLeader() { world_.set_step_time(0ns); }

 private:
  SimWorld& world_;
};

/// Counts the decisions that clients cut short, as being beyond their credit.
class ExcessTap {
 public:
  explicit ExcessTap(Trial& trial) : network_(trial.cluster.network), other_tap_(network_.tap) {
    network_.tap = [this](NodeId from, NodeId to, std::vector<Message>& messages) {
      dispatch<Excess>(messages.front(), [this](const Excess& excess) { count_ += excess.traces.size(); });
      other_tap_(from, to, messages);
    };
  }
  ExcessTap(const ExcessTap&) = delete;
  ExcessTap& operator=(const ExcessTap&) = delete;
  ~ExcessTap() { network_.tap = other_tap_; }

  /// Since the last call.
  size_t take_count() { return std::exchange(count_, 0); }

 private:
  SimNetwork& network_;
  decltype(SimNetwork::tap) other_tap_;
  size_t count_ = 0;
};

/// Many modules make a decision dear for the leader, so that few are enough to overload it.
Config many_modules() {
  Config config = small_config();
  config.detector = {.modules = 150, .links_per_module = 1, .channels = 1, .sample_period = 10ms};
  config.selection.weights.resize(config.detector.modules, 1);
  config.max_wait = 1s;
  config.shares = {{"beam", 0.25}};
  return config;
}

/// For the types without a share, as far as it is committed.
Duration dead_time_in(const Trial& trial, TimeRange times) {
  Duration sum{};
  for (const LoggedPage& page : trial.ledger.pages()) {
    for (const RunEvent& event : page.events) {
      const auto* dead = std::get_if<DeadTime>(&event.what);
      if (dead != nullptr && dead->cause == DeadCause::backlog && dead->type == "") {
        sum += (dead->during & times).size();
      }
    }
  }
  return sum;
}

class Overload : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Overload, testing::Values(1, 2), testing::PrintToStringParamName());

const Decision on_all_modules{.before = 1ms, .selector = AllModules{}};

TEST_P(Overload, ADecisionThatLeavesTheBufferInTheLeadersQueueIsBusyAndNotTooLate) {
  Trial& trial = begin(many_modules());
  const SlowLeader slow(trial);
  Flood flood(trial, on_all_modules);
  flood.delay = trial.config.buffer - trial.config.max_wait / 2;
  trial.run_for(flood.delay);
  flood.play(1500ms, 400);
  trial.run_for(3s);
  EXPECT_GT(longest_wait(flood.flood), trial.config.buffer - flood.delay);
  EXPECT_GT(share_of(flood.flood, RefusalReason::busy), 0.5);
  EXPECT_EQ(share_of(flood.flood, RefusalReason::too_late), 0);
}

TEST_P(Overload, NorIsOneOfATypeWithAShareTooLate) {
  Trial& trial = begin(many_modules());
  const SlowLeader slow(trial);
  Decision beam = on_all_modules;
  beam.type = "beam";
  Flood flood(trial, beam);
  flood.delay = trial.config.buffer - trial.config.max_wait / 2;
  trial.run_for(flood.delay);
  flood.play(1500ms, 400);
  trial.run_for(3s);
  EXPECT_GT(longest_wait(flood.flood), trial.config.buffer - flood.delay);
  EXPECT_EQ(share_of(flood.flood, RefusalReason::too_late), 0);
}

TEST_P(Overload, TenTimesWhatTheLeaderCanTakeCostsNeitherItsRateNorAModestClient) {
  Trial& trial = begin(many_modules());
  const SlowLeader slow(trial);
  Flood flood(trial, on_all_modules);
  flood.play(200ms, 100);
  const double most = flood.play(500ms, 100);
  ASSERT_LT(most, 80);
  flood.play(3s, 100);

  const auto tenfold = static_cast<size_t>(10 * most);
  flood.play(200ms, tenfold);
  const TimeRange times{trial.loop.clock(), trial.loop.clock() + 1s};
  ExcessTap excess(trial);
  EXPECT_GT(flood.play(1s, tenfold), 0.9 * most);
  EXPECT_GT(excess.take_count(), flood.flood.size() * 3 / 4);
  const Attempts flooded = flood.flood;
  const Attempts modest = flood.modest;
  flood.play(500ms, tenfold);
  EXPECT_NEAR(seconds(dead_time_in(trial, times)), 0.93, 0.05);
  EXPECT_NEAR(share_of(flooded, RefusalReason::busy), 0.9, 0.02);
  EXPECT_LT(longest_wait(flooded), 400ms);
  EXPECT_EQ(share_of(modest, RefusalReason::busy), 0);
  EXPECT_LT(longest_wait(modest), 200ms);

  flood.play(500ms, 10);
  flood.play(200ms, 10);
  trial.run_for(300ms);
  EXPECT_EQ(share_of(flood.flood, RefusalReason::busy), 0);
}

TEST_P(Overload, ARetryAmongDecisionsThatHaveWaitedTooLongGetsItsTrigger) {
  Trial& trial = begin(many_modules());
  Flood flood(trial, on_all_modules);
  const Attempt& first = answered(trial.submit(flood.next(on_all_modules)));
  const SlowLeader slow(trial);
  const Attempt* last = nullptr;
  for (int count = 0; count < 8000; ++count) {
    last = &trial.submit(flood.next(on_all_modules));
  }
  const Attempt& retry = trial.submit(first.decision);
  EXPECT_EQ(answered(*last).refusal_detail, "client backlog");
  EXPECT_EQ(answered(retry).trigger, first.trigger);
}

TEST_P(Overload, AClientThatSendsInBurstsIsNotBusyOnceAnOverloadIsOver) {
  Trial& trial = begin(many_modules());
  const SlowLeader slow(trial);
  Flood flood(trial, on_all_modules);
  const auto busy_share_of_bursts = [&](int bursts) {
    Attempts attempts;
    for (; bursts > 0; --bursts) {
      for (int count = 0; count < 800; ++count) {
        attempts.push_back(&trial.submit(flood.next(on_all_modules), 0));
      }
      trial.run_for(200ms);
    }
    return share_of(attempts, RefusalReason::busy);
  };
  ASSERT_EQ(busy_share_of_bursts(5), 0);
  flood.play(2s, 200);
  ASSERT_GT(share_of(flood.flood, RefusalReason::busy), 0);
  busy_share_of_bursts(10);
  EXPECT_EQ(busy_share_of_bursts(5), 0);
}

TEST_P(Overload, AFloodingClientsRetriesAndReservedTypeAreNeverBusy) {
  Trial& trial = begin(many_modules());
  const Decision old = answered(trial.submit(decision(module(0)))).decision;
  const SlowLeader slow(trial);
  Flood flood(trial, on_all_modules);
  Attempts kept;
  Attempts late;
  flood.play(3500ms, 100);
  for (int round = 0; round < 10; ++round) {
    flood.play(50ms, 200);
    const Attempt& first_try = trial.submit(decision(module(0), 100ms), modest_sender);
    // The flood must not pause, or the leader would rightly take the overload for over and raise the credit.
    for (Duration waited{}; !first_try.trigger && waited < 1500ms; waited += tick) {
      flood.play(tick, 200);
    }
    ASSERT_TRUE(first_try.trigger);
    const Decision fresh = first_try.decision;
    flood.play(tick, 2000);
    kept.push_back(&trial.submit(fresh));
    kept.push_back(&trial.submit(old));
    late.push_back(&trial.submit(decision(module(0), -3s)));
    kept.push_back(&trial.submit(flood.next({.before = 1ms, .type = "beam", .selector = module(0)})));
  }
  trial.run_for(1s);
  // Each sender had 1,000, and at most a few hundred of credit.
  EXPECT_GT(share_of(flood.flood, RefusalReason::busy), 0.5);
  EXPECT_EQ(share_of(late, RefusalReason::too_late), 1);
  for (const Attempt* attempt : kept) {
    EXPECT_TRUE(answered(*attempt).complete.has_value()) << attempt->decision.key;
  }
}

TEST_P(Overload, ACreditFromBeforeAStallCostsNoneOfItsDecisions) {
  Trial& trial = begin(many_modules());
  const SlowLeader slow(trial);
  Flood flood(trial, on_all_modules);
  flood.play(3500ms, 100);
  ASSERT_GT(share_of(flood.flood, RefusalReason::busy), 0);
  ExcessTap excess(trial);
  for (int ticks = 0; excess.take_count() == 0; ++ticks) {
    ASSERT_LT(ticks, 300) << "no credit is in force";
    flood.play(tick, 100);
  }
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.pause(node.id, 1200ms);
  }
  flood.play(1200ms, 10);
  ASSERT_GT(excess.take_count(), 0);
  trial.run_for(2s);
  EXPECT_EQ(share_of(flood.flood, RefusalReason::busy), 0);
}

TEST_P(Overload, AFloodGoesOnThroughATakeover) {
  Trial& trial = begin(many_modules());
  trial.cluster.world(trial.leader()).set_step_time(tick);
  Flood flood(trial, on_all_modules);
  flood.play(3500ms, 100);
  flood.play(100ms, 200);
  const Attempts under_way = flood.flood;
  trial.faults.crash(trial.leader(), 1s);
  flood.play(2s, 1);
  EXPECT_LT(longest_wait(under_way), 2s);
}

}  // namespace
}  // namespace pluck::sim
