#include "log/catalog.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>

namespace pluck {
namespace {

TEST(Catalog, KeepsEveryDecisionsTimeAndLittleElseOfADumpsWindow) {
  const DetectorTime start = DetectorTime{} + 1h;
  PageHeader header;
  std::vector<std::pair<PageNumber, DetectorTime>> times;
  for (PageNumber number{1}; number.value <= 200; ++number) {
    PageBody body;
    for (int decisions = 0; decisions < 12; ++decisions) {
      const bool is_dump = times.size() % 7 == 0;
      const DetectorTime t = start + std::ssize(times) * 7919 % 20'000 * 1ms;
      body.accepted.emplace_back().decision = {
          .t = t, .before = 10ms, .after = is_dump ? 280s : 0s, .dump = is_dump};
      times.emplace_back(number, t);
    }
    header.contents = summarise(number, body);
    header.catalog = catalog_after({}, header);
    for (const CatalogEntry& entry : header.catalog) {
      const RangeSet<DetectorTime> listed = entry.contents.decision_times();
      ASSERT_FALSE(listed.overlaps(TimeRange{start + 21s, start + 1h}));
      ASSERT_LE(entry.contents.undecided.ranges.size(), 16);
      for (const auto& [page, t] : times) {
        ASSERT_TRUE(!entry.contents.pages.contains(page) || listed.contains(t));
      }
    }
  }
}

TEST(Catalog, CoversEveryEarlierPageAndStaysSmall) {
  PageHeader header;
  for (PageNumber number{1}; number.value <= 5000; ++number) {
    PageBody body;
    body.saved.emplace_back().trigger = TriggerId{number.value * 3};
    header.contents = summarise(number, body);
    header.catalog = catalog_after({.id = {1, number.value}}, header);

    ASSERT_LE(header.catalog.size(), 7 * 5);
    PageNumber next{1};
    for (const CatalogEntry& entry : header.catalog) {
      const Range<PageNumber> pages = entry.contents.pages;
      ASSERT_EQ(pages.begin, std::exchange(next, pages.end));
      ASSERT_EQ(entry.last_page.id.serial, pages.end.value - 1);
      ASSERT_TRUE(entry.contents.saved.contains(TriggerId{(pages.begin.value + pages.size() / 2) * 3}));
    }
    ASSERT_EQ(next, number + 1);
  }
}

/// Now and then the lists are cut to eight, as earlier versions left them.
TEST(Catalog, ListsTheLatestEpochsOfEachEntryWithNoneLeftOutBetween) {
  std::mt19937 random(1);
  PageHeader header;
  std::vector<Epoch> epoch_of(1);
  for (header.number = PageNumber{1}; header.number.value <= 5000; ++header.number) {
    header.epoch = header.epoch + (random() % 3 == 0 ? 1 : 0);
    epoch_of.push_back(header.epoch);
    header.contents = summarise(header.number, {});
    header.catalog = catalog_after({}, header);
    for (CatalogEntry& entry : header.catalog) {
      ASSERT_LE(entry.epochs.size(), 256);
      PageNumber end = entry.contents.pages.end;
      for (const LogPlace& first : entry.epochs | std::views::reverse) {
        ASSERT_EQ(epoch_of[first.page.value], first.epoch);
        ASSERT_EQ(epoch_of[std::exchange(end, first.page).value - 1], first.epoch);
      }
      if (header.number.value == 700 && entry.contents.pages.size() == 64) {
        ASSERT_EQ(end, entry.contents.pages.begin);
        entry.epochs.erase(entry.epochs.begin(), entry.epochs.end() - 8);
      }
    }
  }
}

}  // namespace
}  // namespace pluck
