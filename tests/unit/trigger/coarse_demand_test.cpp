#include "trigger/shard/claims/coarse_demand.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr uint32_t modules = 3;

int64_t any_in(int64_t from, int64_t to) {
  return *rc::gen::resize(100, rc::gen::inRange(from, to));
}

int64_t frames(int64_t from, int64_t to) {
  return frame_samples * any_in(from, to);
}

bool one_in(int64_t times) {
  return any_in(0, times) == 0;
}

/// The last module is another shard's.
Rows any_batch(TriggerId& last) {
  TriggerBatchMaker maker;
  for (int64_t rows = any_in(1, 4); rows > 0; --rows) {
    ModuleList own;
    for (ModuleId module; module.value <= modules; ++module) {
      if (one_in(2)) {
        own.push_back(module);
      }
    }
    const SampleIndex begin{frames(0, 300)};
    maker.add({.id = ++last, .samples = {begin, begin + frames(0, 20)}, .modules = own});
  }
  return maker.finish({}, false);
}

SampleSet union_on(ModuleId module, const std::vector<Rows>& added) {
  SampleSet all;
  for (const Rows& rows : added) {
    for (const TriggerRow& row : rows) {
      all.add(std::ranges::count(row.modules, module) > 0 ? row.samples : SampleRange{});
    }
  }
  return all;
}

/// As a node would, from Keeps that have little room.
void follow_changes(CoarseDemand& demand, ModuleId module, SampleSet& claimed) {
  for (SampleRange span : demand.take_changed(module).ranges) {
    claimed.remove(span);
    for (auto part = demand.ranges(module, span, 2); !part.empty(); part = demand.ranges(module, span, 2)) {
      claimed.add(SampleSet{part});
      span.begin = part.size() == 2 ? part.back().end : span.end;
    }
  }
}

TEST(CoarseDemand, ClaimsAllThatIsNeededAndNoMoreThanThereIsRoomFor) {
  const Config config{.detector = {modules + 1, 1, 1, 1us},
                      .nodes = sim_nodes({{Role::link, modules + 1}, {Role::readout, modules + 1}})};
  const OwnModules own(config, std::array<uint32_t, modules>{0, 1, 2});
  EXPECT_TRUE(rc::check([&] {
    CoarseDemand demand(own);
    std::vector<Rows> added;
    std::array<SampleSet, modules> at_node;
    std::array<bool, modules> is_forbidden{};
    int64_t room = 0;
    TriggerId last;
    for (int turn = 0; turn < 150; ++turn) {
      const ModuleId module{static_cast<uint32_t>(turn) % modules};
      if (turn == 0 || one_in(20)) {
        room = frames(100, 400);
        demand.set_recent({SampleIndex{frames(0, 100)}, SampleIndex{frames(50, 300)}}, room);
      }
      if (bool& forbids = is_forbidden[module.value]; one_in(forbids ? 4 : 20)) {
        demand.forbid_cover({&module, 1}, forbids = !forbids);
      }
      if (added.empty() || one_in(3)) {
        demand.add(added.emplace_back(any_batch(last)));
      } else {
        const auto rows = added.begin() + any_in(0, std::ssize(added));
        const RowSet leaving = rows->where([](const TriggerRow& /*row*/) { return one_in(2); });
        demand.remove(*rows & leaving);
        if ((*rows -= leaving).empty()) {
          added.erase(rows);
        }
      }
      const SampleSet needed = union_on(module, added);
      SampleSet& claimed = at_node[module.value];
      follow_changes(demand, module, claimed);
      RC_ASSERT((needed - claimed).empty());
      RC_ASSERT(length_of(claimed) <= std::max(is_forbidden[module.value] ? 0 : room, length_of(needed)));
      int64_t total = 0;
      for (ModuleId each; each.value < modules; ++each) {
        total += length_of(union_on(each, added));
      }
      RC_ASSERT(demand.most_total_size() >= total);
    }
    for (const Rows& rows : added) {
      demand.remove(rows);
    }
    RC_ASSERT(demand.windows() == 0);
    RC_ASSERT(demand.most_total_size() == 0);
  }));
}

}  // namespace
}  // namespace pluck
