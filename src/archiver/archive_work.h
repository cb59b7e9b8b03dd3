// What an archiver has done in the archive's folders. The node only decides, since a mount may hang.
#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "archive/volume_manifest.h"
#include "format/archive_messages.h"

namespace pluck {

/// After this long without progress, work is given to another host.
inline constexpr Duration archive_patience = 10s;

/// Names the folder in which one attempt builds a volume.
struct VolumeAttempt {
  VolumeName name;
  uint64_t number = 0;  ///< 0 for the folder of the whole volume.
};

/// Are both folders there, marked and separate? Gives their `marks` and `room`.
struct CheckFolders {
  bool may_mark = false;
};

/// Makes a volume whole in both folders, and gives what it has `verified`. On the way it asks for the next
/// two.
struct FillVolume {
  ArchiveJob job;
};

/// Writes packs to both folders and reads them back. Each is in one of the `files` that it gives, or `lost`.
struct WriteShare {
  VolumeAttempt attempt;
  std::vector<BlobRef> packs;
};

/// Does this host see the files at their full size in both folders?
struct SeeFiles {
  VolumeAttempt attempt;
  std::vector<VolumeFile> files;
  std::optional<uint64_t>
      only_in;  ///< The place of one in `[archive] dirs`, where the other has other files.
};

struct ArchiveTask {
  std::vector<ArchiveFolder> marks;  ///< The log's. It fails unless the folders have them.
  std::variant<CheckFolders, FillVolume, WriteShare, SeeFiles> what;
};

struct TaskResult {
  std::optional<std::string> error;
  std::vector<VolumeFile> files;
  std::vector<BlobRef> lost;
  std::vector<ArchiveFolder> marks;
  std::optional<uint64_t> room;  ///< In the folder that has less.
  VerifiedVolume verified;
  std::vector<std::string> mended;  ///< What was wrong with each file that had to be written again.
};

struct TaskProgress {};

/// A WriteShare or a SeeFiles is a question, which Task::answer() answers. A result is the last.
using TaskNews = std::variant<TaskProgress, WriteShare, SeeFiles, TaskResult>;

class ArchiveWork {
 public:
  /// Destroying it ends the work, though perhaps not at once.
  class Task {
   public:
    virtual ~Task() = default;
    /// Machine::step follows whenever there is more.
    virtual std::optional<TaskNews> next_news() = 0;
    virtual void answer(const TaskResult& result) = 0;
  };

  virtual ~ArchiveWork() = default;
  virtual std::unique_ptr<Task> start(const ArchiveTask& task) = 0;
};

}  // namespace pluck
