#pragma once

#include "format/builder_messages.h"
#include "trigger/control/run_control.h"
#include "trigger/freeing/archive_desk.h"

namespace pluck {

/// Takes each volume through its life in the log (S9):
///
///     open -> cut -> closed -> (ArchiveDesk) archived -> freed
///
/// A volume is closed only once all its records have been called `saved`, so no pack joins it later, and the
/// leader needs none of its packs again. A node deletes them only once a page that calls it archived is on
/// three nodes, or on that one. So a log that has lost its tail with two disks still knows where they went.
///
/// All that it knows is in the log, so a new leader goes on where the last one was.
class VolumeKeeper {
 public:
  VolumeKeeper(const TriggerContext& context, LogWriter& log, RunControl& runs, const RunClock& clock,
               FirstUnsaved first_unsaved, std::function<uint64_t()> common_room);

  void count_stored(uint64_t bytes) { uncounted_bytes_ += bytes; }
  ArchiveDesk& desk() { return desk_; }
  /// Only once the takeover is complete.
  Instant step();

 private:
  /// What a page has called freeable.
  struct Awaited {
    FreedPacks packs;
    PageNumber page;
    Instant since;
  };

  void cut_if_due();
  uint64_t room_for(const LoggedVolume& open) const;
  bool has_unsaved(const LoggedVolume& volume) const;
  void close_saved();
  /// Whether the log has committed all dead time from before the volume's cut, which its index needs (D1).
  bool is_time_accounted_for(VolumeId id);
  void close(VolumeId id);
  void free_if_safe();

  TriggerContext context_;
  LogWriter& log_;
  RunControl& runs_;
  const RunClock& clock_;
  FirstUnsaved first_unsaved_;
  std::function<uint64_t()> common_room_;  ///< As DiskRoom::common_bytes().
  ArchiveDesk desk_;
  uint64_t uncounted_bytes_ = 0;
  uint64_t page_bytes_at_cut_ = 0;  ///< LogWriter::sealed_bytes() when this leader last opened a volume.
  std::optional<Awaited> awaited_;
  std::map<VolumeId, LogWriter::Mark> accounted_by_;  ///< Of volumes that are cut and not closed.
  Instant next_review_{};
};

}  // namespace pluck
