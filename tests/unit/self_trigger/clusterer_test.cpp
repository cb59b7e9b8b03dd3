#include <gmock/gmock.h>

#include "support/sim_loop.h"
#include "unit/self_trigger/plain_clusters.h"

namespace pluck {
namespace {

constexpr Geometry detector{.modules = 12, .links_per_module = 2, .channels = 2, .sample_period = 1us};
constexpr DetectorTime origin{1000s};
using GapAt = std::function<Duration(DetectorTime)>;

Pulse pulse_on(uint32_t module, Duration time) {
  return {origin + time, module * 4, 100};
}

/// It is fed in pieces of random lengths, and must keep the word of closed_until().
std::vector<HitCluster> clusters_of(std::span<const Pulse> pulses, const GapAt& gap_at, TimeRange during,
                                    SimRandom& random) {
  Clusterer clusterer(detector, during.begin);
  std::vector<HitCluster> clusters;
  for (DetectorTime from = during.begin; from < during.end;) {
    const DetectorTime until = std::min(from + random.spread(10us, 40ms), period_begin(from) + search_period);
    const DetectorTime promised = clusterer.closed_until();
    const size_t earlier = clusters.size();
    clusterer.add({std::ranges::lower_bound(pulses, from, {}, &Pulse::t),
                   std::ranges::lower_bound(pulses, until, {}, &Pulse::t)},
                  until, gap_at(from), clusters);
    for (const HitCluster& cluster : std::span(clusters).subspan(earlier)) {
      EXPECT_GE(cluster.first.t, promised);
    }
    EXPECT_GE(clusterer.closed_until(), until - 2 * search_period);
    from = until;
  }
  return in_order(std::move(clusters));
}

std::vector<uint64_t> sizes_of(const std::vector<Pulse>& pulses) {
  SimRandom random(1);
  std::vector<uint64_t> sizes;
  for (const HitCluster& cluster :
       clusters_of(pulses, [](DetectorTime) { return 1ms; }, {origin, origin + 1s}, random)) {
    sizes.push_back(cluster.hits);
  }
  return sizes;
}

TEST(Clusterer, JoinsNeighbouringModulesWithinTheGapAndNoOthers) {
  using testing::ElementsAre;
  EXPECT_THAT(sizes_of({pulse_on(3, 900us), pulse_on(4, 1900us), pulse_on(5, 2900us)}), ElementsAre(3));
  EXPECT_THAT(sizes_of({pulse_on(3, 0ms), pulse_on(5, 0ms)}), ElementsAre(1, 1));
  EXPECT_THAT(sizes_of({pulse_on(3, 0ms), pulse_on(3, 2ms)}), ElementsAre(1, 1));
  EXPECT_THAT(sizes_of({pulse_on(3, 19500us), pulse_on(3, 20100us)}), ElementsAre(2));
}

TEST(Clusterer, CutsEndlessActivityAtEachPeriod) {
  std::vector<Pulse> pulses;
  for (Duration time = 15ms; time < 85ms; time += 1ms) {
    pulses.push_back(pulse_on(0, time));
  }
  EXPECT_THAT(sizes_of(pulses), testing::ElementsAre(25, 20, 20, 5));
}

TEST(Clusterer, FollowsThePlainRuleWhereverItStartsAndHoweverItIsFed) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    SimRandom random(seed);
    const std::array gaps{random.between(300us, 10ms), random.between(300us, 10ms)};
    const DetectorTime change = origin + search_period * static_cast<int64_t>(random.below(20));
    const GapAt gap_at = [&](DetectorTime time) { return gaps.at(time < change ? 0 : 1); };
    std::vector<Pulse> pulses;
    const double density = random.one_of({0.002, 0.01, 0.03, 0.1});
    for (DetectorTime t = origin; t < origin + 300ms; t += 500us) {
      const size_t earlier = pulses.size();
      for (uint32_t wire = 0; wire < 48; ++wire) {
        if (random.chance(density / 2)) {
          pulses.push_back(
              {t, wire, static_cast<uint32_t>(random.below(4)), static_cast<uint32_t>(random.below(256))});
        }
      }
      // Finders' hits of one time come in any order.
      std::reverse(pulses.begin() + static_cast<ptrdiff_t>(earlier), pulses.end());
    }
    std::vector<HitCluster> plain = PlainClusters(detector, pulses, gap_at).all();
    ASSERT_TRUE(clusters_of(pulses, gap_at, {origin, origin + 400ms}, random) == plain);

    std::vector<HitCluster> late = clusters_of(pulses, gap_at, {origin + 100ms, origin + 400ms}, random);
    for (std::vector<HitCluster>* each : {&plain, &late}) {
      std::erase_if(*each, [](const HitCluster& one) { return one.first.t < origin + 140ms; });
    }
    ASSERT_TRUE(late == plain);
  }
}

}  // namespace
}  // namespace pluck
