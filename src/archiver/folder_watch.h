#pragma once

#include "archiver/archive_work.h"

namespace pluck {

/// Has the archive's folders looked at again and again, and marked if the leader says so.
class FolderWatch {
 public:
  /// `orders` are always the leader's latest. It and the others must outlive this.
  FolderWatch(ArchiveWork& work, const Config& config, const ArchiveOrders& orders)
      : work_(work), config_(config), orders_(orders) {}

  void step(Instant now);

  bool has_looked() const { return last_.has_value(); }
  /// Whether a look under the present orders has gone well.
  bool is_fit() const { return last_ && !last_->error && last_marks_ == orders_.folders; }
  /// Empty before the first look.
  TaskResult last() const { return last_.value_or(TaskResult{}); }

 private:
  std::optional<TaskResult> poll(Instant now);

  ArchiveWork& work_;
  const Config& config_;
  const ArchiveOrders& orders_;
  std::unique_ptr<ArchiveWork::Task> look_;
  std::vector<ArchiveFolder> marks_;  ///< The orders' when the latest look began, as is the next.
  bool may_mark_ = false;
  Instant due_;  ///< The end of that look, or the start of the next.
  std::optional<TaskResult> last_;
  std::vector<ArchiveFolder> last_marks_;
};

}  // namespace pluck
