// An operator's word that a node is gone for good. No timeout can stand in for it: from inside the cluster, a
// lost disk looks just like one that is about to return with the only copy of the log's end.
#pragma once

#include <stop_token>

#include "client/status.h"
#include "core/config.h"
#include "core/result.h"
#include "launch/host.h"

namespace pluck {

/// For a storage or an etcd node. It also frees a cold start that waits for the node, and may be repeated.
/// It is refused unless the storage nodes that stay can make two copies now.
Result<> retire_node(const Config& config, const Node& node);
/// Has the cluster use the node again, whatever its disk holds, and even if nothing can be committed
/// without it. If the node can stand in for one that a cold start waits for, the start goes on without that
/// one only if it is `given_up`, which is an operator's word as for retire_node().
Result<> reinstate_node(const Config& config, const Node& node, const Node* given_up);

/// Whether the end of the log is in doubt only over the folder of a retired node of this host, while an
/// operator has emptied all the others. repeat_retirements() then ends that node, and the doubt with it.
bool is_beginning_anew(const Host& host, const ClusterStatus& status);

/// A cluster that begins on empty folders has forgotten who is retired, and would wait for nodes that this
/// machine does not start. This tells it again, of those that were still retired when the log ended. If a log
/// goes on that has such a node in service, the node is started instead. It returns once a trigger node
/// leads.
void repeat_retirements(const Host& host, const std::stop_token& stop);

}  // namespace pluck
