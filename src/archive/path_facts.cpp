#include "archive/path_facts.h"

#include <sys/stat.h>

#include "archive/folder_worker.h"

namespace pluck {

bool PathFacts::is_folder() const {
  return S_ISDIR(mode);
}

PathFacts look_at(const std::filesystem::path& path) {
  if (const auto worker = ReadingApart::worker()) {
    const Result<FolderAnswer> answer = worker->call({FolderCall::Kind::look, path});
    if (!answer) {
      return {ETIMEDOUT};
    }
    const std::vector<uint64_t>& told = answer->numbers;
    return {told.at(0), told.at(1), told.at(2), told.at(3), told.at(4)};
  }
  struct stat facts{};
  if (stat(path.c_str(), &facts) != 0) {
    return {static_cast<uint64_t>(errno)};
  }
  return {0, facts.st_mode, facts.st_dev, facts.st_ino,
          static_cast<uint64_t>(facts.st_ctim.tv_sec) * 1'000'000'000 + facts.st_ctim.tv_nsec};
}

}  // namespace pluck
