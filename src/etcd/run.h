#pragma once

#include <filesystem>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// A member keeps two of these in shared memory, and a third for a while each time that one has filled.
inline constexpr uint64_t etcd_log_file_bytes = 64'000'000;

/// Runs an etcd node. It returns, with an error, only if etcd cannot be started or ends by itself.
Result<> run_etcd(const Config& config, const Node& node);

/// Holds the pid of etcd itself. There is none while the node waits for the others, and after the node was
/// killed it names a dead process.
std::filesystem::path etcd_pid_file(const Config& config, const Node& node);

}  // namespace pluck
