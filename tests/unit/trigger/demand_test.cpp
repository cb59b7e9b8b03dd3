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
  TriggerId id;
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

TEST(Demand, ClaimsAllThatIsNeededAndNoMoreThanThereIsRoomFor) {
  EXPECT_TRUE(rc::check([] {
    const auto frames = [](int64_t from, int64_t to) {
      return frame_samples * *rc::gen::resize(100, rc::gen::inRange(from, to));
    };
    const auto one_in = [&](int64_t times) { return frames(0, times) == 0; };
    Demand demand(modules);
    std::vector<Claim> added;
    std::array<SampleSet, modules> at_node;
    int64_t room = 0;
    TriggerId last;
    for (int turn = 0; turn < 200; ++turn) {
      if (turn == 0 || one_in(20)) {
        room = frames(100, 400);
        demand.set_recent({SampleIndex{frames(0, 100)}, SampleIndex{frames(50, 300)}}, room);
      }
      if (added.empty() || !one_in(3)) {
        const SampleIndex begin{frames(0, 300)};
        added.push_back(any_claim());
        added.back().range = one_in(8) ? added.front().range : SampleRange{begin, begin + frames(1, 20)};
        added.back().range =
            added.size() == 1 ? SampleRange{begin, begin + frame_samples} : added.back().range;
        added.back().id = last = last + (one_in(50) ? 1 << 20 : 1 + turn % 3);
        demand.add(added.back().range, added.back().modules, last);
      } else {
        std::swap(added[*rc::gen::inRange<size_t>(0, added.size())], added.back());
        demand.remove(added.back().range, added.back().modules, added.back().id);
        added.pop_back();
      }
      const ModuleId module{static_cast<uint32_t>(turn) % modules};
      const SampleSet needed = union_on(module, added);
      SampleSet& claimed = at_node[module.value];
      for (SampleRange span : demand.take_changed(module).ranges) {
        claimed.remove(span);
        for (auto part = demand.claims(module, span, 2); !part.empty();
             part = demand.claims(module, span, 2)) {
          claimed.add(SampleSet{part});
          span.begin = part.size() == 2 ? part.back().end : span.end;
        }
      }
      RC_ASSERT((needed - claimed).empty());
      RC_ASSERT(size_of(claimed) <= std::max(room, size_of(needed)));
      RC_ASSERT(!demand.surely_fits({&module, 1}, {}, size_of(needed) - 1));
      RC_ASSERT(demand.total_size() >= size_of(needed));
      RC_ASSERT(!one_in(20) || demand.size(module) == size_of(needed));
    }
  }));
}

}  // namespace
}  // namespace pluck
