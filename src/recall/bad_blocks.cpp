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

bool can_read_any_like(const fs::path& file, const fs::path& folder, bool looks_deeper = true) {
  return std::ranges::any_of(
      names_in(folder).value_or(std::vector<std::string>()), [&](const std::string& name) {
        return are_of_one_kind(file, name) ? can_read_an_end(folder / name)
                                           : looks_deeper && can_read_any_like(file, folder / name, false);
      });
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
