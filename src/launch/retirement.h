// An operator's word that a node is gone for good. No timeout can stand in for it: from inside the cluster, a
// lost disk looks just like one that is about to return with the only copy of the log's end.
#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// For a storage or an etcd node. It also frees a cold start that waits for the node, and may be repeated.
/// It is refused unless the storage nodes that stay can make two copies now.
Result<> retire_node(const Config& config, const Node& node);
/// Has the cluster use the node again, whatever its disk holds. The nodes in service must commit that.
Result<> reinstate_node(const Config& config, const Node& node);

/// Retires the spare storage nodes that the log still has in service, and names them. Those that run are
/// drained.
Result<std::vector<std::string>> retire_spares(const Config& config);

}  // namespace pluck
