#include "trigger/shard/planning/planner.h"

#include <gtest/gtest.h>

#include <set>

#include "core/limit.h"
#include "trigger/model/findings.h"

namespace pluck {
namespace {

/// One row's piece, with all that it has in its PieceBatch.
struct Record {
  TriggerId id;
  std::vector<PackUse> lists;
  std::vector<Gap> missing;
  SharedLinks awaited;
};

std::vector<Record> records_of(const PieceBatch& batch) {
  std::vector<Record> records;
  auto use = batch.uses.begin();
  auto lack = batch.gaps.begin();
  for (const auto& [fetch, rows, awaited, uses, gaps] : batch.pieces) {
    const Findings all{{use, use + uses}, {lack, lack + gaps}};
    use += uses;
    lack += gaps;
    for (const uint32_t place : rows) {
      Findings own = all.copy(RowSet::only(place));
      records.push_back(
          {TriggerId{fetch.value * RowSet::capacity + place}, own.uses, own.take_gaps(place), awaited});
    }
  }
  return records;
}

/// Four modules of two links at 100 MB/s. The even modules are on two hosts, and the odd ones on two others.
class PlannerTest : public testing::Test {
 protected:
  static Config config() {
    Config config{.detector = {4, 2, 50, 1us}, .buffer = 1s, .layout = LinkLayout::striped};
    for (const Role role : {Role::readout, Role::builder}) {
      for (uint32_t index = 0; index < 4; ++index) {
        config.nodes.push_back({.role = role, .index = index, .host = std::to_string(index)});
      }
    }
    return config;
  }

  TriggerId wish(SampleRange samples, const ModuleList& modules, const FetchTerms& terms = {}) {
    std::vector<FetchBatch>& batches = input_.batches;
    if (batches.empty() || batches.back().terms != terms || batches.back().rows.size() == 1024) {
      batches.push_back({terms});
    }
    std::ranges::copy(modules, std::back_inserter(batches.back().modules));
    ++last_;
    batches.back().end_row({.id = last_,
                            .samples = samples,
                            .all_modules = static_cast<uint16_t>(modules.size()),
                            .place = static_cast<uint8_t>(last_.value % RowSet::capacity),
                            .fetch = FetchNumber{last_.value / RowSet::capacity}});
    return last_;
  }
  /// For a window that ends now.
  TriggerId wish(Duration length, const ModuleList& modules, const FetchTerms& terms = {}) {
    const SampleIndex end{now_.time_since_epoch() / 1us};
    return wish({end - length / 1us, end}, modules, terms);
  }
  /// Starts anew, with a planner to which every long window seems to have much company.
  void share_long_windows() {
    Limit::shrink = [](const Limit& limit) { return limit.least; };
    planner_.emplace(config(), ShardLayout(config(), 1)[0], now_);
    Limit::shrink = nullptr;
  }
  void report(const Order& order, size_t packs, std::vector<ModuleId> awaited = {}) {
    Progress& progress = input_.progress.emplace_back(Progress{.task = order.task, .awaited = {awaited}});
    while (progress.packs.size() < packs) {
      progress.packs.push_back({.blob = {.id = {1, ++packs_}, .size = 1}});
    }
  }
  /// The job has a pack of one of module 0's links, and lacks the other.
  void defer(const Order& order, const SharedLinks& link) {
    report(order, 1, {ModuleId{0}});
    input_.progress.back().awaited.links = *link;
  }
  static SharedLinks link(uint32_t number) {
    return std::make_shared<const RangeSet<LinkId>>(RangeSet<LinkId>{{{LinkId{number}, LinkId{number + 1}}}});
  }
  /// The interim records of the next second.
  std::vector<Record> run_while_silent(const SharedLinks& silent) {
    std::vector<Record> records;
    for (int round = 0; round < 100; ++round) {
      input_.silent = silent;
      run();
      std::ranges::copy_if(records_, std::back_inserter(records),
                           [&](const auto& record) { return record.awaited == silent; });
    }
    return records;
  }
  /// Returns the jobs.
  std::vector<Order> run(Duration then = 10ms) {
    input_.now = now_;
    input_.has_room.resize(2);
    for (ByClass<bool>& has_room : input_.has_room) {
      has_room[JobClass::normal] = has_room[JobClass::bulk] = true;
    }
    planner_->run(input_, output_);
    records_ = records_of(output_.pieces);
    input_ = {};
    now_ += then;
    return output_.orders;
  }
  /// The bytes that jobs are asked to fetch for a long window, which is open to others for 15 ms.
  uint64_t plan_long_window(SampleIndex end) {
    wish({end - 500ms / 1us, end}, {ModuleId{0}}, {.cohort = {run_of(last_ + 1)}});
    uint64_t bytes = 0;
    for (const Duration until_next_round : {5ms, 0ms}) {
      for (const Order& order : run(until_next_round)) {
        bytes += order.bytes;
      }
    }
    return bytes;
  }

  Instant now_{1h + 5ms};  ///< Half-way between two ticks.
  TriggerId last_ = trigger_id(RunNumber{1}, 0);
  uint64_t packs_ = 0;
  std::optional<Planner> planner_{std::in_place, config(), ShardLayout(config(), 1)[0], now_};
  PlanningInput input_;
  PlanningOutput output_;
  std::vector<Record> records_;  ///< Of the last round.
};

/// Both those that are shared, and those that use their jobs directly.
class PlannedWindows : public PlannerTest, public testing::WithParamInterface<bool> {
 protected:
  PlannedWindows() {
    if (are_shared()) {
      share_long_windows();
    }
  }
  static bool are_shared() { return GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(Shared, PlannedWindows, testing::Bool(), testing::PrintToStringParamName());

TEST_F(PlannerTest, EachGroupGetsAJobAndARecordNamesEachAsOneList) {
  wish(100us, {ModuleId{0}, ModuleId{1}, ModuleId{2}});
  const std::vector<Order> orders = run();
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(orders[0].job.wanted.size(), 2);
  EXPECT_EQ(orders[1].job.wanted.size(), 1);
  report(orders[0], 2);
  report(orders[1], 2);
  run();
  ASSERT_EQ(records_.size(), 1);
  EXPECT_EQ(records_[0].lists.size(), 2);
}

TEST_F(PlannerTest, AnIdleGroupSendsAtOnceAndBusyGroupsSendTogether) {
  now_ += 5ms;
  wish(100us, {ModuleId{0}});
  ASSERT_EQ(run(4ms).size(), 1);
  wish(100us, {ModuleId{0}, ModuleId{1}});
  ASSERT_EQ(run(5ms).size(), 1);
  EXPECT_EQ(output_.orders[0].group, 1);
  wish(100us, {ModuleId{0}, ModuleId{1}});
  EXPECT_TRUE(run(1ms).empty());
  EXPECT_EQ(output_.due, now_);
  EXPECT_EQ(run().size(), 2);
}

TEST_F(PlannerTest, AJobOfSmallTriggersGrowsOnlyAsFarAsHostsShareItsModules) {
  const auto limit = [](LinkLayout layout, uint32_t builders) {
    Config wide{.detector = {40, 10, 50, 1us}, .layout = layout};
    for (const auto& [role, count] : {std::pair(Role::readout, 40U), {Role::builder, builders}}) {
      for (uint32_t index = 0; index < count; ++index) {
        wide.nodes.push_back({.role = role, .index = index, .host = std::to_string(index)});
      }
    }
    return most_gathered_bytes(wide, ReadoutGroups(wide)).front();
  };
  EXPECT_EQ(limit(LinkLayout::striped, 40), 30U << 20);
  EXPECT_EQ(limit(LinkLayout::striped, 4), max_part_bytes) << "six hosts make one part";
  EXPECT_EQ(limit(LinkLayout::striped, 0), job_bytes);
  EXPECT_LE(limit(Config().layout, 40), max_part_bytes) << "one host has all of a module";
  const ReadoutGroup thirty_links{
      .modules = {ModuleId{0}, ModuleId{1}, ModuleId{2}}, .hosts = {"a"}, .builders = {0}};
  EXPECT_EQ(most_job_bytes({3, 10, 64, 640ns}, thirty_links), 3 * job_bytes);
  EXPECT_EQ(most_job_bytes({3, 10, 1, 640ns}, thirty_links), job_bytes);
}

TEST_F(PlannerTest, ATriggerWaitsOnlyForTheLinksOfItsOwnModules) {
  const TriggerId held = wish(100us, {ModuleId{0}});
  const TriggerId bystander = wish(100us, {ModuleId{2}});
  const Order order = run().at(0);
  report(order, 2, {ModuleId{0}});
  run();
  ASSERT_EQ(records_.size(), 1);
  EXPECT_EQ(records_[0].id, bystander);
  report(order, 1);
  EXPECT_TRUE(run().empty());
  ASSERT_EQ(records_.size(), 1);
  EXPECT_EQ(records_[0].id, held);
  EXPECT_EQ(records_[0].lists.at(0).count, 3);
}

TEST_F(PlannerTest, RowsThatOutlastTheirBatchStillWaitForEachOfTheirJobs) {
  std::vector<TriggerId> held;
  for (int row = 0; row < 100; ++row) {
    if (row % 20 == 7) {
      held.push_back(wish(100us, {ModuleId{0}, ModuleId{1}}));
    } else {
      wish(100us, {ModuleId{2}});
    }
  }
  const std::vector<Order> orders = run();
  defer(orders.at(0), link(0));
  run();
  EXPECT_EQ(records_.size(), 100 - held.size());
  EXPECT_TRUE(run_while_silent(link(0)).empty());
  report(orders.at(1), 2);
  const auto ids = [](const std::vector<Record>& records) {
    std::vector<TriggerId> found;
    for (const Record& record : records) {
      EXPECT_EQ(record.lists.size(), 2);
      found.push_back(record.id);
    }
    return found;
  };
  EXPECT_EQ(ids(run_while_silent(link(0))), held);
  report(orders.at(0), 1);
  run();
  EXPECT_EQ(ids(records_), held);
}

TEST_F(PlannerTest, ABatchThatTakesSeveralRoundsGivesEachRowOnePiece) {
  for (int row = 0; row < 200; ++row) {
    wish(100us, {ModuleId{0}, ModuleId{1}});
  }
  std::multiset<TriggerId> recorded;
  for (int round = 0; round < 100; ++round) {
    input_.budget = Budget(200);
    for (const Order& order : run()) {
      report(order, 1);
    }
    EXPECT_LT(records_.size(), 50);
    for (const Record& record : records_) {
      EXPECT_EQ(record.lists.size(), 2);
      EXPECT_EQ(recorded.count(*recorded.insert(record.id)), 1);
    }
  }
  EXPECT_EQ(recorded.size(), 200);
}

TEST_F(PlannerTest, OnlyLongWindowsWithMuchCompanyGetListsOfTheirOwn) {
  const auto lists_for = [&](int triggers) {
    for (int count = 0; count < triggers; ++count) {
      wish(21ms, {ModuleId{0}, ModuleId{2}});
    }
    std::vector<Order> orders = run();
    std::ranges::copy(run(), std::back_inserter(orders));
    for (const Order& order : orders) {
      report(order, 2);
    }
    run(1s);
    EXPECT_EQ(records_.size(), triggers);
    std::set<PackList> lists;
    for (const PackUse& use : output_.pieces.uses) {
      lists.insert(use.list);
    }
    return lists.size() - orders.size();
  };
  EXPECT_EQ(lists_for(3), 0);
  EXPECT_EQ(lists_for(100), 2);
}

TEST_F(PlannerTest, LongWindowsOnModulesOfTheSameJobsHaveOneList) {
  share_long_windows();
  const SampleIndex start{now_.time_since_epoch() / 1us - 100'000};
  std::vector<Order> orders;
  for (SampleIndex begin = start; begin < start + 21'000; begin = begin + 3000) {
    wish({begin, begin + 3000}, {ModuleId{0}, ModuleId{2}});
    std::ranges::copy(run(), std::back_inserter(orders));
  }
  wish({start, start + 21'000}, {ModuleId{0}, ModuleId{2}});
  EXPECT_TRUE(run().empty());
  for (const Order& order : orders) {
    report(order, 2);
  }
  run();
  const std::vector<PackUse> uses = std::ranges::max(records_, {}, &Record::id).lists;
  ASSERT_EQ(uses.size(), 2);
  EXPECT_EQ(uses[0].list, uses[1].list);
  EXPECT_EQ(uses[0].count, 2 * orders.size());
}

TEST_F(PlannerTest, LongWindowsShareAListOnlyAsFarAsTheyHaveTheSameJobs) {
  share_long_windows();
  const SampleIndex start{now_.time_since_epoch() / 1us - 100'000};
  std::vector<Order> orders;
  const auto plan = [&](SampleRange samples, const ModuleList& modules) {
    wish(samples, modules);
    std::ranges::copy(run(), std::back_inserter(orders));
    std::ranges::copy(run(), std::back_inserter(orders));
  };
  const auto jobs_of = [&](ModuleId module) {
    std::set<uint64_t> jobs;
    for (size_t job = 0; job < orders.size(); ++job) {
      if (std::ranges::count(orders[job].job.wanted, module, &ModuleRanges::module) > 0) {
        jobs.insert(job + 1);
      }
    }
    return jobs;
  };
  plan({start, start + 1000}, {ModuleId{0}, ModuleId{2}});
  plan({start + 1000, start + 15'000}, {ModuleId{0}});
  plan({start + 1000, start + 15'000}, {ModuleId{2}});
  plan({start + 15'000, start + 21'000}, {ModuleId{0}, ModuleId{2}});
  plan({start, start + 21'000}, {ModuleId{0}, ModuleId{2}});
  for (const Order& order : orders) {
    report(order, 1);
  }
  run();
  const std::vector<PackUse> uses = std::ranges::max(records_, {}, &Record::id).lists;
  ASSERT_EQ(uses.size(), 2);
  std::set<std::set<uint64_t>> named;
  for (const PackUse& use : uses) {
    std::set<uint64_t> jobs;
    for (const PackRef& pack : std::span(*use.list).first(use.count)) {
      const auto [writer, number] = pack.blob.id;
      jobs.insert(number);
    }
    named.insert(jobs);
  }
  EXPECT_NE(jobs_of(ModuleId{0}), jobs_of(ModuleId{2}));
  EXPECT_EQ(named, (std::set{jobs_of(ModuleId{0}), jobs_of(ModuleId{2})}));
}

TEST_F(PlannerTest, NewTriggersArePlannedWhileThoseThatWereHeldUpGetTheirRecords) {
  constexpr size_t held = 3 * Budget::for_a_loop / Budget::per_trigger;
  for (size_t i = 0; i < held; ++i) {
    wish(100us, {ModuleId{0}});
  }
  const Order order = run().at(0);
  report(order, 2);
  input_.budget = Budget();
  wish(100us, {ModuleId{1}});
  EXPECT_EQ(run().size(), 1);
  EXPECT_FALSE(output_.is_behind);
  size_t records = records_.size();
  EXPECT_LT(records, held);
  while (!records_.empty()) {
    run();
    records += records_.size();
  }
  EXPECT_EQ(records, held);
}

TEST_F(PlannerTest, SecondsOfTriggersThatWaitedForANodeGetTheirRecordsAtAPace) {
  constexpr size_t jobs = 300;
  constexpr size_t triggers_per_job = 1000;
  std::vector<Order> orders;
  while (orders.size() < jobs) {
    for (size_t i = 0; i < triggers_per_job; ++i) {
      wish(100us, {ModuleId{0}});
    }
    report(orders.emplace_back(run().at(0)), 1, {ModuleId{0}});
  }
  run();
  for (const Order& order : orders) {
    report(order, 1);
  }
  size_t records = 0;
  for (size_t round = 0; round < jobs * 2 / 3; ++round) {
    run();
    EXPECT_LE(records_.size(), (round == 0 ? 5 : 2) * triggers_per_job);
    records += records_.size();
    const size_t before_yielding = records;
    for (int more = 0; round == 10 && more < 40; ++more) {
      input_.is_intake_behind = true;
      run();
      records += records_.size();
    }
    EXPECT_LE(records - before_yielding, 8 * triggers_per_job);
  }
  EXPECT_EQ(records, jobs * triggers_per_job);
}

TEST_F(PlannerTest, ATriggerGetsOneInterimRecordOnceItLacksOnlySilentLinks) {
  wish(100us, {ModuleId{0}, ModuleId{1}});
  const std::vector<Order> orders = run();
  defer(orders.at(0), link(0));
  EXPECT_TRUE(run_while_silent(link(0)).empty());
  report(orders.at(1), 2);
  EXPECT_TRUE(run_while_silent(link(1)).empty());
  EXPECT_EQ(run_while_silent(link(0)).size(), 1);
  report(orders.at(0), 1);
  run();
  ASSERT_EQ(records_.size(), 1);
  EXPECT_EQ(records_[0].awaited, nullptr);
}

TEST_F(PlannerTest, AJobIsJudgedAnewForAnInterimRecordAfterEachReport) {
  wish(100us, {ModuleId{0}});
  const Order order = run().at(0);
  const SharedLinks silent = link(0);
  report(order, 0, {ModuleId{0}});
  input_.progress.back().awaited.links = {{{LinkId{0}, LinkId{2}}}};
  EXPECT_TRUE(run_while_silent(silent).empty());
  defer(order, silent);
  EXPECT_EQ(run_while_silent(silent).size(), 1);
}

TEST_P(PlannedWindows, AnInterimRecordHasTheLinksThatItsWindowGotSinceAnEarlierOne) {
  wish(20ms, {ModuleId{0}});
  wish(20ms, {ModuleId{0}, ModuleId{1}});
  const std::vector<Order> orders = run();
  ASSERT_EQ(orders.size(), 2);
  defer(orders[0], link(0));
  report(orders[1], 1, {ModuleId{1}});
  input_.progress.back().awaited.links = *link(2);
  ASSERT_EQ(run_while_silent(link(0)).size(), 1);
  defer(orders[0], link(2));
  const std::vector<Record> records = run_while_silent(link(2));
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].lists.at(0).count, 2);
}

TEST_P(PlannedWindows, ATriggerSharesNothingWithOneThatWantsOnlySomeLinks) {
  for (const Duration length : {Duration{100us}, Duration{20ms}}) {
    // To be held puts both in one class.
    wish(length, {ModuleId{0}}, {.held = 1s, .only = link(0)});
    wish(length, {ModuleId{0}}, {.held = 1s});
    std::vector<Order> orders = run();
    std::ranges::copy(run(2s), std::back_inserter(orders));
    ASSERT_EQ(orders.size(), 2);
    EXPECT_EQ(orders[0].job.only, *link(0));
    EXPECT_TRUE(orders[1].job.only.empty());
  }
}

TEST_P(PlannedWindows, ALongTriggerKeepsItsPacksWhileARetryTakesLongerThanTheRing) {
  wish(200ms, {ModuleId{0}});
  std::vector<Order> orders = run();
  std::ranges::copy(run(), std::back_inserter(orders));
  uint64_t bytes = 0;
  for (const Order& order : orders) {
    EXPECT_LE(order.bytes, 4U << 20);
    bytes += order.bytes;
    report(order, 1, std::vector<ModuleId>(&order == &orders[3] ? 1 : 0));
  }
  ASSERT_EQ(bytes, 40'000'000);
  run(10s);
  EXPECT_TRUE(records_.empty());
  report(orders[3], 1);
  EXPECT_TRUE(run().empty());
  ASSERT_EQ(records_.size(), 1);
  EXPECT_EQ(records_[0].lists.size(), are_shared() ? 1 : orders.size());
  size_t packs = 0;
  for (const PackUse& list : records_[0].lists) {
    packs += list.count;
  }
  EXPECT_EQ(packs, orders.size() + 1);
}

TEST_F(PlannerTest, ALongWindowListsOnlyTheLeftPacksThatItsModuleNeeds) {
  share_long_windows();
  wish(20ms, {ModuleId{0}, ModuleId{2}});
  std::vector<Order> orders = run();
  std::ranges::copy(run(), std::back_inserter(orders));
  ASSERT_FALSE(orders.empty());
  TakenPacks taken{.packs = std::vector<PackRef>(1000), .uses = {{ModuleId{0}, 7}, {ModuleId{1}, 8}}};
  taken.packs[7].blob.size = 7;
  std::map<ModuleId, size_t> jobs;
  for (const Order& order : orders) {
    report(order, 1);
    input_.progress.back().taken = std::make_shared<const TakenPacks>(taken);
    for (const ModuleRanges& wanted : order.job.wanted) {
      ++jobs[wanted.module];
    }
  }
  run();
  ASSERT_EQ(records_.size(), 1);
  const auto& lists = records_[0].lists;
  EXPECT_EQ(lists.at(0).count, 2 * jobs[ModuleId{0}]);
  EXPECT_EQ(lists.at(0).list->back().blob.size, 7);
  EXPECT_EQ(lists.at(1).count, jobs[ModuleId{2}]);
}

TEST_P(PlannedWindows, ALongWindowIsFetchedAgainAfterAChangeOfExclusions) {
  const SampleIndex end{now_.time_since_epoch() / 1us};
  ASSERT_EQ(plan_long_window(end), 100'000'000);
  ASSERT_EQ(plan_long_window(end), 0);
  input_.forget = {{{0, 1}}};
  EXPECT_EQ(plan_long_window(end), 100'000'000);
}

TEST_P(PlannedWindows, ALongWindowIsStillSharedAfterAnotherGroupHasForgotten) {
  const SampleIndex end{now_.time_since_epoch() / 1us};
  ASSERT_EQ(plan_long_window(end), 100'000'000);
  input_.forget = {{{1, 2}}};
  EXPECT_EQ(plan_long_window(end), 0);
}

TEST_P(PlannedWindows, ALongWindowIsFetchedAgainForAnotherRun) {
  const SampleIndex end{now_.time_since_epoch() / 1us};
  ASSERT_EQ(plan_long_window(end), 100'000'000);
  ASSERT_EQ(plan_long_window(end), 0);
  last_ = trigger_id(RunNumber{2}, 0);
  EXPECT_EQ(plan_long_window(end), 100'000'000);
}

TEST_F(PlannerTest, TwoCohortsThatTakeTurnsHaveAJobEachAndShareWithinThemselves) {
  const SampleIndex end{now_.time_since_epoch() / 1us};
  for (uint32_t number = 0; number < 100; ++number) {
    wish({end - 100, end}, {ModuleId{0}}, {.cohort = {.exclusions = number % 2}});
  }
  const std::vector<Order> orders = run();
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(orders[0].bytes + orders[1].bytes, 2 * 100 * 200);
}

TEST_F(PlannerTest, ALaterTriggerAsksAgainOnlyForWhatHadNotArrivedUntilItHas) {
  const SampleIndex end{now_.time_since_epoch() / 1us};
  const Gap gap{LinkId{1}, {end - 40, end}, GapReason::not_arrived};
  const auto play = [&](const std::vector<Gap>& gaps) {
    wish({end - 100, end}, {ModuleId{0}});
    const std::vector<Order> orders = run();
    for (const Order& order : orders) {
      report(order, 1);
      input_.progress.back().gaps = gaps;
      run();
    }
    EXPECT_EQ(records_.at(0).missing, gaps);
    return orders;
  };
  EXPECT_TRUE(play({gap}).at(0).job.only.empty());
  for (const std::vector<Gap>& gaps : {std::vector{gap}, std::vector<Gap>{}}) {
    const Job job = play(gaps).at(0).job;
    EXPECT_EQ(job.only, *link(1));
    EXPECT_EQ(job.wanted.at(0).ranges, std::vector{gap.range});
  }
  EXPECT_TRUE(play({}).empty());
  EXPECT_EQ(records_.at(0).lists.size(), 2);
}

TEST_P(PlannedWindows, ALongWindowListsAGapThatWasReportedWhileItWasOpen) {
  const SampleIndex end{now_.time_since_epoch() / 1us / 16'384 * 16'384};
  wish({end - 400'000, end + 50}, {ModuleId{0}});
  std::vector<Order> orders = run(5ms);
  std::ranges::copy(run(0ms), std::back_inserter(orders));
  const Gap gap{LinkId{1}, {end - 10, end + 10}, GapReason::not_arrived};
  for (const Order& order : orders) {
    report(order, 1);
    input_.progress.back().gaps = std::vector(order.end == end + 50 ? 1 : 0, gap);
  }
  run(20ms);
  if (are_shared()) {
    run();
  }
  ASSERT_EQ(records_.size(), 1);
  EXPECT_EQ(records_[0].missing, std::vector{gap});
}

TEST_F(PlannerTest, ASmallTriggerOvertakesABulkJobOnlyWhileTheDisksHaveRoomToSpare) {
  for (const bool is_room_short : {false, true}) {
    wish(100us, {ModuleId{0}}, {.held = 1s});
    wish(100us, {ModuleId{0}});
    input_.is_room_short = is_room_short;
    EXPECT_EQ(run().size(), is_room_short ? 1 : 2);
  }
}

TEST_F(PlannerTest, AModuleIsNormalAgainAsSoonAsTheHotRegionHasMovedOn) {
  for (int tick = 0; tick < 200; ++tick) {
    wish(500us, {ModuleId{0}});
    run(500us);
  }
  ASSERT_EQ(output_.module_classes[0], JobClass::bulk);
  run(15ms);
  wish(500us, {ModuleId{0}});
  EXPECT_EQ(run().at(0).job.job_class, JobClass::normal);
}

TEST_F(PlannerTest, OnlyAModuleThatAsksForFarMoreThanTheOthersIsBulk) {
  const auto play = [&](const ModuleList& modules) {
    for (int tick = 0; tick < 100; ++tick) {
      wish(8ms, modules);
      wish(100us, {ModuleId{2}});
      run();
    }
    return output_.module_classes;
  };
  using enum JobClass;
  EXPECT_EQ(play({ModuleId{0}}), std::vector({bulk, normal, normal, normal}));
  EXPECT_EQ(play({}), std::vector(4, normal));
  EXPECT_EQ(play({ModuleId{0}, ModuleId{1}, ModuleId{2}, ModuleId{3}}), std::vector(4, normal));
}

}  // namespace
}  // namespace pluck
