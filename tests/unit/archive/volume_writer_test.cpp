#include "archive/volume_writer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "archive/archive_folder.h"
#include "archive/file_check.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

std::string text_of(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(in), {}};
}

void flip(const fs::path& file, uint64_t offset) {
  std::string text = text_of(file);
  text.at(offset) ^= 0x10;
  std::ofstream(file, std::ios::binary) << text;
}

struct Written {
  Written(const std::vector<uint32_t>& sizes, uint64_t file_bytes = default_archive_file_bytes) {
    std::mt19937_64 random(sizes.size());
    VolumeWriter writer(folders, VolumeFileKind::packs, file_bytes);
    for (const uint32_t size : sizes) {
      const BlobId id{random() % 3, blobs.size()};
      std::string& text = blobs[id] = std::string(size, 0);
      std::ranges::generate(text, [&] { return static_cast<char>(random()); });
      const ByteView bytes = std::as_bytes(std::span(text));
      EXPECT_TRUE(writer.add({id, size, checksum(bytes)}, {}, bytes));
    }
    files = writer.finish().value();
  }

  fs::path path(size_t copy) const { return folders.at(copy) / files.at(0).name; }

  std::array<TemporaryFolder, 2> roots;
  std::array<fs::path, 2> folders{roots[0].path(), roots[1].path()};
  std::map<BlobId, std::string> blobs;
  std::vector<VolumeFile> files;
};

void expect_round_trip(const Written& written, uint64_t file_bytes) {
  for (const fs::path& folder : written.folders) {
    std::map<BlobId, std::string> found;
    for (const VolumeFile& file : written.files) {
      EXPECT_TRUE(file.size <= file_bytes || file.blobs == 1);
      const std::string text = text_of(folder / file.name);
      const SoundFile sound = check_volume_file(folder / file.name, file).value();
      EXPECT_EQ(read_blob_index(folder / file.name, file.size, file.blobs).value().entries, sound.entries);
      for (const BlobEntry& entry : sound.entries) {
        EXPECT_TRUE(file.may_hold(entry.id));
        found[entry.id] = text.substr(entry.offset, entry.size);
      }
    }
    EXPECT_TRUE(found == written.blobs);
    EXPECT_EQ(names_in(folder).value().size(), written.files.size());
  }
}

RC_GTEST_PROP(VolumeWriter, BothFoldersGetEveryBlobInFilesOfBoundedSize, ()) {
  const auto sizes = *rc::gen::resize(8, rc::gen::container<std::vector<uint32_t>>(
                                             rc::gen::resize(100, rc::gen::inRange<uint32_t>(1, 9000))));
  const auto file_bytes = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(8000, 40'000));
  expect_round_trip(Written(sizes, file_bytes), file_bytes);
  RC_ASSERT_FALSE(testing::Test::HasFailure());
}

TEST(VolumeWriter, BlobsMayBeLargerThanItsBuffers) {
  expect_round_trip(Written({(2U << 20) - 16, 1, 5'000'001, 4096}), default_archive_file_bytes);
}

TEST(VolumeWriter, AFileHasABoundedIndex) {
  const TemporaryFolder folder;
  VolumeWriter writer(std::array{folder.path()}, VolumeFileKind::packs);
  const Bytes bytes = Bytes::copy_of("b");
  for (uint64_t serial = 0; serial <= max_file_blobs; ++serial) {
    ASSERT_TRUE(writer.add({{1, serial}, 1, checksum(bytes.view())}, {}, bytes.view()));
  }
  const std::vector<VolumeFile> files = writer.finish().value();
  ASSERT_EQ(files.size(), 2U);
  EXPECT_TRUE(check_volume_file(folder.path() / files[0].name, files[0]));
}

TEST(VolumeWriter, AFileThatIsNotFinishedLeavesNothing) {
  const TemporaryFolder folder;
  const Bytes bytes = Bytes::copy_of("blob");
  EXPECT_TRUE(VolumeWriter(std::array{folder.path()}, VolumeFileKind::packs)
                  .add({{1, 1}, bytes.size(), checksum(bytes.view())}, {}, bytes.view()));
  EXPECT_TRUE(fs::is_empty(folder.path()));
}

TEST(VolumeFiles, EveryChangedByteIsFoundWithoutAManifestAndCostsOneBlobAtMost) {
  const Written written({5, 9, 3});
  const VolumeFile& file = written.files.at(0);
  for (uint64_t offset = 0; offset < file.size; ++offset) {
    flip(written.path(0), offset);
    EXPECT_TRUE(is_lost(inspect_volume_file(written.path(0)))) << offset;
    EXPECT_GE(read_blob_index(written.path(0), file.size, file.blobs).value().entries.size(), 2U);
    flip(written.path(0), offset);
  }
  for (uint64_t size = file.size; size-- > 0;) {
    fs::resize_file(written.path(0), size);
    EXPECT_TRUE(is_lost(inspect_volume_file(written.path(0)))) << size;
  }
}

RC_GTEST_PROP(VolumeFiles, TwoDamagedCopiesMakeAGoodOneUnlessTheSameBlobIsHit, ()) {
  const Written written({60, 90, 30});
  const VolumeFile& file = written.files.at(0);
  const std::string good = text_of(written.path(0));
  const std::vector<BlobEntry> entries = inspect_volume_file(written.path(0)).value().entries;
  std::array<uint64_t, 2> offsets{};
  for (const size_t copy : {0, 1}) {
    offsets.at(copy) = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, file.size));
    flip(written.path(copy), offsets.at(copy));
  }
  bool is_hit_twice = false;
  for (const BlobEntry& entry : entries) {
    const ByteRange blob{entry.offset, entry.offset + entry.size};
    is_hit_twice |= blob.contains(offsets[0]) && blob.contains(offsets[1]);
  }
  const std::string damaged = text_of(written.path(0));
  RC_ASSERT(is_lost(mend_volume_file(file, written.folders, written.folders[0])) == is_hit_twice);
  RC_ASSERT(text_of(written.path(0)) == (is_hit_twice ? damaged : good));
}

TEST(VolumeFiles, OneThatIsCutShortListsTheBlobsThatItStillHas) {
  const Written written({5, 9, 3});
  std::vector<BlobEntry> left = inspect_volume_file(written.path(0)).value().entries;
  for (uint64_t size = written.files.at(0).size; size-- > 0;) {
    fs::resize_file(written.path(0), size);
    std::erase_if(left, [&](const BlobEntry& entry) { return entry.offset + entry.size > size; });
    EXPECT_EQ(read_blob_heads(PlainFile::open(written.path(0)).value(), 3).value().entries, left) << size;
  }
}

TEST(VolumeFiles, TheLastCopyIsMendedIfItHasLostOnlyItsIndex) {
  const Written written({5, 9, 3});
  const VolumeFile& file = written.files.at(0);
  const std::string good = text_of(written.path(0));
  fs::remove(written.path(0));
  fs::resize_file(written.path(1), index_range(file.size, file.blobs).value().begin);
  EXPECT_TRUE(mend_volume_file(file, written.folders, written.folders[0]));
  EXPECT_EQ(text_of(written.path(0)), good);
}

TEST(DraftFiles, WhatExistsStaysUnlessItIsToBeReplaced) {
  const TemporaryFolder folder;
  const fs::path file = folder.path() / "file";
  EXPECT_TRUE(write_text(file, "first", DraftFiles::Existing::stays));
  EXPECT_TRUE(write_text(file, "second", DraftFiles::Existing::stays));
  EXPECT_EQ(text_of(file), "first");
  EXPECT_TRUE(write_text(file, "third", DraftFiles::Existing::is_replaced));
  EXPECT_EQ(text_of(file), "third");
  EXPECT_EQ(names_in(folder.path()).value().size(), 1U);
}

}  // namespace
}  // namespace pluck
