// Archives are read for decades.
#include "archive/archive_folder.h"
#include "archive/file_check.h"
#include "archive/volume_writer.h"
#include "golden/golden.h"
#include "support/example_volume.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Written as the product writes it, under a name without a random part.
VolumeFile expect_golden_blobs(VolumeFileKind kind, const fs::path& volume) {
  const TemporaryFolder folder;
  VolumeWriter writer(std::array{folder.path()}, kind);
  const bool has_pages = kind == VolumeFileKind::pages;
  for (PageNumber page{50}; const BlobId id : {BlobId{9, has_pages ? 1U : 7U}, {has_pages ? 9U : 4U, 2}}) {
    const Bytes bytes = Bytes::copy_of(fmt::format("blob {} of writer {}", id.serial, id.writer));
    EXPECT_TRUE(writer.add({id, bytes.size(), checksum(bytes.view())}, has_pages ? page : PageNumber{},
                           bytes.view()));
    ++page;
  }
  VolumeFile file = writer.finish().value().at(0);
  const Bytes bytes = read_golden(folder.path() / file.name);
  file.name = blob_file_name(kind, 0xa77e, 1);
  expect_golden(volume / file.name, bytes);
  return file;
}

/// Only a mending writes an earlier format.
VolumeFile expect_golden_mending(VolumeFileKind kind, const fs::path& volume) {
  const TemporaryFolder folder;
  const VolumeFile file = inspect_volume_file(volume / blob_file_name(kind, 0xa77e, 1)).value().file;
  EXPECT_TRUE(mend_volume_file(file, {&volume, 1}, folder.path()));
  expect_golden(volume / file.name, read_golden(folder.path() / file.name));
  return file;
}

void expect_golden_volume(uint32_t format, const fs::path& folder) {
  const fs::path archive = fmt::format("volume-format.{}", format);
  const fs::path volume = volume_path(archive, example_manifest({}).name, format);
  ASSERT_EQ(volume, archive / folder);
  const auto expect_blobs = format == volume_format ? expect_golden_blobs : expect_golden_mending;
  VolumeManifest manifest = example_manifest(
      {expect_blobs(VolumeFileKind::pages, volume), expect_blobs(VolumeFileKind::packs, volume)});
  manifest.format = format;
  expect_golden(volume / manifest_file_name, Bytes::copy_of(volume_manifest_text(manifest)));
  expect_golden(archive / mark_file_name, Bytes::copy_of(mark_text(0xfeed)));

  EXPECT_EQ(read_mark(archive), 0xfeedU);
  EXPECT_EQ(archived_runs(archive), std::vector{RunNumber{12}});
  EXPECT_EQ(volumes_of(archive, RunNumber{12}), std::vector{manifest.name});
  const VolumeManifest read = load_volume_manifest(archive, manifest.name).value();
  EXPECT_EQ(volume_manifest_text(read), volume_manifest_text(manifest));
  for (const VolumeFile& file : read.files) {
    EXPECT_EQ(check_volume_file(volume / file.name, file).value().entries.size(), 2U);
  }
}

TEST(Golden, AVolume) {
  expect_golden_volume(1, "run-000012/volume-000003-00000000000000c1-0000000000000e2a-supplement-1");
  expect_golden_volume(volume_format,
                       "run-000012/volume-000003-run-000012-00000000000000c1-0000000000000e2a-supplement-1");
}

}  // namespace
}  // namespace pluck
