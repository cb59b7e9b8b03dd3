#include "recall/volume_shelf.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

constexpr EraId own_era{1};
constexpr EraId other_era{2};

FoundVolume volume(uint32_t number, EraId era, bool is_last) {
  const VolumeName name{.run = RunNumber{1}, .number = number, .era = era};
  const PageNumber first{uint64_t{10} * number};
  return {.name = name,
          .manifest = VolumeManifest{.name = name, .run = {.open = !is_last}, .pages = {first, first + 10}}};
}

/// 0 if there is none.
uint64_t stand_in_for(uint64_t page, std::vector<FoundVolume> volumes) {
  const auto place = std::make_shared<RunPlace>();
  place->loose = std::move(volumes);
  place->is_own = [](const FoundVolume& each) { return each.name.era == own_era; };
  Shelves shelves("archive");
  return shelves.of(place).last_page_if_beside(PageNumber{page}).value_or(VolumeShelf::Sought{}).near.value;
}

TEST(VolumeShelf, ARunEndsWithItsOwnLastVolumeThoughAnotherHistoryWentOn) {
  const std::vector volumes{volume(1, own_era, false), volume(2, own_era, true), volume(2, other_era, false),
                            volume(3, other_era, true)};
  EXPECT_EQ(stand_in_for(9, volumes), 29U);
  EXPECT_EQ(stand_in_for(25, volumes), 0U);
  EXPECT_EQ(stand_in_for(30, volumes), 29U);
}

TEST(VolumeShelf, AMissingLastVolumeIsNotTakenForTheRunsEnd) {
  EXPECT_EQ(stand_in_for(30, {volume(1, own_era, false), volume(2, other_era, true)}), 0U);
}

}  // namespace
}  // namespace pluck
