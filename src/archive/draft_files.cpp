#include "archive/draft_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <random>

#include "archive/file_check.h"
#include "core/files.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t write_bytes = 2U << 20;

bool rename_unless_taken(const fs::path& from, const fs::path& to) {
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) {
    return true;
  }
  // NFS has only links for this, and some mounts of object stores have neither.
  if (errno == EINVAL && link(from.c_str(), to.c_str()) == 0) {
    return unlink(from.c_str()) == 0;
  }
  return errno == EEXIST || access(to.c_str(), F_OK) == 0 || rename(from.c_str(), to.c_str()) == 0;
}

}  // namespace

uint64_t random_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

fs::path new_draft_of(const fs::path& file) {
  return draft_of(fmt::format("{}.{:016x}", file.native(), random_id()));
}

bool is_draft(const fs::path& file) {
  return file.native().ends_with(draft_of("").native());
}

DraftFiles::DraftFiles()
    : buffers_{Buffer(write_bytes + PlainFile::block_bytes), Buffer(write_bytes + PlainFile::block_bytes)} {}

Result<std::unique_ptr<DraftFiles>> DraftFiles::create(std::span<const fs::path> folders,
                                                       std::string_view name) {
  std::unique_ptr<DraftFiles> drafts(new DraftFiles);
  for (const fs::path& folder : folders) {
    Result<PlainFile> draft = PlainFile::create(new_draft_of(folder / name));
    PLUCK_TRY(draft);
    drafts->copies_.push_back({std::move(*draft), folder / name});
  }
  return drafts;
}

DraftFiles::~DraftFiles() {
  std::ignore = finish_writes();
  for (const Copy& copy : copies_) {
    unlink(copy.draft.path().c_str());
  }
}

Result<> DraftFiles::append(ByteView bytes) {
  size_ += bytes.size();
  adler32_ = adler32_of(bytes, adler32_);
  while (!bytes.empty()) {
    const std::span<std::byte> buffer = PlainFile::aligned(buffers_[0]).first(write_bytes);
    const size_t length = std::min(bytes.size(), write_bytes - filled_);
    std::copy_n(bytes.data(), length, &buffer[filled_]);
    bytes = bytes.subspan(length);
    filled_ = (filled_ + length) % write_bytes;
    if (filled_ == 0) {
      PLUCK_TRY(finish_writes());
      for (Copy& copy : copies_) {
        copy.writing = std::async(std::launch::async, [&copy, buffer] { return copy.draft.append(buffer); });
      }
      std::swap(buffers_[0], buffers_[1]);
    }
  }
  return {};
}

Result<> DraftFiles::finish_writes() {
  Result<> all;
  for (Copy& copy : copies_) {
    if (Result<> written = copy.writing.valid() ? copy.writing.get() : Result<>(); !written) {
      all = std::move(written);
    }
  }
  return all;
}

void DraftFiles::rename_to(std::string_view name) {
  for (Copy& copy : copies_) {
    copy.target.replace_filename(name);
  }
}

Result<> DraftFiles::publish(Existing existing) {
  PLUCK_TRY(finish_writes());
  for (Copy& copy : copies_) {
    PLUCK_TRY(copy.draft.append(PlainFile::aligned(buffers_[0]).first(filled_)));
    PLUCK_TRY(copy.draft.sync());
    // NFS keeps a hidden name for an open file that is unlinked, and changes the file's times when that goes.
    PLUCK_TRY(copy.draft.close());
  }
  for (const Copy& copy : copies_) {
    const fs::path& draft = copy.draft.path();
    if (existing == Existing::stays ? !rename_unless_taken(draft, copy.target)
                                    : rename(draft.c_str(), copy.target.c_str()) != 0) {
      return failure("cannot write {}: {}", copy.target.native(), std::strerror(errno));
    }
    PLUCK_TRY(sync_path(copy.target.parent_path()));
  }
  return {};
}

Result<> write_text(const fs::path& file, std::string_view text, DraftFiles::Existing existing) {
  const auto draft = DraftFiles::create(std::array{file.parent_path()}, file.filename().native());
  PLUCK_TRY(draft);
  PLUCK_TRY((*draft)->append(std::as_bytes(std::span(text))));
  return (*draft)->publish(existing);
}

}  // namespace pluck
