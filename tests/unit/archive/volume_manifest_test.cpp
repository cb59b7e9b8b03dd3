#include "archive/volume_manifest.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "archive/archive_folder.h"
#include "support/example_volume.h"

namespace pluck {
namespace {

using testing::HasSubstr;

VolumeFile index_named(std::string name) {
  VolumeFile file;
  file.name = std::move(name);
  file.kind = VolumeFileKind::index;
  return file;
}

TEST(VolumeManifest, AChangedByteIsDamageOrChangesNothing) {
  const std::string good = volume_manifest_text(example_manifest({index_named("index.hdf5")}));
  ASSERT_TRUE(parse_volume_manifest(good));
  for (size_t at = 0; at < good.size(); ++at) {
    std::string text = good;
    text[at] ^= 1;
    const Result<VolumeManifest> read = parse_volume_manifest(text);
    EXPECT_TRUE(is_lost(read) || volume_manifest_text(read.value()) == good) << at;
  }
  EXPECT_TRUE(parse_volume_manifest(absl::StrReplaceAll(good, {{"\n", "\r\n"}})));
  EXPECT_TRUE(is_lost(parse_volume_manifest(std::string(1'000'000, '['))));
}

TEST(VolumeManifest, NamesOnlyFilesOfItsOwnFolder) {
  for (const char* name : {"../index.hdf5", "/etc/packs-0000000000000001-000001.blobs", "manifest.json"}) {
    const std::string text = volume_manifest_text(example_manifest({index_named(name)}));
    EXPECT_THAT(parse_volume_manifest(text).error().message, HasSubstr("no file of a volume"));
  }
}

TEST(VolumeManifest, OneOfALaterFormatIsNotDamaged) {
  const std::string_view members = R"({"format_version":3})";
  const Result<VolumeManifest> read =
      parse_volume_manifest(fmt::format(R"({{"format_version":3,"crc64":"{:016x}"}})",
                                        static_cast<uint64_t>(checksum(std::as_bytes(std::span(members))))));
  EXPECT_FALSE(is_lost(read));
  EXPECT_THAT(read.error().message, HasSubstr("has format 3"));
}

TEST(VolumeName, HasOneSpellingInEachFormat) {
  for (const uint32_t supplement : {0, 12}) {
    const VolumeName name{ClusterId{~0ULL}, RunNumber{3}, 1'234'567, EraId{5}, supplement};
    const std::string text = volume_path({}, name).filename();
    EXPECT_EQ(parse_volume_name(name.run, text), name);
    EXPECT_EQ(parse_volume_name(name.run, volume_path({}, name, 1).filename().native()), name);
    EXPECT_EQ(parse_volume_name(name.run + 1, text), std::nullopt);
    EXPECT_EQ(parse_volume_name(name.run, text + ".old"), std::nullopt);
    EXPECT_EQ(parse_volume_name(name.run, text + "-supplement-0"), std::nullopt);
  }
}

}  // namespace
}  // namespace pluck
