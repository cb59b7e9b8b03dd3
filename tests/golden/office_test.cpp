// Trigger nodes of different versions read one another's value in etcd.
#include "trigger/model/office.h"

#include "golden/golden.h"

namespace pluck {
namespace {

Office example_office() {
  Office office{.token = 0x0123456789abcdef,
                .epoch = Epoch{7},
                .holder = 2,
                .beat = 123456,
                .head = BlobRef{{11, 300}, 70'000, Checksum{0xfedcba9876543210}, StorageId{1}, StorageId{4}},
                .served_at = DetectorTime{1'700'000'000s},
                .run_clock = DetectorTime{1'700'000'001s},
                .stalled = true};
  office.lineage.emplace().begin(
      {.id = EraId{99}, .after = {Epoch{6}, PageNumber{500}}, .first_run = RunNumber{12}});
  office.follows_down = true;
  return office;
}

TEST(Golden, TheValueInEtcd) {
  expect_golden("office.2", Bytes::copy_of(example_office().text()));
  const std::optional<Office> read = Office::parse(std::string(read_golden("office.2").text()));
  ASSERT_TRUE(read);
  EXPECT_EQ(read->text(), example_office().text());
}

TEST(Golden, TheValueInEtcdWithSilentNodes) {
  Office office = example_office();
  office.silent_readouts = {{{3, 5}, 1500ms}};
  office.silent_builders.add({1, 2});
  expect_golden("office.3", Bytes::copy_of(office.text()));
  const std::optional<Office> read = Office::parse(std::string(read_golden("office.3").text()));
  ASSERT_TRUE(read);
  EXPECT_EQ(read->text(), office.text());
}

TEST(Golden, TheValueInEtcdKeepsACountOfRefusals) {
  Office office = example_office();
  office.refusals = {RunNumber{12}, 594};
  const std::optional<Office> read = Office::parse(office.text());
  ASSERT_TRUE(read && read->refusals);
  EXPECT_EQ(read->refusals->run, RunNumber{12});
  EXPECT_EQ(read->refusals->count, 594U);
}

TEST(Golden, TheValueInEtcdKeepsSlowCommitsAndTheLossOfPackets) {
  Office office = example_office();
  office.loses_packets = true;
  EXPECT_TRUE(Office::parse(office.text()).value().loses_packets);
  office.loses_packets = false;
  office.slow_commits = {{PageNumber{9}, 2s}};
  EXPECT_EQ(Office::parse(office.text()).value().slow_commits.at(0).took, 2s);
}

TEST(Golden, TheValueInEtcdKeepsTheUnheardStorageNodes) {
  Office office = example_office();
  office.unheard_storage = {StorageId{1}, StorageId{4}};
  EXPECT_EQ(Office::parse(office.text()).value().unheard_storage, office.unheard_storage);
}

TEST(Golden, TheValueInEtcdKeepsTheSuccessor) {
  Office office = example_office();
  office.successor = 0;
  EXPECT_EQ(Office::parse(office.text()).value().successor, 0U);
}

}  // namespace
}  // namespace pluck
