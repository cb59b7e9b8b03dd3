#pragma once

#include <map>

#include "archive/worker_process.h"
#include "archiver/volume_scrub.h"
#include "format/archive_messages.h"

namespace pluck {

/// The hidden command that calls serve_scrubber().
inline constexpr const char* scrub_worker_command = "scrub-worker";

/// Has a worker scrub one archiver's part of the archive: after a start, and then daily.
/// The order is random, so that restarts leave no volume out for good.
class ArchiveScrubber {
 public:
  /// Both must outlive it.
  ArchiveScrubber(const Config& config, const Node& self) : config_(config), self_(self) {}

  /// It works only while this archiver `is_fit`. It gives what was wrong with the files that it has mended.
  std::vector<std::string> step(Instant now, const ArchiveOrders& orders, bool is_fit);
  std::optional<std::string> alarm() const;

 private:
  struct Fault {
    ScrubFindings found;
    bool is_sure = false;  ///< Files may be missing only because the volume is being moved.
    Instant look_again;
  };

  bool is_own(const VolumeName& name, const ArchiveOrders& orders) const;
  void ask_next(Instant now, const ArchiveOrders& orders);
  void note(const VolumeName& name, const ScrubFindings& found, Instant now);

  const Config& config_;
  const Node& self_;
  std::unique_ptr<WorkerProcess> worker_;
  std::optional<Instant> asked_at_;
  std::optional<VolumeName> asked_;  ///< Nothing for the list.
  Instant rest_until_;
  Instant next_pass_;
  std::vector<VolumeName> left_;  ///< Of this pass.
  std::map<VolumeName, Fault> faults_;
};

Result<> serve_scrubber();

}  // namespace pluck
