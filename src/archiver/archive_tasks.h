// An archiver's tasks, as blocking calls.
#pragma once

#include <atomic>
#include <functional>

#include "archive/plain_file.h"
#include "archiver/archive_work.h"

namespace pluck {

struct TaskHelp {
  std::function<TaskResult(const TaskNews& question)> ask;
  std::atomic<uint64_t> steps = 0;

  /// It changes for as long as the task gets further. For any thread.
  uint64_t progress() const { return steps + PlainFile::moved_bytes(); }
};

Result<TaskResult> do_task(const Config& config, const ArchiveTask& task, TaskHelp& help);

}  // namespace pluck
