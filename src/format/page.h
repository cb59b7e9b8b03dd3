// The run log is one chain of pages through all runs. etcd names its head.
//
// A record is two entries in it: Accepted, which has the decision and the modules, and Saved, which names the
// packs that hold its samples and lists what is missing.
//
// Each page also carries the catalog of all the pages before it, folded eightfold at each level, so any entry
// is found from the head in a logarithmic number of reads. A catalog entry for several pages names the last
// of them, and the entries for the others are in that page's own catalog. If that page is lost, the storage
// nodes are asked for the one before it by number.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "core/config.h"
#include "format/archive_place.h"
#include "format/archived_run.h"
#include "format/blob.h"
#include "format/configuration.h"
#include "format/damaged_records.h"
#include "format/decision.h"
#include "format/dump.h"
#include "format/lineage.h"
#include "format/pack.h"
#include "format/search_log.h"
#include "format/version.h"
#include "format/volume.h"

namespace pluck {

struct Accepted {
  TriggerId trigger;
  Decision decision;
  uint32_t cursor = 0;  ///< The sequential cursor before this decision.
  ModuleList modules;   ///< Ascending.
};

/// A record that has more gaps than this lists the others in GapParts, so that each entry fits a page.
inline constexpr size_t max_entry_gaps = 1U << 18;

/// The first packs of one of PageBody::pack_lists.
struct ListPrefix {
  uint32_t list = 0;
  uint32_t packs = 0;
};

/// The record holds exactly the samples of its window and modules that are not in `missing`. Each of them is
/// in at least one of its packs.
struct Saved {
  TriggerId trigger;
  absl::InlinedVector<uint32_t, 4> packs;  ///< Places in PageBody::packs.
  std::vector<Gap> missing;  ///< Ascending and merged, unless it follows GapParts. Then it is not empty.

  Since<2> version_2;
  absl::InlinedVector<ListPrefix, 4> lists;  ///< More of its packs.
};

/// What some unsaved triggers have so far, which is all but the samples and gaps of the awaited links. It is
/// only for the next leader, as trigger/model/interim_record.h explains.
struct Interim {
  RangeSet<LinkId> awaited;
  std::vector<Saved> records;
};

/// Some of a record's gaps, in any order. The parts have a page each, and the Saved entry is in the last.
/// Parts that no Saved entry of their epoch follows mean nothing.
struct GapPart {
  static constexpr bool stands_alone = true;  ///< The leader encodes events apart from the entries.
  TriggerId trigger;
  uint32_t number = 0;
  std::vector<Gap> gaps;
};

/// All that a run's records and selections depend on.
struct RunSettings {
  Geometry detector;
  SelectionSettings selection;
  uint32_t simulation_seed = 0;
  uint32_t tracks_hz = 0;
  bool simulated = true;  ///< Whether the samples can be recomputed from these settings.

  Since<2> version_2;
  std::optional<Checksum> waveform;  ///< Of the file that simulated links replayed.

  Since<6> version_6;
  RangeSet<ModuleId> uninstalled;  ///< No selector sees these modules, and their links are excluded.
};

enum class RunPhase : uint8_t { stopped, running, paused, stopping };
constexpr RunPhase last_of(RunPhase /*type*/) {
  return RunPhase::stopping;
}
std::string_view name_of(RunPhase phase);
constexpr bool is_open(RunPhase phase) {
  return phase == RunPhase::running || phase == RunPhase::paused;
}

inline constexpr size_t max_comment_bytes = 1024;

struct RunStarted {
  RunSettings settings;

  Since<4> version_4;
  std::string comment;  ///< The operator's, of at most max_comment_bytes.
};
/// Repeats a RunStarted, so that the loss of one page does not cost the run. The event has the start's time.
struct RunRestated {
  RunStarted start;
  PageNumber first_page;  ///< The one with the RunStarted.
};
/// A run takes triggers from RunStarted until the phase `stopping`. That stretch is its length.
struct PhaseChanged {
  RunPhase phase = RunPhase::stopped;
};
struct ExclusionsChanged {
  RangeSet<LinkId> excluded;
};

enum class DeadCause : uint8_t {
  paused,
  leaderless,
  storage,
  backlog,
  module,
  large_backlog,  ///< Only large triggers were turned away.
  readout,        ///< Triggers were taken, but a readout node of the module was silent.
  link,           ///< Triggers were taken, but a link of the module delivered nothing.
  unsearched      ///< The self-trigger did not search the module. It follows from SearchGaps, and is never
                  ///< stored.
};
constexpr DeadCause last_of(DeadCause /*type*/) {
  return DeadCause::link;
}
std::string_view name_of(DeadCause cause);

/// A stretch in which triggers were or would have been turned away. Pauses follow from PhaseChanged instead.
struct DeadTime {
  DeadCause cause = DeadCause::leaderless;
  TimeRange during;
  std::optional<ModuleId> module;   ///< Nothing: all modules.
  std::optional<std::string> type;  ///< Nothing: all types. Empty: the types that have no share of their own.
};

/// Whom a stretch of dead time concerns, and why, as in DeadTime.
struct Inhibit {
  DeadCause cause = DeadCause::leaderless;
  std::optional<ModuleId> module;
  std::optional<std::string> type;

  friend auto operator<=>(const Inhibit&, const Inhibit&) = default;
};

/// It lasts until a DeadTime of the same Inhibit, an AccountingBegan or the end of the run.
struct DeadTimeBegan {
  Inhibit inhibit;
};

/// A leader has begun to log the run's dead time, and these trigger types have a share of their own with it.
struct AccountingBegan {
  std::vector<std::string> shared_types;

  Since<3> version_3;
  /// If it has only the time of day to tell how long nobody led: when that began.
  std::optional<DetectorTime> unmeasured_since;
};

/// Links that lose samples because of a clock.
struct WrongClock {
  enum class Whose : uint8_t {
    link,          ///< The offset is from their host's clock.
    host,          ///< The offset is from the other hosts' clocks.
    host_set_back  ///< The offset is from the last timestamp that the links had used.
  };
  friend constexpr Whose last_of(Whose /*type*/) { return Whose::host_set_back; }

  LinkRange links;
  Whose whose = Whose::link;
  Duration offset{};
};
/// All of them, from now until the run's next such event.
struct WrongClocksChanged {
  std::vector<WrongClock> clocks;
};

/// Stands in the page of a dump's Saved entry, which names no packs. That page is the whole record, and may
/// come long after the run has stopped.
struct DumpSaved {
  static constexpr bool stands_alone = true;  ///< As a GapPart does.
  Accepted accepted;
  PageNumber accepted_in;
  uint32_t volume = 0;
  RunRestated run;
  DetectorTime run_started_at;
  std::vector<ManifestRef> manifests;
  bool has_more_gaps = false;  ///< Than Saved::missing has room for. The manifests list them.
  DetectorTime written_at;     ///< When all of it had a first copy.
};

/// All of them, from now until the run's next such event. Only pages of version 6 or later have one.
struct PrescalesChanged {
  std::vector<TypePrescale> prescales;  ///< Ascending by type.
  uint64_t next_number = 0;             ///< That of the run's first trigger that is taken under them.
};

struct RunEvent {
  RunNumber run;
  DetectorTime at;  ///< By the run clock, which ignores steps of the detector time within a run.
  std::variant<RunStarted, PhaseChanged, ExclusionsChanged, DeadTime, GapPart, RunRestated, DeadTimeBegan,
               AccountingBegan, WrongClocksChanged, Configured, ArchivedRuns, DumpSaved, PrescalesChanged,
               SearchGaps>
      what;
};

struct PageBody {
  std::vector<RunEvent> events;
  std::vector<Accepted> accepted;  ///< Ascending.
  std::vector<PackRef> packs;
  std::vector<Saved> saved;  ///< Each for a trigger that this page or an earlier one accepted.

  Since<2> version_2;
  /// Places in `packs`. Records with long windows that overlap share these lists, which may also name a few
  /// packs that a record does not need.
  std::vector<std::vector<uint32_t>> pack_lists;
  std::vector<Interim> interim;

  /// The places in `packs` that these lists name, ascending and each once.
  std::vector<uint32_t> packs_in(std::span<const ListPrefix> lists) const;
  /// The same for all packs of the run's records.
  std::vector<uint32_t> packs_of(RunNumber run) const;
};

/// What some pages may hold. Each set can be wider than the truth, and is never narrower.
struct PageContents {
  Range<PageNumber> pages;
  RangeSet<TriggerId> accepted;  ///< Trigger number 0 stands for RunStarted and RunRestated.
  RangeSet<TriggerId> saved;
  RangeSet<DetectorTime> windows;  ///< The time and the window of each accepted decision.
  RangeSet<RunNumber> events;

  Since<5> version_5;
  /// Parts of dumps' windows that have no decision's own time. This set is never wider than the truth.
  RangeSet<DetectorTime> undecided;

  RangeSet<DetectorTime> decision_times() const { return windows - undecided; }
};

struct CatalogEntry {
  BlobRef last_page;
  PageContents contents;

  Since<2> version_2;
  /// The first of these pages in each epoch, oldest first, which tells them from the pages that deposed
  /// leaders left behind. The oldest may be left out: see log/catalog.cpp. Version 1 listed none.
  std::vector<LogPlace> epochs;
};

struct RunCounts {
  uint64_t accepted = 0;
  uint64_t saved = 0;
  uint64_t incomplete = 0;
  uint64_t refused = 0;
  uint64_t bytes_fetched = 0;
};

/// Whether the cluster is about to stop. Unless it is `none`, the page and its successor, if there is one
/// after all, wait for their third copies.
enum class LogEnding : uint8_t {
  none,
  announced,
  clean  ///< The page before had announced it and was committed, so any takeover knows of it too.
};
constexpr LogEnding last_of(LogEnding /*type*/) {
  return LogEnding::clean;
}

/// Tells a command that is sent again from a new one. It is random.
using CommandId = uint32_t;
inline constexpr size_t remembered_commands = 16;

/// The commands that have taken effect, so that none does so twice.
struct CommandHistory {
  uint64_t count = 0;
  std::vector<CommandId> latest;  ///< At most remembered_commands, oldest first.

  /// Whether `latest` has all that came after the first `earlier` ones.
  bool remembers_all_after(uint64_t earlier) const {
    return earlier <= count && count - earlier <= latest.size();
  }
};

/// When a host booted, by the run clock.
struct Boot {
  uint64_t id = 0;  ///< As in Uptime.
  DetectorTime at;
};

/// What explains a record's gaps, and may change even within a run.
struct ReadoutSetup {
  Duration buffer{};
  LinkLayout layout = LinkLayout::by_module;
  uint32_t nodes = 0;  ///< 0 if none of this is known.
};

/// Links that are waited for, and have reported nothing of the time since then, by the run clock.
struct LinksBehind {
  LinkRange links;
  DetectorTime since;
};

/// The module's complete records all end at least this long before LogState::recorded does.
struct RecordedLag {
  ModuleId module;
  Duration length{};
};

/// The rings of these nodes had no samples of a later time, as far as the leader had heard.
struct RingsReached {
  Range<uint32_t> readouts;
  DetectorTime until;
};

/// What the next leader must tell new rings of their forerunners. See trigger/readouts/passed_log.h.
struct PassedTimes {
  RangeSet<DetectorTime> asked;       ///< The windows of all triggers, and more.
  std::vector<RingsReached> reached;  ///< Ascending.
};

/// Links that were included again during a dump's window, which wants them from this sample on.
struct Inclusion {
  RangeSet<LinkId> links;
  SampleIndex from;
};

/// A dump that has no Saved entry yet. A leader needs no other page to give it one, but for
/// DumpLog::hits_page.
struct OpenDump {
  Accepted accepted;
  PageNumber accepted_in;
  uint32_t volume = 0;
  RunRestated run;
  DetectorTime run_started_at;
  RunId run_id;
  ReadoutSetup readout;  ///< When it was accepted, as is the next.
  RangeSet<LinkId> excluded;
  DetectorTime accepted_at;
  std::optional<DetectorTime> written_at;  ///< Since when all of its volume has had a first copy.
  RangeSet<uint32_t> ordered;              ///< The readout nodes that are known to have had the order.

  Since<5> version_5;
  /// Of the decision, if its hits are left out here. A retry is then known even if they are lost.
  std::optional<uint64_t> fingerprint;
  std::vector<Inclusion> included;  ///< Of `excluded`, each link at most once.
};

struct DumpLog {
  std::vector<OpenDump> open;  ///< Ascending. They count in neither `unsaved_from` nor `ungated`.
  uint32_t volumes = 0;        ///< How many all dumps so far have made.
  /// The runs that saved a dump while they were not cut into volumes, until that is archived, and perhaps
  /// others between them.
  RangeSet<RunNumber> uncut_runs;

  Since<5> version_5;
  /// The latest page whose state has all hits of the open dumps, or 0 if none has many. Others leave them
  /// out.
  PageNumber hits_page;
  /// Whether the first volume has the number first_dump_volume. Version 4 left that one out.
  bool uses_first_number = false;
};

/// A readout node that is silent, or fails to deliver. See trigger/readouts/readout_promises.h.
struct AbsentReadout {
  uint32_t readout = 0;
  TriggerId acknowledged;       ///< No client has heard `accepted` for a later trigger that needs it.
  TriggerId written_off;        ///< The triggers and dumps up to this one no longer wait for it.
  uint64_t waited_bytes = 0;    ///< Of the log that has been written while some did.
  TriggerId dumps_written_off;  ///< As `written_off`, for dumps alone.
};

/// The `clock_offset_s` of this run and the later ones, up to the next such entry.
struct RunsOffset {
  RunNumber first_run;
  Duration offset{};
};

/// Some pages that may have interim records of some of these triggers.
struct InterimPages {
  Range<PageNumber> pages;
  Range<TriggerId> triggers;
};

/// Spares a starting trigger node the log between the triggers that wait. See trigger/commit/wait_lister.h.
struct WaitList {
  RangeSet<TriggerId> settled;        ///< Stretches in which no trigger awaits its record, dumps aside.
  std::vector<InterimPages> interim;  ///< Ascending. They have every interim record of an unsaved trigger.
};

/// What the triggers of a type with a share have taken of the disks, until this volume is freed.
struct ShareUse {
  std::string type;
  VolumeId volume;
  uint64_t bytes = 0;
};

/// The state of the cluster once a page is applied.
struct LogState {
  RunNumber run;  ///< The latest run, or 0.
  RunPhase phase = RunPhase::stopped;
  RunCounts counts;
  uint32_t cursor = 0;
  PageNumber run_page;      ///< The page with the latest RunStarted.
  PageNumber unsaved_from;  ///< Every trigger that an earlier page accepted is saved.
  RangeSet<LinkId> excluded;
  RangeSet<RunNumber> draining;  ///< Runs that are in the phase `stopping`, earlier ones too.
  RangeSet<RunNumber> released;
  std::vector<StorageId> retired;  ///< Storage nodes that an operator has declared gone.

  Since<2> version_2;
  /// The version in which pages are written. A program that knows only earlier ones cannot read them.
  FormatVersion version = 1;
  Lineage lineage;
  /// By the run clock: the log has the dead time until then.
  std::optional<DetectorTime> accounted_until;
  Duration run_clock_lead{};   ///< Over the detector time.
  uint32_t storage_nodes = 0;  ///< How many the configuration has. 0 if that is not known.
  LogEnding ending = LogEnding::none;
  RunNumber reserved_through;     ///< A page that is on three nodes has reserved the run numbers up to this.
  RangeSet<RunNumber> skipped;    ///< Numbers that a lost tail of the log may have used.
  RangeSet<RunNumber> cut_short;  ///< Runs that had not stopped where a lost tail began.
  PageNumber configured_page;     ///< The page with the latest Configured.

  Since<3> version_3;
  CommandHistory commands;
  std::vector<Boot> boots;  ///< Of a few hosts, by which the next leader can measure an outage.
  ReadoutSetup readout;
  /// What the next leader needs to complete the dead time. Ascending, and perhaps wider than the truth.
  std::vector<LinksBehind> behind;
  RangeSet<ModuleId> skipping;  ///< Their latest short gaps may not be logged yet.
  /// Nobody has led since `accounted_until`, and no standby has seen for itself for how long.
  bool is_in_unwatched_outage = false;
  uint64_t last_record_bytes = 0;   ///< The samples of the last trigger that was accepted, or 0.
  RangeSet<DetectorTime> recorded;  ///< The windows of all complete records, and more. See RecordStage.
  DamagedRecords damaged;
  /// When the log last went on without its tail. The greatest time until a leader knows the detector time.
  std::optional<DetectorTime> salvaged_at;

  Since<4> version_4;
  RangeSet<RunNumber> archived;        ///< The released runs whose samples went to an archive.
  std::vector<ArchivePlace> archives;  ///< Latest last.
  /// Those of `retired` that have passed their data on, or were given up. No host starts them.
  std::vector<StorageId> drained;
  VolumeLog volumes;
  /// Earlier pages are only in the archive: see trigger/freeing/log_prefix.h.
  PageNumber first_page;
  RangeSet<PageNumber> archived_pages;     ///< As in ArchivedLog::pages.
  PageNumber archived_runs_page;           ///< The page with the latest ArchivedRuns, or 0.
  std::vector<RecordedLag> recorded_lags;  ///< Ascending, and usually none. See RecordedTimes.
  DumpLog dumps;

  Since<5> version_5;
  /// Until the page that last ordered deletions is on three nodes, they are only for nodes that have it, or a
  /// later one (S9).
  std::optional<LogPlace> deletions_need;
  std::vector<AbsentReadout> absent_readouts;  ///< Ascending.
  /// Pages beyond `first_page` that are only in the archive: see trigger/freeing/log_stretches.h.
  RangeSet<PageNumber> freed_stretches;
  PassedTimes passed;
  /// A leader could not read the pages of these triggers, and may have given their hold to others. So those
  /// that have no record get none. It is emptied once `unsaved_from` says as much.
  RangeSet<TriggerId> abandoned;

  Since<6> version_6;
  std::vector<RunsOffset> clock_offsets;  ///< Ascending. The first also stands for all earlier runs.
  std::optional<WaitList> wait_list;      ///< Nothing: any page from `unsaved_from` on may be needed.
  RangeSet<ModuleId> uninstalled;    ///< Modules whose links are in `excluded` since they are not installed.
  std::vector<ShareUse> share_uses;  ///< Oldest first. See trigger/sequencer/admission/disk_shares.h.
  std::optional<SearchLog> search;
};

/// The decisions from this trigger on, up to the next such entry, came this long before their page's time.
struct DecisionsWait {
  TriggerId first;
  Duration waited{};
};

/// An earlier page with triggers was committed this long after its time.
struct SlowCommit {
  PageNumber page;
  Duration took{};
};

struct PageHeader {
  FormatVersion format = stored_version;
  Epoch epoch;
  PageNumber number;
  DetectorTime written_at;  ///< When its write began.
  LogState state;
  /// The nodes of `state.retired` whose retirement was committed before this page was written. Neither this
  /// page nor a later one is on them.
  std::vector<StorageId> firmly_retired;
  PageContents contents;              ///< Of this page alone.
  std::vector<CatalogEntry> catalog;  ///< All earlier pages, oldest first.

  Since<3> version_3;
  std::vector<DecisionsWait> arrivals;  ///< Ascending. Empty unless the page had to wait.
  /// Those since the last page. They count as events of their triggers' runs in `contents`.
  std::vector<SlowCommit> slow_commits;
  /// The earlier pages that may have a record which no leader has called `saved` yet.
  RangeSet<PageNumber> ungated;
};

/// A page as it is stored: its header, then its body, which is decoded only by those who need it.
struct Page {
  BlobRef ref;
  PageHeader header;
  Bytes encoded_body;

  Result<PageBody> body() const;
  /// Shows the entries one at a time, since a whole body takes many times the memory of its bytes. False if
  /// it turns out to be malformed.
  bool for_each_entry(absl::FunctionRef<void(const Accepted&)> on_accepted,
                      absl::FunctionRef<void(const Saved&)> on_saved) const;
};

Result<Page> parse_page(const BlobRef& ref, const Bytes& bytes);

}  // namespace pluck
