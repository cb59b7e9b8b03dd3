#pragma once

#include "trigger/dumps/dump_capacity.h"
#include "trigger/dumps/share_book.h"
#include "trigger/sequencer/admission/disk_room.h"
#include "trigger/sequencer/intake/sessions.h"

namespace pluck {

/// Takes a dump if the disks have the room for both copies and its writers the speed, whatever backlog the
/// ordinary triggers have. From then on those leave that room free (S4).
///
/// A node that is given up or does not answer refuses nothing: the others' samples are worth having.
class DumpAdmission {
 public:
  DumpAdmission(const TriggerContext& context, const LogWriter& log, const ReadoutWatch& readouts,
                const ShareBook& book, DiskRoom& disks)
      : context_(context), log_(log), readouts_(readouts), book_(book), disks_(disks) {}

  /// `now` is by the clock that the window is meant for.
  std::optional<Refusal> check(OpenDump dump, DetectorTime now);
  /// Nothing if an open dump can have these links too.
  std::optional<std::string> lack_for(OpenDump dump, const Inclusion& more, DetectorTime now);
  /// Ordinary triggers are to leave the room for a dump of the whole detector that is this long.
  void keep_room_for(Duration length);
  /// Call it after each new dump, and many times a second.
  void review();
  std::optional<DumpRoom> room() const;
  /// Of the room that is set aside.
  uint64_t bytes_for_awaited() const { return for_awaited_; }

 private:
  void look_at_disks();
  std::vector<double> rates() const;
  std::vector<WriterLoad> owed(bool with_awaited = false) const;
  uint64_t most_for_awaited() const;
  DumpCapacity capacity() const;
  DumpDemand demand_of(OpenDump dump, DetectorTime now, bool may_share) const;

  TriggerContext context_;
  const LogWriter& log_;
  const ReadoutWatch& readouts_;
  const ShareBook& book_;
  DiskRoom& disks_;
  std::vector<PackRoom> rooms_;  ///< As when storage last answered.
  std::vector<DumpPlace> places_;
  std::vector<StorageId> placed_without_;  ///< The retired nodes.
  uint64_t for_awaited_ = 0;
  Duration reserved_length_{};
  uint64_t reserved_bytes_ = 0;
  Instant next_look_{};
};

}  // namespace pluck
