#include "log/needed_pages.h"

#include <gtest/gtest.h>

#include "log/catalog.h"
#include "log/volumes.h"

namespace pluck {
namespace {

RangeSet<PageNumber> pages(std::initializer_list<Range<uint64_t>> ranges) {
  RangeSet<PageNumber> set;
  for (const auto [begin, end] : ranges) {
    set.add({PageNumber{begin}, PageNumber{end}});
  }
  return set;
}

/// Four runs that start in the pages 3, 21, 101 and 201. The middle two are archived.
class NeededPagesTest : public testing::Test {
 protected:
  NeededPagesTest() {
    for (const uint64_t page : {3, 21, 101, 201}) {
      bodies[page].events.push_back({.run = ++state.run, .what = RunStarted{}});
    }
    state.run_page = state.configured_page = state.archived_runs_page = state.unsaved_from = PageNumber{201};
    state.archived_pages = pages({{15, 201}});
    state.volumes.archived.add({volume_id(RunNumber{2}, 0), volume_id(RunNumber{4}, 0)});
    state.volumes.freeable.volumes = state.volumes.archived;
  }

  RangeSet<PageNumber> freeable() {
    headers.assign(1, {});
    for (PageNumber number{1}; number.value < bodies.size(); ++number) {
      PageHeader header;
      header.contents = summarise(number, bodies[number.value]);
      header.catalog = number.value == 1 ? header.catalog : catalog_after({}, headers.back());
      headers.push_back(std::move(header));
    }
    NeededPages needed(state, spare_pages(state, {}));
    scan({PageNumber{1}, PageNumber{bodies.size()}}, needed);
    return needed.freeable();
  }

  void scan(Range<PageNumber> range, NeededPages& needed) {
    EXPECT_FALSE(state.freed_stretches.contains(range.end - 1));
    const PageHeader& last = headers[range.end.value - 1];
    for (const CatalogEntry& entry : last.catalog) {
      if (entry.contents.pages.begin >= range.begin && needed.wants(entry.contents)) {
        scan(entry.contents.pages, needed);
      }
    }
    needed.wants(last.contents);
  }

  LogState state;
  std::vector<PageBody> bodies = std::vector<PageBody>(600);
  std::vector<PageHeader> headers;
};

TEST_F(NeededPagesTest, ARunKeepsTheNextOnesStartAndThePagesThatLeadThere) {
  EXPECT_EQ(state.freed_stretches = freeable(), pages({{22, 24}, {25, 64}, {65, 200}}));
  EXPECT_EQ(freeable(), state.freed_stretches);
}

TEST_F(NeededPagesTest, ARunKeepsAllPagesUpToItsLastRecord) {
  bodies[130].saved.emplace_back().trigger = trigger_id(RunNumber{1}, 1);
  EXPECT_EQ(freeable(), pages({{131, 136}, {137, 192}, {193, 200}}));
}

TEST_F(NeededPagesTest, ARunThatIsStillStoppingKeepsAllLaterPages) {
  state.draining.add({RunNumber{1}, RunNumber{2}});
  EXPECT_TRUE(freeable().empty());
}

TEST_F(NeededPagesTest, AnArchivedRunThatLacksSomethingStays) {
  state.volumes.freeable.volumes.remove({volume_id(RunNumber{3}, 1), volume_id(RunNumber{3}, 2)});
  EXPECT_EQ(freeable(), pages({{22, 24}, {25, 64}, {65, 100}}));
}

TEST_F(NeededPagesTest, APageThatWasGivenUpIsSparedUntilItIsVerified) {
  const RangeSet<PageNumber> lost = pages({{5, 6}, {9, 10}});
  note_archived_pages(state, {.pages = pages({{1, 15}}), .given_up = lost});
  EXPECT_EQ(state.volumes.freed.given_up_pages, lost);
  note_archived_pages(state, {.pages = pages({{5, 6}})});
  EXPECT_EQ(state.volumes.freed.given_up_pages, pages({{9, 10}}));
}

}  // namespace
}  // namespace pluck
