#include "export/file_cutter.h"

#include <gmock/gmock.h>

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr Geometry detector{.modules = 4, .links_per_module = 2, .channels = 1, .sample_period = 1ns};

/// Each nanosecond of a window is four bytes.
std::vector<ExportFile> cut(FileLimits limits, const std::vector<Duration>& windows,
                            ExportLayout layout = ExportLayout::groups) {
  FileCutter cutter(detector, limits, 5, layout);
  std::vector<ExportFile> files;
  uint64_t number = 0;
  for (const Duration window : windows) {
    const Record record{{trigger_id(RunNumber{1}, ++number), {.after = window}, 0, {ModuleId{1}}}};
    if (const std::optional<ExportFile> full = cutter.add(record)) {
      files.push_back(*full);
    }
  }
  files.push_back(cutter.cut());
  return files;
}

auto is_file(uint64_t index, uint64_t first, uint64_t last) {
  return FieldsAre(index, first, last, last + 1 - first, 0, "", Losses{});
}

TEST(FileCutter, ARecordBeyondTheLimitHasAFileOfItsOwn) {
  EXPECT_THAT(cut({.bytes = 1'000'000}, {1s, 100us, 100us, 100us, 1s, 1s, 1us}),
              ElementsAre(is_file(5, 1, 1), is_file(6, 2, 3), is_file(7, 4, 4), is_file(8, 5, 5),
                          is_file(9, 6, 6), is_file(10, 7, 7)));
}

TEST(FileCutter, ADumpHasAFileOfItsOwnAndNoOtherSpansItsNumber) {
  FileCutter cutter(detector, {}, 0);
  std::vector<ExportFile> files;
  for (const uint64_t number : {1, 2, 4, 5, 3, 6, 7}) {
    const Record record{{trigger_id(RunNumber{1}, number), {.after = 1ns, .dump = number == 3}}};
    if (const std::optional<ExportFile> full = cutter.add(record, {{{3, 4}}})) {
      files.push_back(*full);
    }
  }
  files.push_back(cutter.cut());
  EXPECT_THAT(files, ElementsAre(is_file(0, 1, 2), is_file(1, 4, 5), is_file(2, 3, 3), is_file(3, 6, 7)));
}

TEST(FileCutter, TablesCountSharedSamplesOnceInEachFile) {
  EXPECT_THAT(cut({.bytes = 1'000'000, .is_elastic = false}, {200us, 200us, 200us, 300us, 200us, 200us},
                  ExportLayout::tables),
              ElementsAre(is_file(5, 1, 3), is_file(6, 4, 4), is_file(7, 5, 6)));
}

TEST(FileCutter, TablesAreCutWhereLittleMustBeRepeated) {
  EXPECT_THAT(cut({.bytes = 1'000'000}, {1s, 1s, 2s, 1s, 1ms}, ExportLayout::tables),
              ElementsAre(is_file(5, 1, 4), is_file(6, 5, 5)));
}

TEST(FileCutter, FragmentsAreLimitedToo) {
  EXPECT_THAT(cut({.fragments = 4}, {1ns, 1ns, 1ns}), ElementsAre(is_file(5, 1, 2), is_file(6, 3, 3)));
}

}  // namespace
}  // namespace pluck
