#include "archiver/volume_scrub.h"

#include <gtest/gtest.h>

#include "archive/archive_folder.h"
#include "archive/file_check.h"
#include "archive/volume_writer.h"
#include "support/example_volume.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

struct VolumeScrub : testing::Test {
  VolumeScrub() {
    for (const fs::path& copy : copies) {
      fs::create_directories(copy);
    }
    const Bytes bytes = Bytes::copy_of("blob");
    for (const uint64_t serial : {1, 2}) {
      VolumeWriter writer(copies, VolumeFileKind::packs);
      EXPECT_TRUE(writer.add({{1, serial}, bytes.size(), checksum(bytes.view())}, {}, bytes.view()));
      files.push_back(writer.finish().value().at(0));
    }
    for (const fs::path& copy : copies) {
      EXPECT_TRUE(write_text(copy / manifest_file_name, volume_manifest_text(example_manifest(files)),
                             DraftFiles::Existing::stays));
    }
  }

  /// How many files are mended, damaged and missing.
  std::vector<size_t> scrub() const {
    const ScrubFindings found = scrub_volume({roots[0].path(), roots[1].path()}, name);
    return {found.mended.size(), found.damaged.size(), found.missing.size()};
  }

  std::array<TemporaryFolder, 2> roots;
  VolumeName name = example_manifest({}).name;
  Folders copies{volume_path(roots[0].path(), name), volume_path(roots[1].path(), name)};
  std::vector<VolumeFile> files;
};

TEST_F(VolumeScrub, DamageIsMendedOrTold) {
  fs::resize_file(copies[1] / files[0].name, 20);
  EXPECT_EQ(scrub(), (std::vector<size_t>{1, 0, 0}));
  EXPECT_TRUE(check_volume_file(copies[1] / files[0].name, files[0]));
  for (const fs::path& copy : copies) {
    fs::resize_file(copy / files[0].name, 20);
  }
  EXPECT_EQ(scrub(), (std::vector<size_t>{0, 2, 0}));
}

TEST_F(VolumeScrub, AVolumeThatIsMovedAwayStaysAwayAndIsNoFault) {
  fs::remove(copies[0] / files[0].name);
  EXPECT_EQ(scrub(), (std::vector<size_t>{0, 0, 1}));
  EXPECT_FALSE(fs::exists(copies[0] / files[0].name));
  fs::remove(copies[0] / files[1].name);
  EXPECT_EQ(scrub(), (std::vector<size_t>{0, 0, 0}));
  fs::remove_all(copies[1]);
  EXPECT_EQ(scrub(), (std::vector<size_t>{0, 0, 0}));
}

}  // namespace
}  // namespace pluck
