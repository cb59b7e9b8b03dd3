#include "recall/folder_reader.h"

#include <ranges>

#include "recall/bad_blocks.h"

namespace pluck {
namespace {

constexpr size_t max_remembered_whole = 1U << 14;

}  // namespace

bool FolderReader::is_damage(const RunVolumes::File& file, const Error& error) const {
  return error.kind == Error::Kind::lost ||
         (bad_blocks_ != nullptr && bad_blocks_->pass_over(file.path, error));
}

Result<Bytes> FolderReader::read_copy(const RunVolumes::File& file, const BlobRef& ref,
                                      const BlobSource::Read& part) {
  const Result<std::optional<BlobEntry>> found = files_.find(file, ref.id);
  PLUCK_TRY(found);
  const std::optional<BlobEntry>& entry = *found;
  if (!entry || entry->size != ref.size || part.range.begin > part.range.end || part.range.end > ref.size) {
    return loss("no volume has it");
  }
  Result<Bytes> bytes = files_.read(file, {entry->offset + part.range.begin, entry->offset + part.range.end});
  return !bytes || part.is_intact(*bytes) ? bytes : loss("{} is damaged", file.path);
}

Result<Bytes> FolderReader::read(const BlobRef& ref, const BlobSource::Read& part) {
  std::optional<Error> passing;
  for (const RunVolumes::File* file : volumes_.files_that_may_hold(ref.id)) {
    Result<Bytes> bytes = read_copy(*file, ref, part);
    if (bytes) {
      return bytes;
    }
    passing = is_damage(*file, bytes.error()) ? passing : bytes.error();
  }
  return passing ? tl::unexpected(*passing) : loss("the archive has no good copy");
}

Result<> FolderReader::check_whole(const BlobRef& ref) {
  if (!whole_.contains(ref.id)) {
    PLUCK_TRY(read(ref, BlobSource::Read::whole(ref)));
    if (whole_.size() == max_remembered_whole) {
      whole_.clear();
    }
    whole_.insert(ref.id);
  }
  return {};
}

Result<Page> FolderReader::read_page(const BlobRef& ref) {
  return read(ref, BlobSource::Read::whole(ref)).and_then(std::bind_front(parse_page, ref));
}

Result<std::optional<Page>> FolderReader::newest_page_in(const RunVolumes::File& file,
                                                         Range<PageNumber> pages) {
  Result<std::vector<BlobEntry>> entries =
      files_.entries(file, [&](const Error& error) { return is_damage(file, error); });
  PLUCK_TRY(entries);
  std::erase_if(*entries, [&](const BlobEntry& entry) { return !pages.contains(entry.page); });
  std::ranges::sort(*entries, std::greater(), &BlobEntry::page);
  for (const BlobEntry& entry : *entries) {
    Result<Page> page = read_page({entry.id, entry.size, entry.checksum});
    if (!is_lost(page)) {
      return page.map([](const Page& sound) { return std::optional(sound); });
    }
  }
  return std::nullopt;
}

Result<std::optional<Page>> FolderReader::newest_page(Range<PageNumber> pages) {
  std::optional<Page> newest;
  for (const RunVolumes::File& file : volumes_.files() | std::views::reverse) {
    if (file.listed->pages.overlaps(pages)) {
      Result<std::optional<Page>> found = newest_page_in(file, pages);
      PLUCK_TRY(found);
      if (std::optional<Page>& page = *found) {
        pages.begin = page->header.number + 1;
        newest = std::move(page);
      }
    }
  }
  return newest;
}

bool FolderReader::lists(const BlobRef& ref) {
  return std::ranges::any_of(volumes_.files_that_may_hold(ref.id), [&](const RunVolumes::File* file) {
    // An index that cannot be read now, as for want of descriptors, is no sign that a blob is missing.
    const Result<std::optional<BlobEntry>> found = files_.find(*file, ref.id);
    return !found || found->has_value();
  });
}

}  // namespace pluck
