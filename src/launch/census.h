// Which program each node runs, and whether it is stale: whether a restart would give it another program, or
// other settings.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>

#include "client/status.h"
#include "net/upkeep.h"

namespace pluck {

struct Resident : Upkeep {
  /// It cannot tell of itself, and has only a version unless it runs on this machine.
  bool is_of_last_release = false;
  std::optional<pid_t> pid;  ///< Only for such a node.
  /// Its host has yet to hear of `changed_keys` from the leader.
  bool is_behind = false;

  bool is_stale() const { return has_other_program || !changed_keys.empty(); }
  bool is_unknown() const { return is_of_last_release && !pid; }
};

/// The nodes that have answered.
using Residents = std::map<NodeId, Resident>;

class Census final : private Machine {
 public:
  /// Without `in_force`, each node is judged by its host's copy alone. `config` must outlive it.
  static Result<std::unique_ptr<Census>> create(const Config& config, const std::optional<Config>& in_force,
                                                const std::filesystem::path& file);

  /// It does not wait long for silent nodes.
  Residents take(const NodeFilter& filter);
  /// Of those that have answered for the status.
  Residents take(const ClusterStatus& status);
  /// Does nothing to a later process of the node. It does not wait.
  Result<> end(const Node& node, const Resident& resident);

 private:
  Census(const Config& config, std::unique_ptr<SocketWorld> world)
      : config_(config), world_(std::move(world)) {}

  void on_open(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

  void ask(const Node& node);
  Resident judge(const Node& node, Upkeep upkeep) const;
  Resident look_at(const Node& node) const;

  const Config& config_;
  std::unique_ptr<SocketWorld> world_;
  std::optional<Checksum> source_;  ///< This and the next are of the configuration in force.
  std::vector<Setting> settings_;
  std::map<NodeId, AskUpkeep> awaited_;
  Residents residents_;
  Instant heard_at_;
};

/// A census of the nodes that have answered for the status, which is empty if it cannot be taken.
Residents residents_of(const Config& config, const ClusterStatus& status, const std::filesystem::path& file);

/// How many nodes run each version.
std::map<std::string, size_t> count_versions(const Residents& residents);
/// Such as "0.2.1 (commit 1234abcd) on 12 nodes".
std::string describe_versions(const Residents& residents);
std::vector<std::string_view> names_of_stale(const Config& config, const Residents& residents);
/// Which nodes are stale, why, and what to do. Nothing if none is.
std::optional<std::string> describe_stale(const Config& config, const Residents& residents);

}  // namespace pluck
