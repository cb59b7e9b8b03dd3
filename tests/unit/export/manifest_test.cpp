#include "export/manifest.h"

#include <gmock/gmock.h>

#include "export/files.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

constexpr RunNumber run{7};

TEST(Manifest, ComesBackAsItWasSaved) {
  const TemporaryFolder folder;
  const Manifest saved{.run = run,
                       .started_at = detector_time(1799145300000000001),
                       .configuration = configuration_json({}),
                       .selection = selection_json({.type = "b\"éam\xff"}),
                       .livetime = "{}",
                       .files = {{0, 3, 9, 4, 1000, sha256_of_text("")}}};
  ASSERT_TRUE(save_manifest(folder.path(), saved));
  const Manifest loaded = load_manifest(folder.path(), run).value();
  EXPECT_EQ(loaded.started_at, saved.started_at);
  EXPECT_EQ(loaded.selection, saved.selection);
  EXPECT_THAT(loaded.files, testing::ElementsAre(testing::FieldsAre(
                                0, 3, 9, 4, 1000, testing::StartsWith("e3b0c44298fc"), Losses{})));
  EXPECT_EQ(loaded.next_trigger(), 10);
}

TEST(Manifest, AnotherFormatIsRefusedByName) {
  const TemporaryFolder folder;
  ASSERT_TRUE(replace_file(folder.path() / manifest_name(run), R"({"format_version":3})"));
  EXPECT_THAT(load_manifest(folder.path(), run).error().message, testing::HasSubstr("has format 3"));
}

}  // namespace
}  // namespace pluck
