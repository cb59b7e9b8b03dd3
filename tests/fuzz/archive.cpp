// The manifests, marks and files of blobs that are found in an archive.
#include <fstream>

#include "archive/archive_folder.h"
#include "archive/file_check.h"
#include "archive/sealed_json.h"
#include "archive/volume_writer.h"
#include "fuzz/target.h"
#include "support/example_volume.h"
#include "support/temporary_folder.h"

namespace pluck::fuzz {
namespace {

namespace fs = std::filesystem;

const std::string file_name = blob_file_name(VolumeFileKind::pages, 1, 1);

std::vector<Bytes> manifest_seeds() {
  const VolumeFile file{file_name,   VolumeFileKind::pages,         500, 7, 2,
                        {{9, 1, 2}}, {PageNumber{1}, PageNumber{3}}};
  return {Bytes::copy_of(volume_manifest_text(example_manifest({file}))), Bytes::copy_of(mark_text(5)),
          Bytes::copy_of(volume_path({}, example_manifest({}).name).filename().native())};
}

void read_text(std::string_view text) {
  std::ignore = parse_mark(text);
  if (const Result<VolumeManifest> manifest = parse_volume_manifest(text)) {
    PLUCK_CHECK(parse_volume_manifest(volume_manifest_text(*manifest)));
  }
}

void read_manifest(ByteView input) {
  const Bytes bytes = Bytes::copy_of(input);
  std::ignore = parse_volume_name(RunNumber{1}, bytes.text());
  std::ignore = kind_of_file(bytes.text());
  read_text(bytes.text());
  // No mutation would find a good checksum.
  if (auto json = nlohmann::ordered_json::parse(bytes.text(), nullptr, false); json.is_object()) {
    json.erase("crc64");
    read_text(sealed_text(volume_format, json));
  }
}

Bytes blob_file_seed(uint32_t format) {
  const Bytes blob = Bytes::copy_of("page");
  const uint64_t head = blob_head_bytes(format);
  const auto entry = [&](uint64_t serial) {
    return encode_blob_entry({{9, serial},
                              blob_file_header_bytes + head + serial * (head + blob.size()),
                              blob.size(),
                              checksum(blob.view()),
                              PageNumber{serial + 1}});
  };
  return Bytes::join(std::array{blob_file_header(format), entry(0).slice(0, head), blob,
                                entry(1).slice(0, head), blob, entry(0), entry(1), blob_file_trailer(2)});
}

std::vector<Bytes> blob_file_seeds() {
  return {blob_file_seed(first_archive_format), blob_file_seed(volume_format)};
}

/// Gives a good checksum to all that may be entries of the index.
void reseal(std::span<std::byte> file) {
  for (size_t end = blob_file_trailer_bytes; end + blob_entry_bytes <= file.size(); end += blob_entry_bytes) {
    const std::span<std::byte> entry = file.last(end + blob_entry_bytes).first(blob_entry_bytes);
    const auto check = static_cast<uint32_t>(checksum(entry.first(blob_entry_bytes - sizeof(uint32_t))));
    if (end == blob_file_trailer_bytes ||
        end + blob_entry_bytes + blob_file_header_bytes + 8 <= file.size()) {
      std::memcpy(entry.last(sizeof check).data(), &check, sizeof check);
    }
  }
}

void read_blob_file(ByteView input) {
  std::vector<std::byte> bytes(input.begin(), input.end());
  reseal(bytes);
  const TemporaryFolder root;
  const fs::path folder = root.path();
  std::ofstream(folder / file_name, std::ios::binary) << Bytes::copy_of(bytes).text();
  const Result<SoundFile> sound = inspect_volume_file(folder / file_name);
  PLUCK_CHECK(sound || is_lost(sound));
  const VolumeFile file =
      sound ? sound->file : VolumeFile{file_name, VolumeFileKind::pages, bytes.size(), 1, 2};
  if (index_range(file.size, file.blobs)) {
    PLUCK_CHECK(mend_volume_file(file, {&folder, 1}, folder) || !sound);
  }
}

}  // namespace

const Target manifest_target{manifest_seeds, read_manifest};
const Target blob_file_target{blob_file_seeds, read_blob_file};

}  // namespace pluck::fuzz
