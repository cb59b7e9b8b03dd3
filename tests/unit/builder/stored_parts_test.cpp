#include "builder/stored_parts.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

RangeSet<LinkId> links(uint32_t begin, uint32_t end) {
  return {{{LinkId{begin}, LinkId{end}}}};
}

SampleRange samples(int begin, int end) {
  return {SampleIndex(begin), SampleIndex(end)};
}

Job job_for(SampleRange range) {
  return {.run = RunNumber{3}, .wanted = {{ModuleId{0}, {range}}, {ModuleId{1}, {range}}}};
}

std::vector<StoredPart> listed(const StoredParts& stored, int first_needed, Instant now = {}) {
  return stored.list({Epoch{2}, SampleIndex(first_needed), max_stored_parts_weight}, now).parts;
}

// A deferred link has neither samples nor gaps, so a leader would take all of its samples for stored.
TEST(StoredParts, ADeferredLinkIsNotStored) {
  const Part part{.links = links(0, 4), .deferred = links(2, 4)};
  EXPECT_EQ(StoredParts::describe(job_for(samples(10, 20)), part).links, links(0, 2));
}

TEST(StoredParts, AnotherPartsLinkIsNotStored) {
  EXPECT_EQ(StoredParts::describe(job_for(samples(10, 20)), {.links = links(1, 3)}).links, links(1, 3));
}

TEST(StoredParts, AListedPartHasItsRunRangesGapsAndAge) {
  const Part part{.links = links(0, 4), .gaps = {{LinkId{1}, samples(12, 15), GapReason{}}}};
  StoredParts stored;
  stored.add(StoredParts::describe(job_for(samples(10, 20)), part), Instant{} + 1s);
  const std::vector<StoredPart> parts = listed(stored, 0, Instant{} + 3s);
  ASSERT_EQ(parts.size(), 1U);
  EXPECT_EQ(parts[0].run, RunNumber{3});
  ASSERT_EQ(parts[0].wanted.size(), 2U);
  EXPECT_EQ(parts[0].wanted[1].ranges, std::vector{samples(10, 20)});
  ASSERT_EQ(parts[0].gaps.size(), 1U);
  EXPECT_EQ(parts[0].gaps[0].link, LinkId{1});
  EXPECT_EQ(parts[0].gaps[0].range, samples(12, 15));
  EXPECT_EQ(parts[0].age, 2s);
}

TEST(StoredParts, APartIsListedWhileItsLastSampleIsNeeded) {
  StoredParts stored;
  stored.add(StoredParts::describe(job_for(samples(10, 20)), {.links = links(0, 4)}), {});
  EXPECT_EQ(listed(stored, 19).size(), 1U);
  EXPECT_EQ(listed(stored, 20).size(), 0U);
}

}  // namespace
}  // namespace pluck
