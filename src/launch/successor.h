// What would take the place of a process of this machine, if it ended.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "core/config.h"
#include "format/version.h"

namespace pluck {

/// The path by which the process was started. An upgrade may have put another program there.
std::filesystem::path program_path_of(pid_t pid);
/// False also if that cannot be seen.
bool runs_other_than(pid_t pid, const std::filesystem::path& program);
/// Whether another program lies at its path now.
bool is_replaced(pid_t pid);
std::filesystem::path running_program_of(pid_t pid);

struct Successor {
  bool has_other_program = false;
  std::optional<std::string> hindrance;  ///< Why there would be none, and what to do.
};

/// `pid` is the node's process, which may be this one.
Successor successor_of(const Config& config, const Node& node, pid_t pid);

/// Why the program that would take this process's place must not run in a cluster of that format (C4).
std::optional<std::string> lack_of_format(const Config& config, const std::string& host,
                                          FormatVersion format);

/// Comes before an etcd node is ended. A member that is merely killed may be the one that leads etcd, and the
/// election would then hold up the log for as long as a takeover does.
void let_member_resign(const Config& config, const Node& node, pid_t pid);

}  // namespace pluck
