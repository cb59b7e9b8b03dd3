// What the readout nodes of this machine have promised to keep, as their files in shared memory have it.
//
// A node stores a Keep before it acknowledges it, and no trigger is `accepted` without that acknowledgement.
// So the file of a node that is frozen or dead names every sample that an accepted trigger can still need
// from it. Reading it takes no process, no leader and no credentials.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "core/config.h"
#include "format/decision.h"

namespace pluck {

/// A leader's word that the triggers up to this one are saved, and so all that earlier leaders accepted.
struct SavedThrough {
  Epoch epoch;
  TriggerId trigger;
  RangeSet<LinkId> excluded;  ///< No trigger needs the samples of these.
};

/// The modules of which the node has a link that is not excluded.
std::vector<ModuleId> modules_served_by(const Config& config, uint32_t readout,
                                        const RangeSet<LinkId>& excluded);

/// The indices of the configuration's readout nodes, and of any others that have a folder in shared memory.
std::vector<uint32_t> readouts_in_memory(const Config& config);

/// Fails unless the node's files prove that it keeps nothing but for saved triggers. `users` are processes
/// that may have such a file open after it has lost its name.
Result<> check_unclaimed(const Config& config, uint32_t readout, const SavedThrough& saved,
                         std::span<const pid_t> users = {});

/// For a node that has ended, so that its claims do not keep the memory of this machine's other hosts.
void drop_claims(const Config& config, uint32_t readout);

}  // namespace pluck
