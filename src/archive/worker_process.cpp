#include "archive/worker_process.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <map>
#include <mutex>
#include <ranges>
#include <thread>

namespace pluck {
namespace {

constexpr ptrdiff_t most_undead = 16;
/// On a busy machine a sound process needs a while to go too, and a reader may end one for each core at once.
constexpr Duration time_to_go = 10s;

struct Killed {
  std::string subject;
  Instant at;
};

struct Workers {
  std::mutex mutex;
  std::string program = "pluck";
  std::map<pid_t, Killed> killed;
};

/// It is never destroyed, since threads that were left behind may outlast main().
Workers& workers() {
  static Workers& all = []() -> Workers& {  // NOLINT(*-non-const-global-variables)
    const auto unlock = [] { workers().mutex.unlock(); };
    pthread_atfork([] { workers().mutex.lock(); }, unlock, unlock);
    return *new Workers;
  }();
  return all;
}

bool has_gone(pid_t pid) {
  return waitpid(pid, nullptr, WNOHANG) != 0;
}

tl::unexpected<Error> hung_up() {
  return failure("the worker process has died");
}

}  // namespace

void set_worker_program(const std::filesystem::path& program) {
  const std::scoped_lock lock(workers().mutex);
  workers().program = program;
}

Result<WorkerLine> WorkerLine::to_parent() {
  if (isfdtype(STDIN_FILENO, S_IFSOCK) != 1) {
    return bad_input("only Pluck itself starts this command");
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "pluck");
  return WorkerLine(STDIN_FILENO);
}

Result<> WorkerLine::send(ByteView body) const {
  const uint64_t length = body.size();
  for (ByteView head = std::as_bytes(std::span(&length, 1)); !head.empty() || !body.empty();) {
    std::array<iovec, 2> parts{{{const_cast<std::byte*>(head.data()), head.size()},
                                {const_cast<std::byte*>(body.data()), body.size()}}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t result = sendmsg(socket_, &message, MSG_NOSIGNAL);
    if (result < 0 && errno != EINTR) {
      return hung_up();
    }
    const size_t sent = std::max<ssize_t>(result, 0);
    const size_t of_head = std::min(sent, head.size());
    head = head.subspan(of_head);
    body = body.subspan(sent - of_head);
  }
  return {};
}

bool WorkerLine::has_news(Duration patience) const {
  pollfd wanted{socket_, POLLIN, 0};
  return poll(&wanted, 1, static_cast<int>(patience / 1ms)) > 0;
}

Result<> WorkerLine::fill(std::span<std::byte> room) const {
  while (!room.empty()) {
    const ssize_t got = recv(socket_, room.data(), room.size(), MSG_WAITALL);
    if (got == 0 || (got < 0 && errno != EINTR)) {
      return hung_up();
    }
    room = room.subspan(std::max<ssize_t>(got, 0));
  }
  return {};
}

Result<Bytes> WorkerLine::receive() const {
  uint64_t length = 0;
  PLUCK_TRY(fill(std::as_writable_bytes(std::span(&length, 1))));
  Buffer body(length);
  return fill(body.span()).map([&] { return body.share(); });
}

Result<> WorkerLine::receive(std::span<std::byte> body) const {
  uint64_t length = 0;
  PLUCK_TRY(fill(std::as_writable_bytes(std::span(&length, 1))));
  PLUCK_CHECK(length == body.size());
  return fill(body);
}

Result<> WorkerProcess::check_may_spawn(const std::string& subject, Instant now) {
  const std::scoped_lock lock(workers().mutex);
  std::erase_if(workers().killed, [](const auto& worker) { return has_gone(worker.first); });
  const auto undead = std::ranges::count_if(workers().killed | std::views::values, [&](const Killed& killed) {
    return killed.subject == subject && now - killed.at > time_to_go;
  });
  return undead < most_undead ? Result<>() : failure("{} worker processes hang in a mount", undead);
}

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::start(absl::FunctionRef<pid_t(int)> begin,
                                                            std::string subject) {
  std::array ends{-1, -1};
  const pid_t pid =
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0 ? begin(ends[1]) : -1;
  const int cause = errno;
  close(ends[1]);
  if (pid < 0) {
    close(ends[0]);
    return failure("cannot start a worker process: {}", std::strerror(cause));
  }
  return std::unique_ptr<WorkerProcess>(new WorkerProcess(pid, ends[0], std::move(subject)));
}

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::spawn(const char* command, std::string subject,
                                                            Log log) {
  PLUCK_TRY(check_may_spawn(subject));
  std::unique_lock lock(workers().mutex);
  const std::string program = workers().program;
  lock.unlock();
  const auto begin = [&](int socket) {
    posix_spawn_file_actions_t files;
    posix_spawn_file_actions_init(&files);
    posix_spawn_file_actions_adddup2(&files, socket, STDIN_FILENO);
    if (log == Log::none) {
      posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
      posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
    }
    posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
    const std::array<const char*, 3> arguments{"pluck", command, nullptr};
    pid_t pid = -1;
    errno = posix_spawnp(&pid, program.c_str(), &files, nullptr, const_cast<char* const*>(arguments.data()),
                         environ);
    posix_spawn_file_actions_destroy(&files);
    return pid;
  };
  return start(begin, std::move(subject));
}

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::fork(absl::FunctionRef<void(WorkerLine)> work,
                                                           int output) {
  const auto begin = [&, parent = getpid()](int socket) {
    if (const pid_t pid = ::fork(); pid != 0) {
      return pid;
    }
    dup2(socket, STDIN_FILENO);
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    if (const Result<WorkerLine> line = WorkerLine::to_parent(); line && getppid() == parent) {
      work(*line);
    }
    _exit(0);
  };
  return start(begin, "");
}

void WorkerProcess::end(Duration patience) {
  const pid_t pid = std::exchange(pid_, 0);
  if (pid == 0) {
    return;
  }
  // A program that uses the library may have waited for it, so that its number is another's.
  bool is_there = !has_gone(pid) && kill(pid, SIGKILL) == 0;
  close(line_.socket());
  for (const Instant deadline = std::chrono::steady_clock::now() + patience;
       is_there && std::chrono::steady_clock::now() < deadline; is_there = !has_gone(pid)) {
    std::this_thread::sleep_for(200us);
  }
  if (is_there) {
    const std::scoped_lock lock(workers().mutex);
    workers().killed[pid] = {subject_, std::chrono::steady_clock::now()};
  }
}

}  // namespace pluck
