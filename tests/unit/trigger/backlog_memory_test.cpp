// What a backlog needed is freed when it has gone.
#include <gtest/gtest.h>

#include "support/heap_growth.h"
#include "trigger/model/demand.h"
#include "trigger/model/unsaved.h"
#include "trigger/shard/planning/planner.h"

namespace pluck {
namespace {

constexpr int64_t backlog = 100'000;
constexpr int64_t most_kept_bytes = 500'000;

TriggerId nth_trigger(int64_t number) {
  return trigger_id(RunNumber{1}, number + 1);
}

FetchBatch::Row nth_row(int64_t number, SampleRange samples) {
  return {.id = nth_trigger(number),
          .samples = samples,
          .all_modules = 1,
          .place = static_cast<uint8_t>(number % RowSet::capacity),
          .fetch = FetchNumber{static_cast<uint64_t>(number / RowSet::capacity)}};
}

TEST(AfterABacklog, TheTriggerTableIsSmall) {
  UnsavedTriggers table;
  TriggerBatchMaker maker;
  const HeapGrowth growth;
  for (int64_t number = 0; number < backlog; ++number) {
    maker.add({.id = nth_trigger(number)});
    table.add(maker.finish({}, false));
  }
  for (int64_t number = 0; number < backlog; ++number) {
    const UnsavedTriggers::Found row = table.find(nth_trigger(number));
    table.erase(*row.entry, row.set());
  }
  EXPECT_LT(growth.bytes(), most_kept_bytes);
}

TEST(AfterABacklog, TheDemandIsSmall) {
  Demand demand(1);
  const std::array modules{ModuleId{0}};
  const auto range = [](int64_t number) {
    const SampleIndex begin{number * 64 * frame_samples};
    return SampleRange{begin, begin + frame_samples};
  };
  const HeapGrowth growth;
  for (int64_t number = 0; number < backlog; ++number) {
    demand.add(range(number), modules);
  }
  for (int64_t number = 0; number < backlog; ++number) {
    demand.remove(range(number), modules);
  }
  demand.take_changed(modules.front());  // As each Keep does.
  EXPECT_LT(growth.bytes(), most_kept_bytes);
}

/// A page that has one block in use cannot go back to the system.
TEST(AfterABacklog, TheCoverageLeavesFewHolesInTheHeap) {
  Config config{.detector = {100, 1, 1, 10us}};
  config.buffer = 10s;
  Coverage coverage(config);
  const TaskPtr task = new Task;
  coverage.add_task(task);
  const size_t holes_before = ::mallinfo2().ordblks;
  std::vector<Buffer> waiting;
  for (SampleIndex begin; begin.value < 200'000; begin = begin + 1000) {
    for (ModuleId module; module.value < config.detector.modules; ++module) {
      coverage.assign(coverage.first_stretch(module, {begin, begin + 10}).range, *task);
      waiting.emplace_back(2000);
    }
  }
  const size_t most_holes = waiting.size() / 20;
  waiting.clear();
  EXPECT_LT(::mallinfo2().ordblks, holes_before + most_holes);
}

TEST(AfterABacklog, ThePlannerIsSmall) {
  Config config{.detector = {1, 1, 50, 1us}};
  config.buffer = 10s;
  config.nodes = {{.role = Role::readout}, {.role = Role::builder}};
  Planner planner(config, ShardLayout(config, 1)[0], Instant{});
  PlanningOutput output;
  const HeapGrowth growth;

  PlanningInput input{.has_room = std::vector<ByClass<bool>>(1)};
  for (int64_t number = 0; number < backlog; ++number) {
    FetchBatch& batch = number % 100 == 0 ? input.batches.emplace_back() : input.batches.back();
    const SampleIndex begin{20 * number};
    batch.modules.emplace_back(0);
    batch.end_row(nth_row(number, {begin, begin + 10}));
  }
  size_t records = 0;
  std::vector<TaskNumber> deferred;
  for (int round = 0; round < 8; ++round) {
    planner.run(input, output);
    records += output.pieces.final_pieces();
    input = {.now = input.now + 20s, .has_room = std::vector<ByClass<bool>>(1)};
    for (const TaskNumber task : std::exchange(deferred, {})) {
      input.progress.push_back({task});
    }
    for (const Order& order : output.orders) {
      input.progress.push_back({.task = order.task, .awaited = {.modules = {ModuleId{0}}}});
      deferred.push_back(order.task);
    }
  }
  ASSERT_EQ(records, backlog);
  EXPECT_LT(growth.bytes(), most_kept_bytes);
}

/// As when one link of many has stalled.
TEST(AfterABacklog, ARowThatStillWaitsKeepsLittleOfItsBatch) {
  Config config{.detector = {2, 1, 1, 1us}};
  config.buffer = 10s;
  config.nodes = {{.role = Role::readout}, {.role = Role::builder}};
  Planner planner(config, ShardLayout(config, 1)[0], Instant{});
  PlanningOutput output;
  const HeapGrowth growth;

  PlanningInput input{.has_room = std::vector<ByClass<bool>>(1)};
  for (int64_t number = 0; number < backlog; ++number) {
    FetchBatch& batch = number % 1000 == 0 ? input.batches.emplace_back() : input.batches.back();
    batch.modules.emplace_back(number % 1000 == 500 ? 0 : 1);
    batch.end_row(nth_row(number, {SampleIndex{0}, SampleIndex{10}}));
  }
  size_t records = 0;
  for (int round = 0; round < 4; ++round) {
    planner.run(input, output);
    records += output.pieces.final_pieces();
    input = {.now = input.now + 1s, .has_room = std::vector<ByClass<bool>>(1)};
    for (const Order& order : output.orders) {
      input.progress.push_back({.task = order.task, .awaited = {.modules = {ModuleId{0}}}});
    }
  }
  ASSERT_EQ(records, backlog - backlog / 1000);
  EXPECT_LT(growth.bytes(), most_kept_bytes);
}

}  // namespace
}  // namespace pluck
