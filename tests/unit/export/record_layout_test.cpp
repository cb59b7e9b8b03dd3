#include "export/record_layout.h"

#include <gtest/gtest.h>

#include "support/temporary_folder.h"

namespace pluck {
namespace {

constexpr Geometry detector{150, 1, 1, 1us};
constexpr uint64_t records = 40;

/// With the longest texts, whose NULs add two attributes.
Record record_of(uint64_t number, uint32_t modules, int64_t samples) {
  Record record{.accepted = {.trigger = trigger_id(RunNumber{1}, number),
                             .decision = {.key = std::string(max_key_bytes, '\0'),
                                          .after = samples * detector.sample_period,
                                          .type = std::string(max_type_bytes, '\0')}}};
  while (record.accepted.modules.size() < modules) {
    record.accepted.modules.emplace_back(record.accepted.modules.size());
  }
  return record;
}

/// The layout fills the rows that it is not given.
uint64_t bytes_of_file(uint32_t modules, int64_t samples) {
  const TemporaryFolder folder;
  const std::unique_ptr<ObjectTree> tree = ObjectTree::writer(folder.path() / "file");
  SharedProgress progress;
  RecordLayout layout(*tree, detector, LostData::told_as_missing, progress);
  for (uint64_t number = 1; number <= records; ++number) {
    const Record record = layout.prepare(record_of(number, modules, samples)).at(0);
    layout.begin_record(record);
    for (LinkId link; link.value < modules * detector.links_per_module; ++link) {
      layout.begin_fragment(record, link);
      layout.end_fragment(record, link);
    }
    layout.end_record(record);
  }
  tree->close(records);
  EXPECT_TRUE(tree->status());
  return std::filesystem::file_size(folder.path() / "file");
}

TEST(RecordLayout, NoRecordTakesMoreRoomThanItIsCountedWith) {
  for (const uint32_t modules : {1, 2, 10, 16, 24, 64, 65, 150}) {
    for (const int64_t samples : {1, 100, 1000, 4096, 4097}) {
      EXPECT_LE(bytes_of_file(modules, samples),
                records * RecordLayout::bytes_of(record_of(1, modules, samples), detector))
          << modules << " modules of " << samples << " samples";
    }
  }
}

}  // namespace
}  // namespace pluck
