#include "storage/page_note_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "core/files.h"

namespace pluck {

Result<> PageNoteFile::write(ByteView note) {
  std::array<std::byte, 512> sector{};
  PLUCK_CHECK(note.size() <= sector.size());
  std::ranges::copy(note, sector.begin());
  if (overwrite(sector)) {
    return {};
  }
  close();
  const Result<> replaced = replace_file(path_, Bytes::copy_of(ByteView(sector)).text());
  if (replaced) {
    open();
    return {};
  }
  if (!std::exchange(has_warned_, true)) {
    spdlog::warn("pages are not noted: {}", replaced.error().message);
  }
  // A note that stays behind would deny the pages after it.
  std::error_code error;
  if (std::filesystem::exists(path_, error)) {
    std::filesystem::remove(path_, error);
  }
  if (error) {
    return failure("cannot write or remove {}: {}", path_.native(), error.message());
  }
  return sync_path(path_.parent_path());
}

bool PageNoteFile::overwrite(ByteView sector) {
  if (!has_its_name()) {
    open();
  }
  return file_ >= 0 && pwrite(file_, sector.data(), sector.size(), 0) == std::ssize(sector) &&
         fdatasync(file_) == 0;
}

bool PageNoteFile::has_its_name() const {
  struct stat opened{};
  struct stat named{};
  return file_ >= 0 && fstat(file_, &opened) == 0 && stat(path_.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

void PageNoteFile::open() {
  close();
  file_ = ::open(path_.c_str(), O_WRONLY | O_CLOEXEC);
}

void PageNoteFile::close() {
  if (file_ >= 0) {
    ::close(std::exchange(file_, -1));
  }
}

}  // namespace pluck
