#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "storage/file_identity.h"

namespace pluck {

/// Another folder may be put in a node's place, and must get no files before the node has seen whose it is.
/// The node reads the stamps that one listing shows well before it asks for the next. So a new folder is let
/// through once two listings in a row have found it. Any thread may call.
class SwapGuard {
 public:
  explicit SwapGuard(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Whether the folder is the one that the node has judged. The first that is seen counts as that.
  bool is_known();
  void before_listing();
  /// The node has made the folder itself.
  void on_created();

 private:
  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::optional<FileIdentity> known_;
  std::optional<FileIdentity> last_listed_;
};

}  // namespace pluck
