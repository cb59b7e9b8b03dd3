#include "launch/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

namespace pluck {
namespace {

/// From /proc/PID/stat; see proc(5).
struct ProcessState {
  bool zombie = false;
  bool frozen = false;
  bool exiting = false;
  pid_t parent = 0;
  int threads = 0;
  uint64_t birth = 0;
};

std::optional<ProcessState> state_of(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  // The name, field 2, may hold anything but ends at the last bracket.
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  if (fields.size() < 30) {
    return std::nullopt;
  }
  const auto field = [&](size_t number) { return std::stoull(fields[number - 2]); };
  constexpr uint64_t exiting_flag = 0x4;
  constexpr uint64_t kill_pending = 1U << (SIGKILL - 1);
  return ProcessState{.zombie = fields[1] == "Z" || fields[1] == "X",
                      .frozen = fields[1] == "T" || fields[1] == "t",
                      .exiting = (field(9) & exiting_flag) != 0 || (field(31) & kill_pending) != 0,
                      .parent = static_cast<pid_t>(field(4)),
                      .threads = static_cast<int>(field(20)),
                      .birth = field(22)};
}

}  // namespace

Result<pid_t> spawn(const std::vector<std::string>& arguments,
                    const std::optional<std::filesystem::path>& log) {
  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&files);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup release = [&] {
    posix_spawn_file_actions_destroy(&files);
    posix_spawnattr_destroy(&attributes);
  };

  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (log) {
    // A node without a log is better than no node, as when the disk is full.
    const char* path = std::ofstream(*log, std::ios::app) ? log->c_str() : "/dev/null";
    posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, path, O_WRONLY | O_APPEND, 0);
    posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  }
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    argv.push_back(const_cast<char*>(argument.c_str()));
  }
  argv.push_back(nullptr);
  pid_t pid = 0;
  if (const int error = posix_spawn(&pid, argv.front(), &files, &attributes, argv.data(), environ);
      error != 0) {
    return failure("cannot start {}: {}", arguments.front(), std::strerror(error));
  }
  return pid;
}

bool is_alive(pid_t pid) {
  const std::optional<ProcessState> state = state_of(pid);
  return state && !state->zombie && !state->exiting;
}

bool has_ended(pid_t pid) {
  const std::optional<ProcessState> state = state_of(pid);
  return !state || (state->zombie && state->threads <= 1);
}

bool is_frozen(pid_t pid) {
  const std::optional<ProcessState> state = state_of(pid);
  return state && state->frozen;
}

std::optional<pid_t> parent_of(pid_t pid) {
  const std::optional<ProcessState> state = state_of(pid);
  return state ? std::optional(state->parent) : std::nullopt;
}

std::optional<uint64_t> birth_of(pid_t pid) {
  const std::optional<ProcessState> state = state_of(pid);
  return state ? std::optional(state->birth) : std::nullopt;
}

std::string describe_exit(int status) {
  if (WIFSIGNALED(status)) {
    return fmt::format("was ended by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
  }
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

bool wait_until(const std::function<bool()>& done, Duration limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!done()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

}  // namespace pluck
