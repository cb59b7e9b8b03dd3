#include "trigger/sequencer/intake/menu.h"

#include <gmock/gmock.h>

#include "trigger/dumps/dump_reserve.h"

namespace pluck {
namespace {

DecisionId id_of(int64_t number, bool by_key) {
  return DecisionId::of(
      {.key = by_key ? fmt::to_string(number) : "same", .t = detector_time(by_key ? 1 : number * 1000)});
}

TEST(Menu, TakesOneInSoManyWhetherKeysOrTimesDiffer) {
  Menu menu({});
  menu.set_prescales({{"rare", 1000}, {"some", 10}});
  for (const bool by_key : {true, false}) {
    int rare = 0;
    int some = 0;
    for (int64_t number = 0; number < 1'000'000; ++number) {
      const DecisionId id = id_of(number, by_key);
      rare += menu.line_of("rare").takes(id) ? 1 : 0;
      some += menu.line_of("some").takes(id) ? 1 : 0;
      ASSERT_TRUE(menu.line_of("some").takes(id) || !menu.line_of("rare").takes(id));
      ASSERT_TRUE(menu.line_of("other").takes(id));
    }
    EXPECT_NEAR(rare, 1000, 130);
    EXPECT_NEAR(some, 100'000, 1200);
  }
}

TEST(Menu, CountsAFloodOfTypesTogetherButNeverOneThatIsNamed) {
  const std::vector<TypeShare> shares{{"beam", 0.2}};
  Menu menu(shares);
  for (int number = 0; number < 1000; ++number) {
    ++menu.line_of(fmt::format("junk-{}", number)).counts.accepted;
  }
  menu.set_prescales({{"noisy", 5}});
  ++menu.line_of("beam").counts.refused;
  ++menu.line_of("noisy").counts.prescaled;

  const std::vector<TypeCounts> counts = menu.counts();
  ASSERT_EQ(counts.size(), Menu::most_other_types + 3);
  EXPECT_EQ(counts.front().type, "beam");
  EXPECT_EQ(counts.front().refused, 1);
  EXPECT_EQ(counts.end()[-2].prescaled, 1);
  EXPECT_EQ(counts.back().type, std::nullopt);
  EXPECT_EQ(counts.back().accepted, 1000 - Menu::most_other_types);
}

TEST(Menu, ReadsTheTypeOfAnEncodedDecision) {
  for (const std::string& type : {std::string(), std::string("beam"), std::string(200, 'x')}) {
    const Decision decision{.key = std::string(130, 'k'),
                            .t = detector_time(1'800'000'000'000'000'000),
                            .before = 1s,
                            .type = type};
    EXPECT_EQ(type_in(encode(decision, newest_version).view()), type);
  }
}

TEST(DumpReserve, IsAtMostHalfOfWhatEachNodeCouldHave) {
  constexpr uint64_t gb = 1'000'000'000;
  const std::vector<DumpPlace> places{{StorageId{0}, StorageId{1}}, {StorageId{1}, StorageId{2}}};
  const std::vector<double> rates{16e6, 32e6};
  // Another program has most of the third disk.
  const std::vector<PackRoom> rooms{
      {0, true, 100 * gb, 100 * gb}, {1, true, 1 * gb, 8 * gb, 7 * gb}, {2, true, 7 * gb / 2, 100 * gb}};
  const DumpReserve reserve = divide_disks(rooms, places, rates, 100s).reserve;
  EXPECT_THAT(reserve.by_node, testing::ElementsAre(17 * gb / 10, 4 * gb, 2 * gb));
  EXPECT_EQ(reserve.bytes, 4 * gb);
  EXPECT_EQ(divide_disks(rooms, places, rates, 0s).ordinary_bytes, 8 * gb);
}

}  // namespace
}  // namespace pluck
