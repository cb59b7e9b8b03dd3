#include "export/sample_plan.h"

#include <gmock/gmock.h>

#include <random>

#include "support/fake_log.h"

namespace pluck {
namespace {

constexpr Geometry detector = FakeLog::detector;

struct Row {
  LinkId link;
  SampleIndex sample;
  bool is_read = false;
};

std::vector<Row> rows_of(const SamplePlan& plan) {
  std::vector<Row> rows;
  for (size_t number = 0; number < plan.strips(); ++number) {
    const Record strip = plan.strip(number);
    const SampleRange range = detector.samples_in(strip.stretch());
    for (const LinkRange links : strip.links(detector)) {
      for (LinkId link = links.begin; link < links.end; ++link) {
        for (SampleIndex sample = range.begin; sample < range.end; ++sample) {
          rows.push_back({link, sample, gaps_within({sample, sample + 1}, strip.missing_on(link)).empty()});
        }
      }
    }
  }
  return rows;
}

TEST(SamplePlan, EachFragmentIsOneRangeOfRowsAndEachSampleHasOneRow) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    Excerpt excerpt;
    if (round % 2 == 1) {
      excerpt.links = {{{LinkId{0}, LinkId{1}}, {LinkId{2}, LinkId{5}}, {LinkId{10}, LinkId{11}}}};
    }
    SamplePlan plan(detector);
    std::vector<Record> records;
    while (records.size() < 12) {
      const int64_t begin = random() % 100;
      const SampleRange window = samples(begin, begin + random() % 30);
      Record& record = records.emplace_back(Record{
          .accepted =
              FakeLog::accepted(records.size(), window, {ModuleId(random() % 2), ModuleId(2 + random() % 2)}),
          .packs = {PackRef{}},
          .excerpt = excerpt});
      if (window.size() > 4 && random() % 2 == 0) {
        record.missing = {
            {detector.links_of(record.accepted.modules[0]).begin, {window.begin + 1, window.end - 2}}};
      }
      plan.add(record);
    }
    std::vector<SamplePlan::Place> places;
    plan.lay_out([&](const SamplePlan::Place& place) { places.push_back(place); });
    const std::vector<Row> rows = rows_of(plan);

    std::map<std::pair<LinkId, SampleIndex>, bool> is_had;
    std::vector<LinkRuns> placed(records.size());
    for (const SamplePlan::Place& place : places) {
      const Record& record = records[place.trigger];
      ASSERT_EQ(place.samples, detector.samples_in(record.window()));
      placed[place.trigger].push_back(place.links);
      for (LinkId link = place.links.begin; link < place.links.end; ++link) {
        for (SampleIndex sample = place.samples.begin; sample < place.samples.end; ++sample) {
          const Row row =
              rows.at(place.row + (link - place.links.begin) * place.stride + (sample - place.samples.begin));
          ASSERT_EQ(std::pair(row.link, row.sample), std::pair(link, sample));
          is_had[{link, sample}] |= gaps_within({sample, sample + 1}, record.missing_on(link)).empty();
        }
      }
    }
    for (const Record& record : records) {
      ASSERT_EQ(placed[record.number()], record.links(detector));
    }
    ASSERT_EQ(rows.size(), is_had.size());
    for (const Row& row : rows) {
      ASSERT_EQ(row.is_read, is_had.at({row.link, row.sample}));
    }
  }
}

TEST(SamplePlan, RecordsWithNoPackInCommonShareNothing) {
  SamplePlan plan(detector);
  for (const uint64_t pack : {1, 2, 1}) {
    plan.add(FakeLog::record(samples(0, 10), {{.blob = {.id = {1, pack}}}}));
  }
  std::vector<uint64_t> rows;
  plan.lay_out([&](const SamplePlan::Place& place) { rows.push_back(place.row); });
  EXPECT_THAT(rows, testing::ElementsAre(0, 30, 0));
}

}  // namespace
}  // namespace pluck
