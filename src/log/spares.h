// cluster.spare only allows a node to be absent. The log says whether it is needed, so an old file, or a
// command that overtakes `pluck apply`, leaves out nothing that has data or samples (C7).
#pragma once

#include <algorithm>
#include <vector>

#include "core/config.h"
#include "format/page.h"

namespace pluck {

/// Whether it is a readout node, link node or finder that serves only these links.
bool serves_only(const Config& config, const Node& node, const RangeSet<LinkId>& links);

/// Whether the cluster does without a spare node. The lists are those of a LogState or a HostNote.
bool is_idle_spare(const Config& config, const Node& node, const RangeSet<LinkId>& excluded,
                   std::span<const StorageId> drained);

/// Also a node that serves no installed module, whether or not it is spare.
bool is_idle(const Config& config, const Node& node, const LogState& state);

/// The spare storage nodes that a log with this state has never had. They hold nothing of it, so they begin
/// as drained, and no start waits for them.
std::vector<StorageId> new_spares(const Config& config, const LogState& state);
/// Those of a log that has no page.
std::vector<StorageId> spare_storage(const Config& config);

}  // namespace pluck
