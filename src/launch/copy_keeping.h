// How a host's copy of the configuration comes to be, and is kept true to the log.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "launch/host.h"
#include "launch/launch_lock.h"

namespace pluck {

/// What nodes are about to be started from. No `pluck down` runs while the lock is held.
struct Start {
  LaunchLock lock;
  Config config;
};

/// Waits for a `pluck down` in `dir` to end. The configuration is then the copy in force; or else the
/// cluster's, if other hosts are running and would refuse the file; or else the file.
Result<Start> begin_start(const std::filesystem::path& dir, const std::filesystem::path& file,
                          Duration limit);

/// Fails if the start would leave data behind, now or when an edit that waits is taken, or would take up a
/// file that is not safe. It must come before anything is made in cluster.dir, which may be where the
/// operator is told to move the old folder.
Result<> check_before_start(const Host& host, const std::filesystem::path& file);

/// Makes the host's copy, unless one is in force.
Result<> put_in_force(const Host& host, const std::filesystem::path& file);

/// Notes that a leader has been seen to work with the host's copy. The next proposal inherits its places
/// and the format of `config`.
Result<> mark_in_force(const Config& config, const std::filesystem::path& file);

/// How often a host asks the leader whether another configuration has been applied.
inline constexpr Duration follow_interval = 5s;

/// For a host that is about to start its nodes from a copy in force, and may have missed a `pluck apply`.
/// It hardly waits for a leader.
void catch_up(const Host& host, const std::filesystem::path& file);

/// Nodes that must not go on with what they started with.
enum class Misstarted : uint8_t {
  all,           ///< The cluster has another plan.
  all_but_links  ///< They have taken the cluster for new, and offer more than its format (C4).
};

/// Keeps the host's copy true to the log, on a thread of its own.
///
/// A host may have started while it could not ask, and from a file or a copy that the cluster does not work
/// with. At the leader's first word the copy is then replaced and `on_misstart` is called, on that thread,
/// for the nodes to be started again. The same happens without a leader if this host has missed an edit that
/// the others have taken, and has the edited file. Later words change only settings, and end no node (C6).
std::jthread follow_leader(const Host& host, const std::filesystem::path& file,
                           std::function<void(Misstarted)> on_misstart);

}  // namespace pluck
