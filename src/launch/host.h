#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// The name of a host's supervisor, and so of its lock and log.
inline std::string supervisor_of(const std::string& host) {
  return "supervisor-" + host;
}

/// One machine's share of a cluster, and the files by which its processes are found. These lie in the
/// cluster's folder but outside any node's, which may be deleted while the node is down.
class Host {
 public:
  /// The host called `name`, or if that is empty the one that has this machine's name or one of its
  /// addresses. `config` must outlive it.
  static Result<Host> find(const Config& config, const std::string& name = "");

  const Config& config() const { return *config_; }
  const std::string& name() const { return name_; }
  const std::vector<const Node*>& nodes() const { return nodes_; }
  bool is_whole_cluster() const { return nodes_.size() == config_->nodes.size(); }

  std::string supervisor() const { return supervisor_of(name_); }

 private:
  Host(const Config& config, std::string name);

  const Config* config_;
  std::string name_;
  std::vector<const Node*> nodes_;
};

/// Whoever may read a file can lock it, so this is closed to other users.
std::filesystem::path lock_dir(const std::filesystem::path& dir);
std::filesystem::path lock_dir(const Config& config);
std::filesystem::path log_dir(const Config& config);
/// `process` is a node's name or Host::supervisor().
std::filesystem::path lock_file(const Config& config, const std::string& process);
/// As hold_lock(), on that file.
Result<> hold_lock_of(const Config& config, const std::string& process);
std::filesystem::path log_file(const Config& config, const std::string& process);
/// Holds the error with which the node last gave up, until it is started again.
std::filesystem::path error_file(const Config& config, const Node& node);

/// By the host's note, since the cluster itself cannot be asked before its nodes are started.
bool is_noted_retired(const Host& host, const Node& node);
/// Fails if this is the only storage host, and its `storage_dirs` all lie on one disk.
Result<> check_second_disk(const Host& host);
/// Fails if real links' records would have both copies on one disk, and the file does not allow that.
Result<> check_one_disk_is_meant(const Host& host);
/// Whether `up` neither starts the node nor waits for it, unless the cluster calls for it.
bool is_left_out(const Config& config, const Node& node);

/// The error with which the node last gave up on this machine, or else empty.
std::string last_error_of(const Config& config, const Node& node);

/// The process of etcd itself, if the etcd node's process `pid` has one that is alive.
std::optional<pid_t> member_of(const Config& config, const Node& node, pid_t pid);
/// The node's process if it is alive on this machine; for an etcd node, the process of etcd itself.
std::optional<pid_t> pid_of(const Config& config, const Node& node);

}  // namespace pluck
