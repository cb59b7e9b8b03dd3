#pragma once

#include <filesystem>

namespace pluck {

/// What stat() tells.
struct PathFacts {
  uint64_t error = 0;  ///< If it has failed. The others are then 0.
  uint64_t mode = 0;
  uint64_t device = 0;
  uint64_t inode = 0;
  uint64_t changed_ns = 0;

  bool exists() const { return error == 0; }
  bool is_folder() const;
  bool is_same_file(const PathFacts& other) const {
    return exists() && device == other.device && inode == other.inode;
  }
};

PathFacts look_at(const std::filesystem::path& path);

}  // namespace pluck
