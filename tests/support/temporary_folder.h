#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "core/result.h"

namespace pluck {

/// A new folder, which is removed with all that it holds when this object goes.
class TemporaryFolder {
 public:
  TemporaryFolder() { PLUCK_CHECK(::mkdtemp(path_.data()) != nullptr); }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path path() const { return path_; }

  /// Makes or replaces a file in it, with any folders on the way.
  void write(const std::filesystem::path& name, std::string_view text) const {
    std::filesystem::create_directories((path() / name).parent_path());
    std::ofstream(path() / name) << text;
  }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "pluck-test-XXXXXX";
};

}  // namespace pluck
