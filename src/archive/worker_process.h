// Once a FUSE server has taken a request, Linux waits for the answer even after SIGKILL, and the process
// keeps its ports, locks and pipes. So only workers touch an archive's folders. They have none of those, and
// one that hangs is left behind.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "core/bytes.h"
#include "core/units.h"

namespace pluck {

/// The `pluck` program that workers run. Until this is called, it is sought on the PATH.
void set_worker_program(const std::filesystem::path& program);

/// One end of the socket to a worker, which has its own on standard input. Each message is its length in 8
/// bytes, and then its body. The calls block, and fail once the other end has gone.
class WorkerLine {
 public:
  explicit WorkerLine(int socket) : socket_(socket) {}
  /// For the worker. From then on it ends with the thread that has started it.
  static Result<WorkerLine> to_parent();

  int socket() const { return socket_; }
  Result<> send(ByteView body) const;
  /// Whether a message, or the end, has come in that time.
  bool has_news(Duration patience) const;
  Result<Bytes> receive() const;
  /// For a message of just this size.
  Result<> receive(std::span<std::byte> body) const;

 private:
  Result<> fill(std::span<std::byte> room) const;

  int socket_;
};

/// Destroying it kills the process, which the kernel may keep until its mount answers.
class WorkerProcess {
 public:
  enum class Log : uint8_t { none, shared };
  /// Runs a hidden command of `pluck`. `subject` is what it works on.
  static Result<std::unique_ptr<WorkerProcess>> spawn(const char* command, std::string subject, Log log);
  /// Runs `work` in a copy of this process, which must have no other threads. `output` is its standard error.
  static Result<std::unique_ptr<WorkerProcess>> fork(absl::FunctionRef<void(WorkerLine)> work, int output);
  /// Fails, as spawn() then does, if too many have been left behind on that subject.
  static Result<> check_may_spawn(const std::string& subject, Instant now = std::chrono::steady_clock::now());

  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() { end({}); }

  const WorkerLine& line() const { return line_; }
  /// Kills it, and waits so long for it to go.
  void end(Duration patience);

 private:
  WorkerProcess(pid_t pid, int socket, std::string subject)
      : pid_(pid), line_(socket), subject_(std::move(subject)) {}
  /// `begin` gets the worker's end of the line. It gives -1 and sets errno if it fails.
  static Result<std::unique_ptr<WorkerProcess>> start(absl::FunctionRef<pid_t(int)> begin,
                                                      std::string subject);

  pid_t pid_;
  WorkerLine line_;
  std::string subject_;
};

}  // namespace pluck
