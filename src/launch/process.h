#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/result.h"
#include "core/units.h"

namespace pluck {

/// Starts a program in a session of its own, with default signal handling and none of the caller's files. Its
/// output is appended to `log`, or without one goes where the caller's does.
Result<pid_t> spawn(const std::vector<std::string>& arguments,
                    const std::optional<std::filesystem::path>& log);

/// False for a zombie too, and from the moment that a process is killed, though it may take a while to go.
bool is_alive(pid_t pid);
/// Whether nothing is left of the process but, perhaps, its exit status.
bool has_ended(pid_t pid);
/// Whether a signal has stopped its main thread.
bool is_frozen(pid_t pid);
std::optional<pid_t> parent_of(pid_t pid);
/// Tells a process from a later one with the same id.
std::optional<uint64_t> birth_of(pid_t pid);

/// Puts a status from waitpid() into words, such as "exited with status 1".
std::string describe_exit(int status);

/// Polls until `done` holds. False if `limit` ran out first.
bool wait_until(const std::function<bool()>& done, Duration limit);

}  // namespace pluck
