// Until format version 4, `pluck retire` left DIR/NAME.retired on the machine where it was run, and
// DIR/NAME.draining while a storage node of that machine had data to pass on. They hold until the log has
// what they say.
#pragma once

#include "format/page.h"
#include "launch/host.h"

namespace pluck {

bool has_old_marker(const Config& config, const Node& node);
bool was_left_out_by_old_marker(const Config& config, const Node& node);

/// Takes one step towards having none of them. `state` is a leader's.
void migrate_old_markers(const Host& host, const LogState& state);

}  // namespace pluck
