#pragma once

#include <map>
#include <set>

#include "trigger/dumps/dump_stage.h"
#include "trigger/sequencer/admission/admission.h"
#include "trigger/sequencer/records/parked_drafts.h"

namespace pluck {

/// Ends the wait for unreachable readout nodes where it would cost other data (R4), so that a machine which
/// is dead for good needs no operator. That may give up samples which a node still holds, so time alone is
/// never the reason.
///
/// What waits keeps its memory, its room, its volume, and the log from its first page on. At format 5, which
/// has no WaitList, a trigger node that starts must read all of that log, so there its length is a cost too.
class WriteOffs {
 public:
  struct Parts {
    const LogWriter& log;
    ReadoutPromises& promises;
    const Admission& admission;
    const DiskRoom& disks;
    const ParkedDrafts& parked;
    DumpStage& dumps;
  };

  WriteOffs(const TriggerContext& context, Parts parts) : context_(context), parts_(parts) {}

  void step(Instant now);
  AwaitedReadouts status() const;

 private:
  enum class Scope : uint8_t { all, dumps };

  std::set<uint32_t> awaited() const;
  void watch_volumes(Instant now);
  void watch_room();
  /// In words, if new decisions are refused for lack of something that only the end of the wait would free.
  std::optional<std::string_view> shortage(Instant now);
  void write_off(std::span<const uint32_t> readouts, std::string_view reason, Scope scope = Scope::all);

  TriggerContext context_;
  Parts parts_;
  Instant next_review_{};
  uint64_t counted_bytes_ = 0;  ///< Of LogWriter::sealed_bytes().
  Instant short_since_ = never;
  std::map<VolumeId, Instant> closed_at_;  ///< Of the volumes that the archive has yet to free.
  VolumeId last_closed_;
  Range<Instant> out_of_room_;  ///< The first and the last of the latest series of refusals for room.
};

}  // namespace pluck
