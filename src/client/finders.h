// What all clients of finders have in common.
#pragma once

#include <map>

#include "core/result.h"
#include "net/world.h"

namespace pluck {

/// The links, by the number of their finder. It fails if no finders run, or the detector lacks a link.
Result<std::map<uint32_t, RangeSet<LinkId>>> links_by_finder(const Config& config,
                                                             const RangeSet<LinkId>& links);

/// A finder that keeps a client waiting for this long is silent.
Duration patience_with_finders(const Config& config);

/// Fails if the cluster's format is too old for hits.
Result<> check_format_of_finder(const World& world, const Node& finder);

/// What to say if no finder has answered. `refusal` is as in SocketWorld.
Error no_finder_answers(const std::optional<Error>& refusal);

}  // namespace pluck
