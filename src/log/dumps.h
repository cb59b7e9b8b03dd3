// What the log's state says of dumps (format/dump.h), and how it changes with each.
#pragma once

#include <string>

#include "format/page.h"

namespace pluck {

/// Every page repeats the open dumps, and the volumes of those that await the archive.
inline constexpr size_t max_open_dumps = 16;
inline constexpr size_t max_dump_decision_bytes = 16U << 10;
inline constexpr size_t max_waiting_dump_volumes = 256;

inline VolumeId volume_of(const OpenDump& dump) {
  return volume_id(run_of(dump.accepted.trigger), dump.volume);
}
inline const Geometry& detector_of(const OpenDump& dump) {
  return dump.run.start.settings.detector;
}
inline SampleRange samples_of(const OpenDump& dump) {
  return detector_of(dump).samples_in(dump.accepted.decision.window());
}

/// Null unless it is open.
const OpenDump* find_dump(const LogState& state, TriggerId trigger);
bool has_open_dump(const LogState& state, RunNumber run);
bool has_open_dump(const LogState& state, VolumeId volume);
/// Whether a dump of this run or an earlier one still needs the rings.
bool has_unwritten_dump(const LogState& state, RunNumber through);

/// The volume of the latest open dump with which this one would share samples.
std::optional<uint32_t> volume_to_join(const LogState& state, const OpenDump& dump);
/// Gives it its volume, and lists it.
void open_dump(LogState& state, OpenDump dump);
/// This page has its record.
void close_dump(LogState& state, TriggerId trigger, PageNumber page);
/// A salvage has left nothing of it, so it gets no record.
void drop_dump(LogState& state, TriggerId trigger);

/// For an operator who has stopped something. Nothing if no dump is open.
std::optional<std::string> describe_draining(const LogState& state);

}  // namespace pluck
