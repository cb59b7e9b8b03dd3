#pragma once

#include <filesystem>
#include <optional>
#include <vector>

namespace pluck {

/// The files of the Ballast that hold the room which the leader has promised to unsaved triggers.
///
/// A file may have to become a segment, and a segment has the packs of one run. So there are at least two
/// files, and none is larger than a segment.
class PromisedRoom {
 public:
  explicit PromisedRoom(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Allocates or frees, as far as the filesystem allows. It never does both.
  void resize(uint64_t bytes);
  uint64_t bytes();
  /// The files that there may be.
  std::vector<std::filesystem::path> files();
  /// The folder may have been replaced.
  void distrust() { count_.reset(); }

 private:
  std::filesystem::path file(uint32_t number) const;
  uint32_t count();
  void grow(uint64_t missing, uint64_t file_bytes);
  void trim(uint64_t excess, uint64_t files, uint64_t file_bytes);

  const std::filesystem::path folder_;
  std::optional<uint32_t> count_;
};

/// 0 if it is not there.
uint64_t size_of_file(const std::filesystem::path& file);

}  // namespace pluck
