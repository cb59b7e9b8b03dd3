#pragma once

#include "launch/host.h"

namespace pluck {

struct DownOptions {
  bool stop_run = true;
  /// How long to wait for the accepted triggers to be saved. A window may end 10 s ahead.
  Duration limit = 30s;
  bool outlasts_dumps = true;  ///< Whether `limit` counts from the end of a dump's window.
  bool force = false;          ///< Whether to go on when `limit` has run out, and lose their samples.
  /// Processes that were started from this file are ended too, whatever cluster.dir was then.
  std::filesystem::path config_file;
};

/// `pluck down`: waits for the accepted triggers, ends the host's supervisor and nodes, whoever started them,
/// and frees the shared memory. Unless it can prove in time that those triggers are saved, it fails and ends
/// nothing.
Result<> bring_down(const Host& host, const DownOptions& options = {});

}  // namespace pluck
