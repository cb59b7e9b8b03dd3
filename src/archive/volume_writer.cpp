#include "archive/volume_writer.h"

#include "archive/archive_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t copy_bytes = 1U << 20;

Result<std::unique_ptr<DraftFiles>> begin_blob_file(std::span<const fs::path> folders, std::string_view name,
                                                    uint32_t format) {
  Result<std::unique_ptr<DraftFiles>> drafts = DraftFiles::create(folders, name);
  PLUCK_TRY(drafts);
  PLUCK_TRY((*drafts)->append(blob_file_header(format).view()));
  return drafts;
}

Result<> append_blob(DraftFiles& drafts, const BlobEntry& entry, ByteView bytes, uint32_t format) {
  PLUCK_TRY(drafts.append(encode_blob_entry(entry).view().first(blob_head_bytes(format))));
  return drafts.append(bytes);
}

Result<VolumeFile> end_blob_file(DraftFiles& drafts, std::string name, std::vector<BlobEntry> entries) {
  std::ranges::sort(entries, {}, &BlobEntry::id);
  PLUCK_CHECK(std::ranges::adjacent_find(entries, {}, &BlobEntry::id) == entries.end());
  for (const BlobEntry& entry : entries) {
    PLUCK_TRY(drafts.append(encode_blob_entry(entry).view()));
  }
  PLUCK_TRY(drafts.append(blob_file_trailer(entries.size()).view()));
  VolumeFile file = describe_blobs(std::move(name), entries);
  file.size = drafts.size();
  file.adler32 = drafts.adler32();
  return file;
}

/// The entries have their blobs' places and checksums, so it stands for all of the file.
uint64_t digest_of(std::span<const BlobEntry> entries) {
  std::string all;
  for (const BlobEntry& entry : entries) {
    // Without its own CRC, which would cancel half of this one.
    all += encode_blob_entry(entry).text().substr(0, blob_entry_bytes - sizeof(uint32_t));
  }
  return static_cast<uint64_t>(checksum(std::as_bytes(std::span(all))));
}

Result<std::unique_ptr<DraftFiles>> copy_as_index(const PlainFile& source,
                                                  std::span<const fs::path> folders) {
  Result<std::unique_ptr<DraftFiles>> drafts = DraftFiles::create(folders, index_file_name);
  PLUCK_TRY(drafts);
  for (uint64_t at = 0; at < source.size(); at += copy_bytes) {
    PLUCK_TRY(source.read({at, std::min(at + copy_bytes, source.size())}).and_then([&](const Bytes& bytes) {
      return (*drafts)->append(bytes.view());
    }));
  }
  return drafts;
}

/// Makes one good file from what is left of its copies.
class Mender {
 public:
  Mender(const VolumeFile& file, std::span<const fs::path> folders) : file_(file) {
    for (const fs::path& folder : folders) {
      if (Result<PlainFile> copy = PlainFile::open(folder / file.name); has_worked(copy)) {
        sources_.push_back(std::move(*copy));
      }
    }
  }

  Result<> mend_index(const fs::path& folder) {
    for (const PlainFile& source : sources_) {
      if (has_worked(copy_as_index(source, {&folder, 1}).and_then([this](const auto& drafts) {
            return replace_if_right(*drafts);
          }))) {
        return {};
      }
    }
    return beyond_mending();
  }

  Result<> mend_blobs(const fs::path& folder) {
    std::vector<BlobEntry> entries = entries_left();
    if (entries.size() != file_.blobs) {
      return beyond_mending();
    }
    const uint32_t format = format_of_blobs(entries);
    const auto drafts = begin_blob_file({&folder, 1}, file_.name, format);
    PLUCK_TRY(drafts);
    for (const BlobEntry& entry : entries) {
      PLUCK_TRY(good_copy(entry).and_then(
          [&](const Bytes& bytes) { return append_blob(**drafts, entry, bytes.view(), format); }));
    }
    PLUCK_TRY(end_blob_file(**drafts, file_.name, std::move(entries)));
    return replace_if_right(**drafts);
  }

 private:
  template <class T>
  bool has_worked(const Result<T>& result) {
    if (!result && !is_lost(result)) {
      trouble_ = result.error();
    }
    return result.has_value();
  }

  tl::unexpected<Error> beyond_mending() const {
    return trouble_ ? tl::unexpected(*trouble_) : loss("no folder has a good copy");
  }

  Result<> replace_if_right(DraftFiles& drafts) const {
    if (drafts.size() != file_.size || drafts.adler32() != file_.adler32) {
      return beyond_mending();
    }
    return drafts.publish(DraftFiles::Existing::is_replaced);
  }

  /// The sound entries of all copies, in the order of their blobs.
  std::vector<BlobEntry> entries_left() {
    const ByteRange range = index_range(file_.size, file_.blobs).value();
    std::vector<BlobEntry> entries;
    for (const PlainFile& source : sources_) {
      const auto add_all = [&](const Result<BlobIndex>& index) {
        if (has_worked(index)) {
          entries.insert(entries.end(), index->entries.begin(), index->entries.end());
        }
        return index && index->damaged == 0;
      };
      if (!add_all(source.read(range).map(
              [&](const Bytes& bytes) { return parse_blob_index(bytes.view(), range.begin); }))) {
        add_all(read_blob_heads(source, file_.blobs));
      }
    }
    std::ranges::stable_sort(entries, {}, &BlobEntry::id);
    entries.erase(std::ranges::unique(entries, {}, &BlobEntry::id).begin(), entries.end());
    std::ranges::sort(entries, {}, &BlobEntry::offset);
    return entries;
  }

  Result<Bytes> good_copy(const BlobEntry& entry) {
    for (const PlainFile& source : sources_) {
      if (Result<Bytes> bytes = source.read({entry.offset, entry.offset + entry.size});
          has_worked(bytes) && checksum(bytes->view()) == entry.checksum) {
        return bytes;
      }
    }
    return beyond_mending();
  }

  const VolumeFile& file_;
  std::vector<PlainFile> sources_;
  std::optional<Error> trouble_;  ///< The last error that may pass.
};

}  // namespace

VolumeWriter::VolumeWriter(std::span<const fs::path> folders, VolumeFileKind kind, uint64_t file_bytes,
                           Naming naming)
    : folders_(folders.begin(), folders.end()), kind_(kind), file_bytes_(file_bytes), naming_(naming) {
  PLUCK_CHECK(kind != VolumeFileKind::index);
}

Result<> VolumeWriter::add(const BlobRef& blob, PageNumber page, ByteView bytes) {
  PLUCK_CHECK(bytes.size() == blob.size && (page != PageNumber{}) == (kind_ == VolumeFileKind::pages));
  const uint64_t more_bytes = blob_head_bytes(volume_format) + blob.size +
                              (entries_.size() + 1) * blob_entry_bytes + blob_file_trailer_bytes;
  if (open_ && (open_->size() + more_bytes > file_bytes_ || entries_.size() == max_file_blobs)) {
    PLUCK_TRY(close_file());
  }
  if (!open_) {
    auto drafts = begin_blob_file(folders_, open_name(), volume_format);
    PLUCK_TRY(drafts);
    open_ = std::move(*drafts);
  }
  entries_.push_back(
      {blob.id, open_->size() + blob_head_bytes(volume_format), blob.size, blob.checksum, page});
  return append_blob(*open_, entries_.back(), bytes, volume_format);
}

Result<> VolumeWriter::close_file() {
  const std::unique_ptr<DraftFiles> drafts = std::move(open_);
  const std::string name = naming_ == Naming::random
                               ? open_name()
                               : blob_file_name(kind_, digest_of(entries_), closed_.size() + 1);
  drafts->rename_to(name);
  Result<VolumeFile> file = end_blob_file(*drafts, name, std::exchange(entries_, {}));
  PLUCK_TRY(file);
  PLUCK_TRY(drafts->publish(DraftFiles::Existing::stays));
  closed_.push_back(std::move(*file));
  return {};
}

Result<std::vector<VolumeFile>> VolumeWriter::finish() {
  if (open_) {
    PLUCK_TRY(close_file());
  }
  return closed_;
}

Result<VolumeFile> add_index(const PlainFile& source, std::span<const fs::path> folders) {
  const auto drafts = copy_as_index(source, folders);
  PLUCK_TRY(drafts);
  const bool is_unlisted =
      std::ranges::all_of(folders, [](const fs::path& folder) { return is_lost(load_manifest_in(folder)); });
  PLUCK_TRY(
      (*drafts)->publish(is_unlisted ? DraftFiles::Existing::is_replaced : DraftFiles::Existing::stays));
  return VolumeFile{std::string(index_file_name), VolumeFileKind::index, (*drafts)->size(),
                    (*drafts)->adler32()};
}

Result<> mend_volume_file(const VolumeFile& file, std::span<const fs::path> sources, const fs::path& folder) {
  Mender mender(file, sources);
  return file.kind == VolumeFileKind::index ? mender.mend_index(folder) : mender.mend_blobs(folder);
}

}  // namespace pluck
