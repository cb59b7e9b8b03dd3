#include "core/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace pluck {

namespace fs = std::filesystem;

namespace {

/// Root may replace a file of the service's, which must still be able to use it. Others cannot give a file
/// away, and leave it as their own.
void hand_to_owner_of(const fs::path& file, int draft) {
  if (struct stat old{}; stat(file.c_str(), &old) == 0 && old.st_uid != geteuid()) {
    std::ignore = fchown(draft, old.st_uid, old.st_gid);
    fchmod(draft, old.st_mode & ACCESSPERMS);
  }
}

bool write_all(int file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(file, text.data(), text.size());
    if (written < 0 && errno != EINTR) {
      return false;
    }
    text.remove_prefix(std::max<ssize_t>(written, 0));
  }
  return true;
}

}  // namespace

Result<> with_file(const fs::path& path, std::string_view verb, absl::FunctionRef<bool(int)> use) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool is_done = file >= 0 && use(file);
  const int cause = errno;
  close(file);
  Result<> result;
  if (!is_done) {
    result = failure("cannot {} {}: {}", verb, path.native(), std::strerror(cause));
  }
  errno = cause;
  return result;
}

Result<std::string> read_if_there(const fs::path& path, size_t most) {
  std::string text;
  const Result<> done = with_file(path, "read", [&](int file) {
    std::array<char, 4096> block{};
    ssize_t length = 0;
    while (text.size() < most && (length = read(file, block.data(), block.size())) > 0) {
      text.append(block.data(), length);
    }
    return length >= 0;
  });
  if (!done && errno != ENOENT) {
    return tl::unexpected(done.error());
  }
  return text;
}

Result<> sync_path(const fs::path& path) {
  // Media such as discs have no sync, and say EINVAL. EROFS is ext4's word that it has given up writing.
  return with_file(path, "sync", [](int file) { return fsync(file) == 0 || errno == EINVAL; });
}

Result<> sync_folder_and_parents(const fs::path& folder) {
  PLUCK_TRY(sync_path(folder));
  // A folder that this user cannot read was not made by this user.
  for (fs::path above = fs::weakly_canonical(folder); above.has_relative_path();) {
    above = above.parent_path();
    if (access(above.c_str(), R_OK) == 0) {
      PLUCK_TRY(sync_path(above));
    }
  }
  return {};
}

fs::path draft_of(const fs::path& file) {
  return file.native() + ".partial";
}

Result<> publish_draft(const fs::path& file) {
  if (rename(draft_of(file).c_str(), file.c_str()) != 0) {
    return failure("cannot write {}: {}", file.native(), std::strerror(errno));
  }
  return {};
}

Result<> replace_file(const fs::path& file, std::string_view text, std::optional<fs::perms> permissions) {
  // What has the draft's name may be another user's, or a link to a file elsewhere. So only a new file will
  // do.
  unlink(draft_of(file).c_str());
  const int draft = open(draft_of(file).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE);
  if (draft < 0) {
    return failure("cannot write {}: {}", file.native(), std::strerror(errno));
  }
  hand_to_owner_of(file, draft);
  const bool is_written =
      (!permissions || fchmod(draft, static_cast<mode_t>(*permissions)) == 0) && write_all(draft, text);
  const int cause = errno;
  if (close(draft) != 0 || !is_written) {
    return failure("cannot write {}: {}", file.native(), std::strerror(is_written ? errno : cause));
  }
  PLUCK_TRY(sync_path(draft_of(file)));
  PLUCK_TRY(publish_draft(file));
  return sync_path(file.parent_path());
}

}  // namespace pluck
