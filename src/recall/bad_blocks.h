#pragma once

#include <filesystem>
#include <mutex>
#include <set>

#include "core/result.h"

namespace pluck {

/// Lets a reader that has only one folder go on past what the disk cannot give, as it does past damage.
///
/// The file may be sound all the same. So nothing may be freed, archived or logged as lost on its word.
/// Threads may share it.
class BadBlocks {
 public:
  /// The run's volumes are in this folder, or it is one.
  explicit BadBlocks(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Whether to do without what this error has kept from the reader. It warns once of each such file.
  ///
  /// Not if the fault is the reader's, such as a lack of permissions or descriptors. Nor if no file of that
  /// kind can be read: then the whole server is out, and there is nothing to go on to.
  bool pass_over(const std::filesystem::path& file, const Error& error);

 private:
  std::filesystem::path folder_;
  std::mutex mutex_;
  std::set<std::filesystem::path> named_;
};

}  // namespace pluck
