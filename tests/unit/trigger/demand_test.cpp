#include "trigger/model/demand.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace pluck {
namespace {

SampleIndex any_frame() {
  const int64_t stride = *rc::gen::element<int64_t>(1, 1, 1, 64, 1001, int64_t{1} << 40);
  return SampleIndex{frame_samples * stride * *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, 300))};
}

SampleRange any_range() {
  return {any_frame(), any_frame()};
}

constexpr uint32_t modules = 3;

struct Claim {
  SampleRange range = any_range();
  ModuleList modules;
};

Claim any_claim() {
  Claim claim;
  for (ModuleId module; module.value < modules; ++module) {
    if (*rc::gen::arbitrary<bool>()) {
      claim.modules.push_back(module);
    }
  }
  return claim;
}

SampleSet union_on(ModuleId module, const std::vector<Claim>& claims) {
  SampleSet all;
  for (const Claim& claim : claims) {
    all.add(std::ranges::count(claim.modules, module) > 0 ? claim.range : SampleRange{});
  }
  return all;
}

int64_t size_of(const SampleSet& set) {
  int64_t size = 0;
  for (const SampleRange range : set.ranges) {
    size += range.size();
  }
  return size;
}

TEST(Demand, EqualsTheUnionOfEachModulesRanges) {
  EXPECT_TRUE(rc::check([] {
    Demand demand(modules);
    std::vector<Claim> added;
    std::array<SampleSet, modules> before;
    for (int turn = 0; turn < 60; ++turn) {
      for (int changes = *rc::gen::inRange(1, 4); changes > 0; --changes) {
        if (added.empty() || *rc::gen::arbitrary<bool>()) {
          added.push_back(any_claim());
          demand.add(added.back().range, added.back().modules);
        } else {
          std::swap(added[*rc::gen::inRange<size_t>(0, added.size())], added.back());
          demand.remove(added.back().range, added.back().modules);
          added.pop_back();
        }
      }
      for (ModuleId module; module.value < modules; ++module) {
        SampleSet model = union_on(module, added);
        const SampleRange more = any_range();
        model.add(more);
        RC_ASSERT(!demand.fits(module, more, size_of(model) - 1));
        RC_ASSERT(demand.fits(module, more, size_of(model)));
      }
      int64_t total = 0;
      for (ModuleId module; module.value < modules; ++module) {
        SampleSet model = union_on(module, added);
        total += size_of(model);
        RC_ASSERT(demand.size(module) == size_of(model));
        RC_ASSERT(bool{demand.ranges(module, all_time, SIZE_MAX) == model.ranges});
        const SampleSet changed = demand.take_changed(module);
        RC_ASSERT(bool{model - changed == std::exchange(before[module.value], model) - changed});
      }
      RC_ASSERT(demand.total_size() == total);
    }
  }));
}

}  // namespace
}  // namespace pluck
