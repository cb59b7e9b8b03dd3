// The process that starts one host's nodes and starts them again when they die.
//
// Nothing depends on it. Nodes are found by their locks and run in sessions of their own, so they outlive it,
// and a new supervisor watches over nodes that were started by an earlier one, or by hand.
#pragma once

#include <filesystem>

#include "launch/host.h"

namespace pluck {

/// How to start this cluster's processes.
struct Launcher {
  std::filesystem::path config_file;
  std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  bool restart = true;
  /// Whether the supervisor belongs to a `pluck up` in the foreground, writes to its output and dies with it.
  bool attached = false;
};

/// Runs until SIGTERM, and then ends the nodes that it started. SIGUSR1 has it start dead nodes at once,
/// or if it is attached and another program has been installed in its place, leave them all to that.
Result<> supervise(const Host& host, const Launcher& launcher);

/// An attached supervisor holds this lock as well as its own.
std::filesystem::path attachment_lock(const Host& host);

/// A log that has grown past this moves to NAME.log.1, replacing the one before.
inline constexpr uint64_t max_log_bytes = 4U << 20;

}  // namespace pluck
