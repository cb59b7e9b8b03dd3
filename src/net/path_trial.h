// Finds out whether the path to a node drops large packets and says nothing, as a port with a wrong MTU does.
//
// Connections over such a path open, carry small messages, and stick at the first large one. The kernel's own
// remedy is off by default, and takes longer than Pluck bears with a connection.
#pragma once

#include <functional>
#include <optional>

#include "net/tcp.h"

namespace pluck {

/// Connects the socket to the node, and shakes hands.
using TrialDialler = std::function<Async<bool>(Tcp::socket&, Packets)>;

/// `large` if one has gone there and back. `small` if it has stayed away while several rounds of small ones
/// were answered promptly. Otherwise nothing, since the node or the path may just be slow, lossy or dead.
Async<std::optional<Packets>> try_path(TrialDialler dial);

}  // namespace pluck
