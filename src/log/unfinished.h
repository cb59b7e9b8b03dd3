#pragma once

#include <vector>

#include "format/page.h"

namespace pluck {

/// All that leaders will still log after a page without any command. Whoever must know whether work is left
/// asks this, and so forgets no kind of it.
struct Unfinished {
  explicit Unfinished(const LogState& state);

  bool empty() const {
    return !has_run && unwritten_dumps + draining_dumps == 0 && volumes.empty() && uncut_runs.empty() &&
           !has_packs_to_free;
  }
  /// Whether some promised samples may be on no disk yet.
  bool needs_rings() const { return has_triggers || unwritten_dumps > 0; }

  bool has_run = false;       ///< That has not stopped.
  bool has_triggers = false;  ///< That may be unsaved, other than dumps.
  size_t unwritten_dumps = 0;
  size_t draining_dumps = 0;
  std::vector<LoggedVolume> volumes;  ///< That are not archived, with those of saved dumps.
  RangeSet<RunNumber> uncut_runs;     ///< That an archive has yet to take whole, if there is one.
  bool has_packs_to_free = false;
};

}  // namespace pluck
