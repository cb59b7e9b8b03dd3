#pragma once

#include <filesystem>

namespace pluck {

/// The names of the Ballast that hold room in the folder itself, which cannot grow on a full filesystem.
/// They are all links to one empty file, and each is as long as a segment's.
///
/// A filesystem may choose a name's block by a hash, so there are several for each block of the folder.
class SpareNames {
 public:
  explicit SpareNames(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Makes those that are missing, as far as the filesystem allows, but only a few at a time, and at most
  /// `most`.
  void replenish(uint64_t most);
  /// Removes all, also those of an earlier process. Says whether there were any.
  bool give_up();
  /// The folder may have been replaced.
  void distrust() { made_ = 0; }

 private:
  std::filesystem::path name(uint32_t number) const;
  uint32_t wanted() const;

  const std::filesystem::path folder_;
  uint32_t made_ = 0;
};

}  // namespace pluck
