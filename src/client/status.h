#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/result.h"
#include "format/link_report.h"
#include "format/trigger_messages.h"
#include "net/network_counts.h"
#include "net/world.h"

namespace pluck {

enum class StatusDetail : uint8_t {
  brief,
  counts,  ///< Also the times of the stages, and what each node has sent and received.
  threads  ///< Also the times of each node's threads.
};

struct ClusterStatus {
  /// By NodeId. Nothing for a node that did not answer, and for links, which are never asked.
  std::vector<std::optional<Report>> reports;
  std::vector<NodeId> retired;  ///< Declared gone by an operator. The next two lists leave them out.
  std::vector<NodeId> not_answering;
  std::vector<NodeId> not_ready;  ///< They answer, but are not doing their job yet.
  std::optional<NodeId> leader;
  /// The leader's word, or else that of the trigger node that knows most.
  std::optional<TriggerStatus> trigger;
  std::optional<uint64_t> single_copy_blobs;
  std::vector<LinkReport> links;  ///< Of the readout nodes that answered, unless links are simulated.
  std::optional<Error> refusal;   ///< As SocketWorld::refusal. StatusPoll leaves it to its owner.
  TimeRange during;               ///< When the nodes were asked and answered, by this host's clock.

  /// The silent readout nodes that the leader still hears, ascending. Only the asking host is cut off from
  /// them.
  std::vector<NodeId> heard_by_leader;

  /// By name, the nodes that the cluster has gained since the client's configuration, and so have no NodeId.
  std::map<std::string, std::optional<Report>> added;

  // Not with StatusDetail::brief.
  std::optional<StageTimes> stages;
  std::vector<std::optional<NetworkCounts>> network;  ///< By NodeId.

  bool is_retired(NodeId node) const { return std::ranges::find(retired, node) != retired.end(); }
};

/// Null if no trigger node knows it.
const LogState* log_state(const ClusterStatus& status);
/// Whether some node leads, also if only a standby reaches it.
bool has_leader(const Config& config, const ClusterStatus& status);
std::optional<double> find_metric(const Report& report, std::string_view name);
/// Whether a storage node is silent, or without its disk.
bool is_absent(const ClusterStatus& status, const Node& node);

/// Says which nodes to ask. The others then seem silent. Null stands for all.
using NodeFilter = std::function<bool(const Node&)>;

/// Asks every node how it is. It needs no leader, and does not wait long for silent nodes. It dials the same
/// peers as Session and BlobStore, so it needs a World of its own.
class StatusPoll final : public Machine {
 public:
  StatusPoll(World& world, const Config& config);

  /// Starts a round. The round before it must have finished.
  void start(StatusDetail detail = StatusDetail::brief, NodeFilter filter = nullptr);
  bool finished() const { return finished_; }
  ClusterStatus result() const;

  void on_open(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  bool is_asked(const Node& node) const { return node.role != Role::link && (!filter_ || filter_(node)); }
  bool has_answered(const Node& node) const;
  std::vector<NodeId> disputed(const ClusterStatus& status) const;
  Instant settle_dispute();
  void find_best_trigger(ClusterStatus& status) const;
  void find_retired(ClusterStatus& status) const;

  World& world_;
  const Config& config_;
  std::vector<std::optional<Report>> reports_;
  std::vector<std::optional<TriggerStatus>> triggers_;
  std::vector<std::vector<LinkReport>> links_;  ///< By readout node.
  std::optional<uint32_t> retired_etcd_;
  StatusDetail detail_ = StatusDetail::brief;
  NodeFilter filter_;
  std::optional<StageTimes> stages_;
  std::vector<std::optional<NetworkCounts>> network_;
  size_t awaited_ = 0;
  TimeRange during_;
  Instant started_at_;
  Instant heard_at_;
  std::optional<NodeId> asked_again_;
  bool finished_ = true;
};

}  // namespace pluck
