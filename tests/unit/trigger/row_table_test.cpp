#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <set>

#include "support/heap_growth.h"
#include "trigger/model/unsaved.h"

namespace pluck {
namespace {

uint64_t any_below(uint64_t end) {
  return *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, end));
}

RC_GTEST_PROP(Rows, WindowsAndRunsAreThoseOfTheRows, ()) {
  TriggerBatchMaker maker;
  for (uint64_t left = *rc::gen::element(1, 2, 63, 64); left > 0 && !maker.is_full(); --left) {
    ModuleList modules(*rc::gen::element(0, 1, 5, 16, 17, 40));
    std::iota(modules.begin(), modules.end(), ModuleId{static_cast<uint32_t>(any_below(9))});
    maker.add({.id = TriggerId{maker.size() + 1}, .modules = modules, .waiter = {Peer{any_below(3)}}});
  }
  const Rows all = maker.finish({}, false);
  const auto any_rows = [&] {
    return *rc::gen::element(true, false) ? all.set() : all.where([](auto&) { return any_below(2) == 0; });
  };
  const Rows rows = all & any_rows();
  const RowSet set = any_rows();

  std::vector<std::pair<uint32_t, uint64_t>> expected;
  for (const TriggerRow& row : rows& set) {
    for (const ModuleId module : row.modules) {
      expected.emplace_back(module.value, row.id.value);
    }
  }
  decltype(expected) visited;
  rows.for_each_window(
      set, [](const TriggerRow& row) { return row.id.value; },
      [&](ModuleId module, uint64_t id) { visited.emplace_back(module.value, id); });
  RC_ASSERT(visited == expected);

  RowSet seen;
  for (const TriggerBatch::Run& run : all.batch().runs) {
    RC_ASSERT(!seen.overlaps(run.rows));
    seen |= all.where([&](const TriggerRow& row) { return row.waiter.session == run.session; }) & run.rows;
  }
  RC_ASSERT(seen == all.set());
}

RC_GTEST_PROP(RowTable, FindsWhatASetOfNumbersDoes, ()) {
  LoggedTriggers table;
  std::set<TriggerId> model;
  TriggerBatchMaker maker;
  TriggerId last;
  for (int batch = 0; batch < 4; ++batch) {
    for (uint64_t left = *rc::gen::element(1, 2, 63, 64); left > 0; --left) {
      last = last + 1 + any_below(2);
      maker.add({.id = last});
      model.insert(last);
    }
    table.add(maker.finish({}, false));
  }
  while (!model.empty()) {
    const TriggerId asked{any_below(last.value + 2)};
    RC_ASSERT(static_cast<bool>(table.find(asked)) == model.contains(asked));
    const auto expected = model.upper_bound(asked);
    const LoggedTriggers::Found next = table.after(asked);
    RC_ASSERT((next ? next->id.value : 0) == (expected == model.end() ? 0 : expected->value));
    const LoggedTriggers::Found gone = next ? next : table.first();
    RC_ASSERT(model.erase(gone->id) == 1U);
    table.erase(*gone.entry, gone.set());
  }
  RC_ASSERT(table.empty());
}

/// As when one decision in a thousand is sent long before its window.
TEST(RowTable, ARowThatLingersKeepsAFewKilobytes) {
  constexpr uint64_t triggers = 100'000;
  constexpr uint64_t lingering = 100;
  const ModuleList modules(4);
  UnsavedTriggers table;
  TriggerBatchMaker maker;
  const HeapGrowth growth;
  for (TriggerId id{1}; id.value <= triggers; ++id) {
    maker.add({.id = id, .modules = modules});
    if (maker.is_full()) {
      UnsavedBatch& batch = table.add(maker.finish({}, false));
      table.erase(batch, batch.rows.where([](const TriggerRow& row) {
        return row.id.value % (triggers / lingering) != 1;
      }));
    }
  }
  EXPECT_FALSE(table.empty());
  EXPECT_LT(growth.bytes(), lingering * 10'000);
}

}  // namespace
}  // namespace pluck
