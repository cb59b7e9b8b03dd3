#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "hits/channel_health.h"
#include "hits/slice_store.h"
#include "unit/hits/plain_finder.h"
#include "unit/hits/wires.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t any_rate = 1'000'000'000;
constexpr uint32_t usual_rate = 10'000;

template <class T>
T draw(T least, T most) {
  return *rc::gen::resize(100, rc::gen::inRange<T>(least, most + 1));
}

Wires flat(uint32_t channels, int64_t samples, uint16_t value = 2000) {
  return {channels, std::vector<uint16_t>(samples * channels, value)};
}

std::vector<FoundHit> plain_hits(const Wires& wires, const Ring& ring, int64_t count, uint32_t threshold) {
  std::vector<FoundHit> hits;
  for (uint32_t channel = 0; channel < wires.channels; ++channel) {
    PlainSamples samples(wires.samples());
    for (int64_t sample = 0; sample < wires.samples(); ++sample) {
      if (ring.has(SearchRig::origin + sample)) {
        samples[sample] = wires.at(sample, channel);
      }
    }
    add_plain_hits(samples, count, static_cast<int32_t>(threshold), SearchRig::period,
                   {SearchRig::time_of(0), LinkId{0}, channel}, hits);
  }
  std::ranges::sort(hits);
  return hits;
}

/// All but the last block, in slices of so many blocks, as one.
HitSlice search_all(SearchRig& rig, const Wires& wires, int64_t blocks = 16) {
  HitSlice all;
  const int64_t end = (wires.samples() / block_samples - 1) * block_samples;
  for (int64_t first = 0; first < end; first += blocks * block_samples) {
    const HitSlice slice = rig.slice({first, std::min(first + blocks * block_samples, end)});
    all.hits.insert(all.hits.end(), slice.hits.begin(), slice.hits.end());
    all.unsearched.insert(all.unsearched.end(), slice.unsearched.begin(), slice.unsearched.end());
  }
  join_unsearched(all.unsearched);
  return all;
}

HitSlice search_all(const Wires& wires, HitSettings settings) {
  SearchRig rig(wires, std::move(settings));
  return search_all(rig, wires);
}

FoundHit hit(int64_t sample, uint32_t channel, uint32_t samples, int32_t peak, int32_t charge) {
  return {SearchRig::time_of(sample), LinkId{0}, channel, samples, peak, charge};
}

RC_GTEST_PROP(BlockSurvey, EveryKernelGivesThePlainSums, ()) {
  const auto channels = draw<uint32_t>(1, 130);
  const auto spread = draw<uint32_t>(0, 16);
  std::mt19937 random(draw<uint32_t>(0, 1U << 30));
  std::vector<uint16_t> pedestals(channels);
  std::ranges::generate(pedestals, [&] { return random() % 4 == 0 ? -(random() % 2) : random(); });
  std::vector<uint16_t> values(block_samples * channels);
  for (size_t place = 0; place < values.size(); ++place) {
    values[place] = pedestals[place % channels] + random() % (1U << spread) - (1U << spread) / 2;
  }
  for (const SurveyKernel kernel : survey_kernels()) {
    BlockSurvey survey(channels, kernel);
    std::ranges::copy(pedestals, survey.pedestals().begin());
    const SurveyColumns& found = survey.run(values);
    for (uint32_t channel = 0; channel < channels; ++channel) {
      int farthest = 0;
      int distance = 0;
      int votes = 0;
      for (size_t place = channel; place < values.size(); place += channels) {
        const int height = values[place] - pedestals[channel];
        farthest = std::max(farthest, std::abs(height));
        distance += std::abs(height);
        votes += std::clamp(height, -1, 1);
      }
      RC_ASSERT(found.farthest[channel] == farthest);
      RC_ASSERT(found.distance[channel] == std::min(distance, 65535));
      RC_ASSERT(found.votes[channel] == votes);
    }
  }
}

RC_GTEST_PROP(SliceSearch, GivesThePlainHitsAndListsAllElse, ()) {
  const int64_t blocks = draw<int64_t>(2, 24);
  Wires wires = flat(draw<uint32_t>(1, 40), blocks * block_samples, *rc::gen::element(0, 2000, 65535));
  std::mt19937 random(draw<uint32_t>(0, 1U << 30));
  const auto noise = draw<uint32_t>(1, 12);
  for (int64_t place = 0; place < std::ssize(wires.values); ++place) {
    wires.add(place / wires.channels, place % wires.channels, static_cast<double>(random() % noise));
  }
  for (int steps = draw(0, 40); steps > 0; --steps) {
    const auto channel = draw<uint32_t>(0, wires.channels - 1);
    const int64_t first = draw<int64_t>(0, wires.samples() - 1);
    const int64_t end = std::min(first + (int64_t{1} << draw(0, 13)), wires.samples());
    const int height = draw(-1, 1) * (1 << draw(0, 16));
    for (int64_t sample = first; sample < end; ++sample) {
      wires.add(sample, channel, height);
    }
  }
  // None is as long as a slice, after which the pedestals would start again.
  RangeSet<int64_t> lost;
  for (int64_t block = 0; block < blocks; block += 4) {
    const int64_t first = block * block_samples + draw(1, 300);
    lost.add({first, first + draw(0, 1) * draw(1, 600)});
  }
  const auto threshold = draw<uint32_t>(10, 80);
  SearchRig rig(wires, {threshold, any_rate}, lost, *rc::gen::elementOf(survey_kernels()));
  const HitSlice found = search_all(rig, wires, 4 * draw(1, 3));
  const int64_t count = (blocks - 1) * block_samples;
  RC_ASSERT(found.hits == plain_hits(wires, rig.rings.ring(0), count, threshold));

  RangeSet<int64_t> listed;
  for (const Unsearched& entry : found.unsearched) {
    if (entry.reason != UnsearchedReason::no_pedestal) {
      listed.add({SearchRig::sample_of(entry.window.begin), SearchRig::sample_of(entry.window.end)});
    }
  }
  for (int64_t sample = 0; sample < count; ++sample) {
    RC_ASSERT(listed.contains(sample) != rig.rings.ring(0).has(SearchRig::origin + sample));
  }
}

TEST(SliceSearch, GivesThePlainHitsOfRealWiresWithEveryKernel) {
  for (const Wires& wires : test_wires(40 * block_samples)) {
    for (const SurveyKernel kernel : survey_kernels()) {
      SearchRig rig(wires, {25, any_rate}, {}, kernel);
      const std::vector<FoundHit> hits = search_all(rig, wires).hits;
      EXPECT_GT(hits.size(), 50);
      EXPECT_EQ(hits, plain_hits(wires, rig.rings.ring(0), 39 * block_samples, 25)) << kernel.name;
    }
  }
}

TEST(SliceSearch, AHitIsARunPastTheThresholdOnOneSideAndIsWholeAcrossSlices) {
  Wires wires = flat(2, 4 * block_samples);
  for (const auto& [sample, height] :
       {std::pair(9, 60), {10, 61}, {11, 90}, {12, -70}, {13, -61}, {14, -60}}) {
    wires.add(sample, 1, height);
  }
  for (int64_t sample = 250; sample < 250 + 300; ++sample) {
    wires.add(sample, 0, 100);
  }
  SearchRig rig(wires, {60, any_rate});
  EXPECT_THAT(rig.slice({0, 256}).hits,
              ElementsAre(hit(10, 1, 2, 90, 151), hit(12, 1, 2, -70, -131), hit(250, 0, 256, 100, 25600)));
  EXPECT_THAT(rig.slice({256, 768}).hits, ElementsAre(hit(506, 0, 44, 100, 4400)));
}

/// The channels that have no hit by themselves.
std::vector<uint32_t> quiet_channels(const Wires& wires, uint32_t threshold) {
  std::vector<bool> has_hit(wires.channels);
  for (const FoundHit& each : search_all(wires, {threshold, any_rate}).hits) {
    has_hit[each.channel] = true;
  }
  std::vector<uint32_t> quiet;
  for (uint32_t channel = 0; channel < wires.channels; ++channel) {
    if (!has_hit[channel]) {
      quiet.push_back(channel);
    }
  }
  return quiet;
}

TEST(SliceSearch, FindsEachPulseOnceAmidDriftAndCommonNoiseAndNothingElse) {
  for (Wires wires : test_wires(400 * block_samples)) {
    const std::vector<uint32_t> quiet = quiet_channels(wires, 35);
    ASSERT_GE(quiet.size(), 25);
    std::map<std::pair<uint32_t, int64_t>, int> pulses;
    for (int64_t sample = 0; sample < wires.samples(); ++sample) {
      const auto time = static_cast<double>(sample);
      for (const uint32_t channel : quiet) {
        wires.add(sample, channel, (channel % 2 == 0 ? time : -time) / 1500 + 15 * std::sin(time / 11));
      }
      if (const uint32_t channel = quiet[sample % quiet.size()]; sample % 101 == 100 && sample < 398 * 256) {
        pulses[{channel, sample}] = sample % 2 == 0 ? 300 : -300;
        wires.add_pulse(sample, channel, pulses[{channel, sample}]);
      }
    }
    for (const FoundHit& each : search_all(wires, {60, usual_rate}).hits) {
      if (std::ranges::binary_search(quiet, each.channel)) {
        const int64_t first = SearchRig::sample_of(each.t);
        const auto pulse = pulses.lower_bound({each.channel, first});
        ASSERT_TRUE(pulse != pulses.end() && pulse->first < std::pair(each.channel, first + each.samples))
            << each.channel << " at " << first;
        EXPECT_NEAR(each.peak, pulse->second, 60);
        pulses.erase(pulse);
      }
    }
    EXPECT_THAT(pulses, IsEmpty());
  }
}

TEST(SliceSearch, APedestalThatJumpsIsFoundAgain) {
  Wires wires = flat(1, 60 * block_samples);
  for (int64_t sample = 2 * block_samples; sample < wires.samples(); ++sample) {
    wires.add(sample, 0, sample == 50 * block_samples ? -1100 : -1000);
  }
  const std::vector<FoundHit> hits = search_all(wires, {60, usual_rate}).hits;
  ASSERT_EQ(hits.size(), blocks_for_new_pedestal + 1);
  EXPECT_EQ(hits.back(), hit(50 * block_samples, 0, 1, -100, -100));
}

TEST(SliceSearch, ALinkThatBeginsInAPulseGetsItsTruePedestal) {
  Wires wires = flat(1, 8 * block_samples);
  std::fill_n(wires.values.begin() + 250, 6, 2300);
  SearchRig rig(wires, {60, usual_rate}, {{{0, 250}}});
  EXPECT_THAT(search_all(rig, wires).hits, ElementsAre(hit(250, 0, 6, 300, 1800)));
  SearchRig broken(wires, {60, usual_rate}, {{{0, 250}, {256, 600}}});
  const HitSlice found = search_all(broken, wires);
  EXPECT_THAT(found.hits, IsEmpty());
  EXPECT_THAT(found.unsearched,
              testing::Contains(Unsearched{UnsearchedReason::no_pedestal,
                                           {LinkId{0}, LinkId{1}},
                                           std::nullopt,
                                           {SearchRig::time_of(250), SearchRig::time_of(256)}}));
}

TEST(SliceSearch, ABoardThatComesBackWithOtherPedestalsMakesNoHits) {
  Wires wires = flat(1, 80 * block_samples);
  std::fill(wires.values.begin() + 30 * block_samples, wires.values.end(), 900);
  SearchRig rig(wires, {60, usual_rate}, {{{10 * block_samples, 40 * block_samples}}});
  EXPECT_THAT(search_all(rig, wires).hits, IsEmpty());
}

TEST(SliceSearch, AScreamingChannelIsMaskedUntilItHasBeenQuiet) {
  constexpr int64_t second = 2'000'000;
  Wires wires = flat(2, 2 * second);
  for (int64_t sample = 0; sample < second / 4; sample += 10) {
    wires.add(sample, 1, 500);
  }
  for (const int64_t sample : {second, 3 * second / 2}) {
    wires.add(sample, 0, 100);
    wires.add(sample, 1, 100);
  }
  const HitSlice found = search_all(wires, {60, usual_rate});
  // Its burst is the hits of 0.1 s at the highest rate.
  EXPECT_NEAR(found.hits.size(), 1050, 30);
  EXPECT_THAT(std::span(found.hits).last(3),
              ElementsAre(hit(second, 0, 1, 100, 100), hit(3 * second / 2, 0, 1, 100, 100),
                          hit(3 * second / 2, 1, 1, 100, 100)));
  ASSERT_EQ(found.unsearched.size(), 1);
  const Unsearched& mask = found.unsearched.front();
  EXPECT_EQ(mask.reason, UnsearchedReason::screaming);
  EXPECT_EQ(mask.channel, 1);
  EXPECT_EQ((mask.window.begin - found.hits[found.hits.size() - 4].t - 1ns) / (10 * SearchRig::period), 0);
  EXPECT_NEAR(seconds(mask.window.end - SearchRig::time_of(0)), 0.25 + 1.1, 0.01);
}

TEST(SliceSearch, AHigherAllowedRateMasksNoChannelForItsEarlierHits) {
  constexpr int64_t half = 4 * block_samples;
  Wires wires = flat(2, 3 * half);
  for (int64_t sample = 0; sample < 200; sample += 10) {
    wires.add(sample, 0, 100);
    wires.add(sample, 1, 100);
    wires.add(sample + 5, 1, 100);
  }
  wires.add(half + 300, 0, 100);
  wires.add(half + 300, 1, 100);
  SearchRig strict(wires, {60, 1});
  ASSERT_EQ(strict.slice({0, half}).unsearched.size(), 1);
  SearchRig lenient(wires, {60, usual_rate});
  lenient.search.resume(strict.search.channels());
  const HitSlice found = lenient.slice({half, 2 * half});
  EXPECT_THAT(found.unsearched, IsEmpty());
  EXPECT_THAT(found.hits, ElementsAre(hit(half + 300, 0, 1, 100, 100), hit(half + 300, 1, 1, 100, 100)));
}

TEST(SliceSearch, OnlyTheWildOnesOfRealWiresAreMasked) {
  for (const Wires& wires : test_wires(200 * block_samples)) {
    std::vector<int64_t> counts(wires.channels);
    for (const FoundHit& each : search_all(wires, {60, any_rate}).hits) {
      ++counts[each.channel];
    }
    std::vector<bool> is_masked(wires.channels);
    for (const Unsearched& entry : search_all(wires, {60, usual_rate}).unsearched) {
      is_masked[entry.channel.value()] = true;
    }
    for (uint32_t channel = 0; channel < wires.channels; ++channel) {
      EXPECT_EQ(is_masked[channel], counts[channel] > 1500) << channel << " has " << counts[channel];
    }
  }
}

TEST(SliceSearch, AConfiguredMaskIsListedAndEndsWithItsSetting) {
  Wires wires = flat(3, 4 * block_samples);
  wires.add(10, 1, 100);
  wires.add(300, 1, 100);
  SearchRig rig(wires, {60, usual_rate, {{LinkId{0}, 1}}});
  const HitSlice slice = rig.slice({0, 256});
  EXPECT_THAT(slice.hits, IsEmpty());
  EXPECT_THAT(slice.unsearched,
              ElementsAre(Unsearched{UnsearchedReason::masked, {LinkId{0}, LinkId{1}}, 1, slice.window}));
  SearchRig next(wires, {60, usual_rate});
  next.search.resume(rig.search.channels());
  EXPECT_EQ(next.slice({256, 512}).hits.size(), 1);
}

TEST(SliceSearch, AFloodIsCutOffAndListedAndFitsTheStore) {
  Wires wires = flat(64, 20 * block_samples, 30000);
  for (int64_t place = 64 * block_samples; place < std::ssize(wires.values); ++place) {
    wires.values[place] = place / 64 % 2 == 0 ? 0 : 65535;
  }
  SearchRig rig(wires, {60, any_rate});
  const HitSlice slice = rig.slice({0, 16 * block_samples});
  EXPECT_EQ(slice.hits.size(), most_findings_of_link(1));
  EXPECT_THAT(slice.unsearched, ElementsAre(Unsearched{UnsearchedReason::flooded,
                                                       {LinkId{0}, LinkId{1}},
                                                       std::nullopt,
                                                       {SearchRig::time_of(9 * 256), slice.window.end}}));
  EXPECT_LE(encode(slice, HitSlice::encoded_in).size(), most_slice_bytes(1, 64));
}

TEST(SliceSearch, TimesThatMayNameOtherSamplesAreNotSearched) {
  Wires wires = flat(1, 4 * block_samples);
  wires.add(10, 0, 100);
  wires.add(20, 0, 100);
  SearchRig rig(wires, {60, usual_rate});
  const SpentTimes spent(rig.rings.layout, rig.rings.memory);
  spent.by_earlier_rings.store({{{SearchRig::origin + 5, SearchRig::origin + 15}}});
  spent.is_open = 0;
  const HitSlice slice = rig.slice({0, 256});
  EXPECT_THAT(slice.hits, ElementsAre(hit(20, 0, 1, 100, 100)));
  EXPECT_THAT(slice.unsearched, ElementsAre(Unsearched{UnsearchedReason::repeated_time,
                                                       {LinkId{0}, LinkId{1}},
                                                       std::nullopt,
                                                       {SearchRig::time_of(5), SearchRig::time_of(15)}}));
  EXPECT_TRUE(slice.is_unsure);
  spent.is_open = 1;
  EXPECT_FALSE(rig.slice({256, 512}).is_unsure);
}

TEST(ChannelHealth, KnowsPedestalsNoiseAndRatesAndNamesTheBadChannels) {
  constexpr int64_t samples = 7815 * block_samples;
  Wires wires = flat(4, samples + block_samples, 1000);
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  for (int64_t sample = 0; sample < wires.samples(); ++sample) {
    wires.add(sample, 0, 500 + 8 * normal(random) + (sample % 20'000 == 999 ? 200 : 0));
    wires.add(sample, 2, sample % 20 == 0 ? 300 : 0);
  }
  SearchRig rig(wires, {60, usual_rate, {{LinkId{0}, 3}}});
  ChannelHealth health(rig.rings.config.detector, rig.rings.layout.links);
  const HitSlice slice = rig.slice({0, samples});
  health.note(slice, rig.search.channels(), Instant{});
  const std::vector<ChannelFigures> figures = health.report({LinkId{0}, LinkId{9}}).links.at(0).channels;
  EXPECT_NEAR(figures.at(0).pedestal, 1500, 1);
  EXPECT_NEAR(figures.at(0).noise, 8, 0.2);
  EXPECT_NEAR(figures.at(0).rate_hz, 100, 1);
  EXPECT_NEAR(figures.at(2).rate_hz, 100'000, 1000);
  std::vector<ChannelCondition> conditions;
  std::ranges::transform(figures, std::back_inserter(conditions), &ChannelFigures::condition);
  using enum ChannelCondition;
  EXPECT_THAT(conditions, ElementsAre(good, stuck, screaming, masked));
  Report report;
  health.add_to(report);
  EXPECT_THAT(report.alarms, ElementsAre("stuck at one value: channel 0:1", HasSubstr(": channel 0:2")));

  ChannelHealth starved = health;
  starved.forget_old(Instant{11s});
  EXPECT_THAT(starved.report({LinkId{0}, LinkId{1}}).links.at(0).channels, IsEmpty());

  health.note(rig.slice({2 * samples, 3 * samples}), rig.search.channels(), Instant{11s});
  report = {};
  health.add_to(report);
  EXPECT_THAT(report.alarms, IsEmpty());
  EXPECT_THAT(health.report({LinkId{0}, LinkId{1}}).links.at(0).channels, IsEmpty());
}

}  // namespace
}  // namespace pluck
