#include "recall/bad_blocks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "archive/archive_folder.h"
#include "archive/plain_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// The errors of a PlainFile end with the system's words.
bool is_from_disk(const Error& error) {
  return std::ranges::any_of(std::array{EIO, EBADMSG, EUCLEAN},
                             [&](int cause) { return error.message.ends_with(std::strerror(cause)); });
}

bool are_of_one_kind(const fs::path& one, const fs::path& other) {
  const auto kind = kind_of_file(one.filename().native());
  return kind ? kind == kind_of_file(other.filename().native()) : one.filename() == other.filename();
}

bool can_read_an_end(const fs::path& path) {
  const Result<PlainFile> file = PlainFile::open_past_cache(path);
  return file && file->size() > 0 && (file->read({0, 1}) || file->read({file->size() - 1, file->size()}));
}

bool can_read_any_like(const fs::path& file, const fs::path& folder) {
  using enum fs::directory_options;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, follow_directory_symlink | skip_permission_denied,
                                              error);
       !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    if (entry.depth() > 0) {
      entry.disable_recursion_pending();
    }
    if (are_of_one_kind(file, *entry) && can_read_an_end(*entry)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool BadBlocks::pass_over(const fs::path& file, const Error& error) {
  if (!is_from_disk(error) || !can_read_any_like(file, folder_)) {
    return false;
  }
  if (std::unique_lock lock(mutex_); named_.insert(file).second) {
    lock.unlock();
    spdlog::warn("{}; what it holds there counts as lost for this reading only", error.message);
  }
  return true;
}

}  // namespace pluck
