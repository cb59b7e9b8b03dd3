// A backup that is restored on new hosts finds no note and no bookmark there. The archive may then be all
// that tells how far the log had gone, and which run numbers it had used (T11).
#pragma once

#include "core/config.h"

namespace pluck {

/// If the node's host has stamped storage folders and no note, gives it the note of the cluster's newest
/// archived volume. Call it before the node answers for the note. A folder that hangs delays it by seconds,
/// and then tells nothing.
void take_note_from_archive(const Config& config, const Node& node);

}  // namespace pluck
