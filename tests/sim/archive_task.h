#pragma once

#include <deque>

#include "client/session.h"
#include "core/lifetime.h"
#include "sim/archive_folders.h"

namespace pluck::sim {

/// What an archiver's tasks work with.
struct Workshop {
  World& world;
  const Config& config;
  ArchiveFolders& folders;
  Session& session;
  BlobSource& blobs;
};

/// It fails while a folder does, and stands still while one hangs.
class FolderTask : public ArchiveWork::Task {
 public:
  explicit FolderTask(const Workshop& shop) : shop_(shop) {}

  std::optional<TaskNews> next_news() final {
    using Health = ArchiveFolders::Folder::Health;
    if (shop_.folders.is_any(Health::failing)) {
      return TaskResult{.error = "a folder fails"};
    }
    return shop_.folders.is_any(Health::hung) ? std::nullopt : advance();
  }
  void answer(const TaskResult& /*result*/) override {}

 protected:
  const Workshop& shop() const { return shop_; }
  virtual std::optional<TaskNews> advance() = 0;

 private:
  const Workshop& shop_;
};

std::unique_ptr<FolderTask> fill_volume(const Workshop& shop, const ArchiveJob& job,
                                        const std::vector<ArchiveFolder>& marks);

}  // namespace pluck::sim
