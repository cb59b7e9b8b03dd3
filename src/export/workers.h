// Runs tasks in processes of their own.
//
// The HDF5 library takes one lock for every call, so threads would gain nothing, and it may crash after a
// failed write or on a damaged file. A worker is a fork that keeps none of its parent's files, and that dies
// with its parent. A lock that another thread holds at the fork would never be released in the worker, so the
// parent must have none then.
#pragma once

#include <sys/types.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "core/result.h"
#include "export/progress.h"

namespace pluck {

class Workers {
 public:
  /// Runs in the worker, and returns a line of text.
  using Task = std::function<Result<std::string>(SharedProgress&)>;
  /// Runs in the parent, with that text.
  using Done = std::function<void(std::string)>;

  /// `count` may be 0, to fit the machine.
  explicit Workers(unsigned count);
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers() { kill_all(); }

  bool has_room() const;
  bool idle() const { return workers_.empty(); }
  /// `subject` names the work, should the worker crash.
  Result<> start(std::string subject, const Task& task, Done done);
  /// Calls `done` for tasks that have succeeded, in the order of start(). Returns the first error of any
  /// task.
  Result<> poll();
  /// Of all tasks so far.
  Progress progress() const;
  void kill_all();

 private:
  struct Mailbox;
  struct Worker {
    std::string subject;
    Done done;
    std::shared_ptr<Mailbox> mailbox;
    pid_t pid = 0;
    std::optional<Result<std::string>> outcome;  ///< Once it has ended.
  };

  [[noreturn]] static void work(const Task& task, Mailbox& mailbox, pid_t parent);
  static void reap(Worker& worker);

  size_t count_;
  std::deque<Worker> workers_;
  Progress finished_;
};

}  // namespace pluck
