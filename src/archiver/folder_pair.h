#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>

#include "core/config.h"
#include "core/result.h"
#include "format/archive_place.h"

namespace pluck {

using Folders = std::array<std::filesystem::path, 2>;
using OnNote = std::function<void(const std::string&)>;

/// Makes the paths absolute. Fails unless both are folders, and as far as that shows before anything is
/// written, two that no one fault could take.
Result<Folders> check_folders(const Config& config, const Folders& folders, bool same_filesystem);

/// Marks a folder that has no sound mark. `known` is where the log has archives. Unless all of those
/// show their marks, a folder without one may be a bare mount point, and is refused if it is not among
/// `new_folders`.
Result<std::vector<ArchiveFolder>> mark_folders(const Folders& folders, std::span<const ArchivePlace> known,
                                                std::span<const std::filesystem::path> new_folders,
                                                const OnNote& on_note);

/// Fails unless the folders have these two marks, in either order.
Result<> check_marks(const Folders& folders, std::span<const ArchiveFolder> marks);

/// Nothing if its file system does not say.
std::optional<uint64_t> room_in(const std::filesystem::path& folder);

inline std::string mended_note(const std::string& fault) {
  return fmt::format("{}. It has been written again.", fault);
}

/// Keeps others from doing a run's work at the same time, where the file system has locks. That saves time
/// and room. No data depends on it.
///
/// Whoever can open a file can lock it. So the locks are on files that only the folders' writers can open.
class RunLock {
 public:
  /// Waits for whoever holds it.
  static Result<std::unique_ptr<RunLock>> take(std::span<const ArchiveFolder> folders, RunNumber run,
                                               const OnNote& on_note);
  RunLock(const RunLock&) = delete;
  RunLock& operator=(const RunLock&) = delete;
  ~RunLock();

 private:
  RunLock() = default;
  void lock(const std::filesystem::path& run_folder, const OnNote& on_note);

  std::vector<std::pair<std::filesystem::path, int>> held_;  ///< With their descriptors.
};

}  // namespace pluck
