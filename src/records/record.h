// A record as readers see it, and the ways to ask for one.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "format/page.h"
#include "records/losses.h"

namespace pluck {

struct RunPlace;

/// What a reader knows of a run that is in an archive, in whole or in part.
struct InArchive {
  std::shared_ptr<const RunPlace> volumes;
  std::string place;  ///< Such as "the archive in /a and /b".
  /// Names each volume that is missing or cannot be read, by reading every manifest. Empty if there is none.
  std::function<std::string()> lacks;
  bool is_whole = true;     ///< False while some of the run is only on the storage nodes.
  bool has_volumes = true;  ///< False if it is whole, and none was found.

  /// Whether it is read without the cluster. Only then do the next two count.
  bool stands_alone = false;
  Losses tail;  ///< The pages after the head, and their records, if the run goes on beyond it.
  std::optional<DetectorTime> stopped_at;
};

/// What a reader has last heard of a run's archive, which grows while the run is read. Threads may share it.
class LatestArchive {
 public:
  std::shared_ptr<const InArchive> known() const {
    const std::lock_guard lock(mutex_);
    return archive_;
  }
  void note(std::shared_ptr<const InArchive> archive) {
    const std::lock_guard lock(mutex_);
    archive_ = std::move(archive);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const InArchive> archive_;
};

/// The numbers of a run's records that may have lost samples since they were saved, which their entries
/// cannot tell.
struct LaterLosses {
  RangeSet<uint64_t> suspects;  ///< Their packs tell, unless the run is released.
  RangeSet<uint64_t> damaged;   ///< Those of them that lacked samples when they left the storage nodes.
  /// Whether all others are checked too, except dumps that are too large for a quick survey.
  bool doubts_all = false;
  /// Where there may be more suspects. Reader::with_all_suspects() asks there.
  bool is_monitor_unasked = false;
  bool are_manifests_unread = false;
};

/// What a reader needs to know of a run, as of one head of the log.
struct RunInfo {
  RunNumber number;
  RunSettings settings;  ///< As logged when it started.
  DetectorTime started_at;
  PageNumber first_page;
  BlobRef head;
  bool open = false;      ///< Whether it may still gain records, other than dumps.
  bool released = false;  ///< Whether its samples have been deleted, and are in no archive.
  /// Whether the log has lost the run's start. The settings are then the configured ones, and `started_at` is
  /// the time of the first page that survives.
  bool start_is_lost = false;
  RunId id;
  Lineage lineage;  ///< Of the head.
  LogPlace head_place;
  bool is_cut_short = false;                 ///< Whether a salvage ended it where the log that was left did.
  std::shared_ptr<const InArchive> archive;  ///< Null unless some of it is archived.
  std::string comment;
  std::shared_ptr<const LatestArchive> latest_archive;  ///< Of the Client that found it, if one did.
  /// The numbers of its dumps that are not saved yet. They may gain their records after it has stopped.
  RangeSet<uint64_t> open_dumps;
  LaterLosses later_losses;
  Duration clock_offset{};  ///< How far detector time was ahead of dates when it began.

  bool stands_alone() const { return archive && archive->stands_alone; }
  LogPosition position() const { return lineage.position(head_place); }
};

/// Whether the run's samples have been deleted from the storage nodes with no archive to take them.
inline bool is_released(const LogState& state, RunNumber run) {
  return state.released.contains(run) && !state.archived.contains(run);
}

RangeSet<uint64_t> open_dumps_of(const LogState& state, RunNumber run);
/// Says so of these dumps, and where to look.
std::string not_saved_yet(const RangeSet<uint64_t>& dumps);

/// Also fails if the samples are in an archive of which nothing can be read.
Result<> check_not_released(const RunInfo& run);
/// As Losses::check, and it says what an archive lacks.
Result<> check_whole(const RunInfo& run, const Losses& losses);

/// Readers try each blob this often. An attempt also fails when the reader itself was held up, as by a pager,
/// and storage nodes only seemed silent.
inline constexpr int read_attempts = 4;

/// Ascending, and each within one module.
using LinkRuns = absl::InlinedVector<LinkRange, 4>;
/// Of those before `end`, which is that link's place among them.
uint64_t count_links(const LinkRuns& runs, LinkId end = LinkId{UINT32_MAX});

/// What is to be read of a record's samples. By default that is all.
struct Excerpt {
  static constexpr TimeRange all_time{DetectorTime::min(), DetectorTime::max()};

  RangeSet<LinkId> links;  ///< Empty for all.
  TimeRange between = all_time;

  bool is_all() const { return links.empty() && between == all_time; }
  LinkRuns links_of(ModuleId module, const Geometry& detector) const;
};

struct DumpEntry : DumpSaved {
  PageNumber saved_in;
};

/// A trigger's Accepted and Saved entries, joined.
struct Record {
  Accepted accepted;
  bool saved = false;
  absl::InlinedVector<PackRef, 2> packs;
  std::vector<Gap> missing;  ///< By link, then by sample.
  PageNumber accepted_in;
  bool lost = false;  ///< Not `saved`, and never will be, since its Saved entry may have been in a hole.
  /// Only inside a RecordScan: lists of more packs, and a body that has them. Writing them out for all
  /// records of a page at once could take gigabytes.
  std::vector<ListPrefix> lists;
  std::shared_ptr<const PageBody> lists_in;
  Excerpt excerpt;  ///< The query's. All the other members are those of the whole record.
  std::shared_ptr<const DumpEntry> dump;  ///< Of a saved dump. Its manifests stand in place of `packs`.
  bool is_suspect = false;                ///< As in LaterLosses. Such a dump is surveyed whatever its size.

  bool is_dump() const { return accepted.decision.dump; }
  uint64_t number() const { return number_of(accepted.trigger); }
  TimeRange window() const { return accepted.decision.window(); }
  bool complete() const { return missing.empty(); }
  std::span<const Gap> missing_on(LinkId link) const;

  // Of the excerpt.
  TimeRange stretch() const { return window() & excerpt.between; }
  LinkRuns links(const Geometry& detector) const;
  uint64_t fragments(const Geometry& detector) const;
  uint64_t sample_bytes(const Geometry& detector) const;
};

using SampleRanges = absl::InlinedVector<SampleRange, 4>;
/// What is left of `window` without the gaps, which ascend. These are the spans of a fragment.
SampleRanges spans_between(SampleRange window, std::span<const Gap> gaps);
/// The parts of the gaps that lie in `window`.
std::vector<Gap> gaps_within(SampleRange window, std::span<const Gap> gaps);

/// Cuts a record's stretch into slices of time, one unless it is very large. Each piece of a pack holds many
/// links, so reading such a record whole, link by link, would fetch each piece many times. The first slice
/// has the selector and all of the record's gaps, and each other one at least its own gaps.
std::vector<Record> slices_of(Record record, const Geometry& detector);

/// A record must pass every filter that is set.
struct RecordQuery {
  /// What to do with a trigger that is accepted and not yet saved. Only `include` returns lost records.
  enum class Unsaved : uint8_t {
    skip,
    include,  ///< Return it, with `saved` false.
    stop      ///< End before it, so that a later head can continue from there.
    ///< A dump is passed over instead, and comes out of turn once a later head has its record.
  };

  RangeSet<uint64_t> numbers;     ///< Trigger numbers, or empty for all.
  std::optional<TimeRange> time;  ///< The window ends after this begins, and begins before it ends.
  ModuleList modules;             ///< It has one of these.
  std::optional<std::string> type;
  std::optional<std::string> key;
  bool incomplete = false;  ///< It has gaps.
  /// It has some of these links, and some of this time. No other samples of it are read.
  Excerpt excerpt;
  Unsaved unsaved = Unsaved::skip;
  /// Whether the records name their packs, which only their samples need. On many hosts each has dozens.
  bool with_packs = true;
  std::optional<bool> dump;  ///< It is a dump, or it is none.
  /// Whether records are given as they were saved, whatever they are known to have lost since.
  bool as_saved = false;
  /// Which ends of `time` and of the excerpt's were given as dates, and the offset that made times of them.
  struct Dates {
    std::array<bool, 2> of_time{};
    std::array<bool, 2> of_excerpt{};
    Duration clock_offset{};
  };
  Dates dates;

  /// With its dates as the times that they were under that offset. A RecordScan does so for its run.
  RecordQuery with_clock_offset(Duration offset) const;
  /// Fails if the excerpt names a link that the run's detector does not have.
  Result<> check_fits(const RunInfo& run) const;
  /// By all but `incomplete`.
  bool matches(const Accepted& accepted, const Geometry& detector) const;
  /// Whether one of these windows, which are joined, may pass `time` and the excerpt's.
  bool may_match(const RangeSet<DetectorTime>& windows) const;
  /// The same without the triggers before this one.
  RecordQuery from(uint64_t first) const;
};

/// Roughly the memory that a decision takes. It is more than its size in a message.
size_t footprint(const Decision& decision);
/// Likewise, without its samples and what it shares through `lists_in`.
size_t footprint(const Record& record);

}  // namespace pluck
