#include "launch/successor.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "core/files.h"
#include "launch/host.h"
#include "launch/process.h"
#include "launch/process_lock.h"
#include "launch/systemd.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr Duration resignation_limit = 3s;

/// A program has one in its file for each format that it knows, but for that of release 972fa891. So it need
/// not be run to be asked.
constexpr std::array<std::string_view, newest_version - oldest_spoken_version> format_marks{
    "This program knows Pluck's format 6."};
static_assert(!format_marks.back().empty());

bool has_mark(const fs::path& program, std::string_view mark) {
  constexpr size_t piece = 1U << 20;
  std::ifstream file(program, std::ios::binary);
  for (std::string text; file;) {
    text.erase(0, text.size() - std::min(text.size(), mark.size()));
    const size_t kept = text.size();
    text.resize(kept + piece);
    text.resize(kept + file.read(&text[kept], piece).gcount());
    if (::memmem(text.data(), text.size(), mark.data(), mark.size()) != nullptr) {
      return true;
    }
  }
  return false;
}

std::vector<std::string> arguments_of(pid_t pid) {
  constexpr size_t most_bytes = 64U << 10;
  return absl::StrSplit(read_if_there(fmt::format("/proc/{}/cmdline", pid), most_bytes).value_or(""), '\0');
}

std::optional<std::string> fault_of_supervisor(pid_t supervisor, const std::string& host) {
  if (std::ranges::count(arguments_of(supervisor), "--no-restart") > 0) {
    return fmt::format("host {} was started with --no-restart; repeat `pluck up` there without it", host);
  }
  if (is_frozen(supervisor)) {
    return fmt::format("the supervisor of host {} is stopped; run `pluck up` there", host);
  }
  return std::nullopt;
}

}  // namespace

fs::path running_program_of(pid_t pid) {
  return fmt::format("/proc/{}/exe", pid);
}

fs::path program_path_of(pid_t pid) {
  if (fs::path given = arguments_of(pid).front(); given.is_absolute()) {
    return given;
  }
  std::error_code ignored;
  const std::string link = fs::read_symlink(running_program_of(pid), ignored);
  return std::string(absl::StripSuffix(link, " (deleted)"));
}

bool runs_other_than(pid_t pid, const fs::path& program) {
  std::error_code error;
  const fs::path running = running_program_of(pid);
  return fs::exists(running, error) && fs::exists(program, error) &&
         !fs::equivalent(running, program, error) && !error;
}

bool is_replaced(pid_t pid) {
  return runs_other_than(pid, program_path_of(pid));
}

Successor successor_of(const Config& config, const Node& node, pid_t pid) {
  const std::optional<pid_t> supervisor = living_lock_holder(lock_file(config, supervisor_of(node.host)));
  // Whatever lies at its path, a supervisor's nodes run the program that it runs.
  Successor successor{supervisor ? runs_other_than(pid, running_program_of(*supervisor)) : is_replaced(pid)};
  if (supervisor) {
    successor.hindrance = fault_of_supervisor(*supervisor, node.host);
  } else if (!is_in_node_unit(pid)) {
    successor.hindrance = fmt::format("host {} has no supervisor; run `pluck up` there", node.host);
  }
  if (const fs::path program = program_path_of(supervisor.value_or(pid));
      !successor.hindrance && ::access(program.c_str(), X_OK) != 0) {
    successor.hindrance = fmt::format("{} cannot be run on host {}; install Pluck, and run `pluck up` there",
                                      program.native(), node.host);
  }
  return successor;
}

std::optional<std::string> lack_of_format(const Config& config, const std::string& host,
                                          FormatVersion format) {
  const std::optional<pid_t> supervisor = living_lock_holder(lock_file(config, supervisor_of(host)));
  if (format <= oldest_spoken_version ||
      has_mark(supervisor ? running_program_of(*supervisor) : program_path_of(::getpid()),
               format_marks.at(format - oldest_spoken_version - 1))) {
    return std::nullopt;
  }
  return fmt::format(
      "the cluster has format {}, which the version installed on host {} does not know, and there is no way "
      "back; install the later version again{}",
      format, host, supervisor ? ", and run `pluck up --detach` there" : "");
}

void let_member_resign(const Config& config, const Node& node, pid_t pid) {
  if (const std::optional<pid_t> member =
          node.role == Role::etcd ? member_of(config, node, pid) : std::nullopt) {
    ::kill(*member, SIGTERM);
    wait_until([&] { return !is_alive(*member); }, resignation_limit);
  }
}

}  // namespace pluck
