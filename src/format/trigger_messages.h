// What clients and trigger nodes say to each other.
//
// A client opens a session with Hello, and sends Submit, Excess, Command and AskHead only after Welcome. A
// session is bound to its connection and to the leader's epoch: when either ends the connection closes, and
// the client repeats in a new session whatever has not had its final answer. AskStatus and AskReport need no
// session.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "format/message.h"
#include "format/page.h"
#include "format/return_signs.h"
#include "format/stage_times.h"

namespace pluck {

inline constexpr size_t max_submit_decisions = 4096;
/// A session with more decisions than this that await their final answer is closed.
inline constexpr size_t max_open_decisions = 1U << 20;
/// The leader sends each session something at least this often, an empty Answers if need be.
inline constexpr Duration session_heartbeat = 100ms;

/// A Hello ends the same client's sessions with a lower `attempt`, so that a decision delayed in one of them
/// cannot be accepted after its retry was refused.
struct Hello {
  static constexpr MessageKind kind = 70;
  uint64_t client = 0;  ///< Random.
  uint64_t attempt = 0;
  bool wants_busy_state = false;
};

struct Welcome {
  static constexpr MessageKind kind = 71;
  Epoch epoch;

  Since<3> version_3;
  uint64_t commands = 0;  ///< CommandHistory::count, as committed.
};

struct LastPage {
  BlobRef ref;
  PageNumber number;
  DetectorTime written_at;
  LogState state;
};

/// The log may have gone on beyond what is left of it, so no trigger node leads until an operator says so.
struct UnknownEnd {
  std::string cause;
  std::optional<LastPage> last;  ///< Nothing if no page is left.
  RunNumber next_run;            ///< After a salvage.

  /// The word that goes into a Salvage.
  BlobId last_page() const { return last ? last->ref.id : BlobId{}; }
};

/// The answer to Hello from a node that does not lead, or not yet.
struct NotLeader {
  static constexpr MessageKind kind = 72;
  std::optional<UnknownEnd> unknown_end;
};

struct Submission {
  uint64_t tag = 0;  ///< The client's own number, which the answers repeat.
  Decision decision;
};

struct Submit {
  static constexpr MessageKind kind = 73;
  std::vector<Submission> submissions;
};

/// To a session that offers more than the leader can take. It replaces the one before.
struct Credit {
  static constexpr MessageKind kind = 84;
  /// Once the session's Submits have had this many decisions in all, further ones go in an Excess.
  uint64_t decisions = UINT64_MAX;
  std::vector<std::string> exempt_types;  ///< Decisions of these types always go in a Submit.

  Since<3> version_3;
  /// In a session's first Credit, and when they have changed. What is invalid by them goes in a Submit too.
  std::optional<RunSettings> settings;

  bool is_limited() const { return decisions != UINT64_MAX; }
};

struct DecisionTrace {
  DetectorTime t;
  uint32_t trace = 0;  ///< See log/decision_id.h.
};

/// Decisions beyond the credit, which the client expects to be refused. It cannot refuse them itself, since
/// any may be a retry (T3). The leader names those that may be in a Resubmit, and then refuses all the
/// others, if there are any, by this one tag. Until then they count as one decision that awaits its answer.
struct Excess {
  static constexpr MessageKind kind = 85;
  uint64_t tag = 0;
  std::vector<DecisionTrace> traces;  ///< At most max_submit_decisions.

  Since<3> version_3;
  Duration longest_after{};  ///< Of these decisions.
};

/// Asks for these decisions of an Excess in a Submit, whatever the credit.
struct Resubmit {
  static constexpr MessageKind kind = 86;
  uint64_t tag = 0;
  std::vector<uint32_t> places;
};

struct AcceptedAnswer {
  uint64_t tag = 0;
  TriggerId trigger;
};
/// Final. For a complete record or a dump it implies acceptance, so one that is saved quickly gets no
/// AcceptedAnswer. Any other has had one if its samples were kept.
struct SavedAnswer {
  uint64_t tag = 0;
  TriggerId trigger;
  bool complete = false;
};
/// Final. It stands for all the tags.
struct RefusedAnswer {
  RefusalReason reason = RefusalReason::invalid;
  std::string detail;
  std::vector<uint64_t> tags;
};

struct Answers {
  static constexpr MessageKind kind = 74;
  std::vector<AcceptedAnswer> accepted;
  std::vector<SavedAnswer> saved;
  std::vector<RefusedAnswer> refused;
  /// Final: the tags of decisions that may have been in a lost part of the log, or whose records may.
  std::vector<uint64_t> unknown;
};

/// Commands name the run that they mean, so that one which is overtaken does no harm to another.
struct StartRun {
  RunNumber run;  ///< One more than the latest.

  Since<4> version_4;
  std::string comment;
};
/// Stops taking triggers for the open run and starts the next one, with no dead time between.
struct RollRun {
  RunNumber run;  ///< One more than the open run.

  Since<4> version_4;
  std::string comment;
};
/// `stopped` is answered once every accepted trigger is saved.
struct SetPhase {
  RunNumber run;
  RunPhase phase = RunPhase::stopped;
};
struct SetExcluded {
  LinkRange links;
  bool excluded = false;
};
/// Deletes a stopped run's packs. The client has verified the exports.
struct ReleaseRun {
  RunNumber run;
  /// The head under which it read the run. Another history has another run of that number, or other records.
  LogPosition verified_at;

  Since<3> version_3;
  /// If the exports lack lost data: the storage nodes as they were all through the client's last look at
  /// that.
  ClusterSigns last_look;

  Since<4> version_4;
  std::vector<ArchiveFolder> archive;  ///< Empty if the copies are exports.
  bool has_samples = false;            ///< Whether that archive has the run's packs.
  ArchivedLog log;

  Since<6> version_6;
  DamagedRecords damaged;  ///< Those of which the copies lack samples.
};
struct SetRetired {
  StorageId storage;
  bool retired = false;

  Since<3> version_3;
  /// Those that were retired when the client found that the rest can do without this one.
  std::optional<std::vector<StorageId>> beside;

  Since<4> version_4;
  bool is_gone = false;  ///< It is not at work, so nobody waits for it to pass its data on.
};
/// Announces the log's end. Given again with no page in between, it marks that end as clean.
struct MarkCleanEnd {};
/// Puts another configuration in force, if the one in force is still that which the operator was shown.
struct Reconfigure {
  Checksum replaces{};  ///< Of its source.
  Configured next;
};
/// From a host that is about to go down. These modules are busy for as long as the session lasts. It is
/// answered once every trigger that was accepted before it is saved.
struct Depart {
  std::vector<ModuleId> modules;
};
using Action = std::variant<StartRun, RollRun, SetPhase, SetExcluded, ReleaseRun, SetRetired, MarkCleanEnd,
                            Reconfigure, Depart, NoteSearch>;

struct Command {
  static constexpr MessageKind kind = 75;
  uint64_t tag = 0;
  /// Whether an earlier session may have carried it out.
  bool repeated = false;
  Action action;

  Since<3> version_3;
  /// Without one, a repeated command succeeds if it finds its work done, by whomever.
  std::optional<CommandId> id;
  uint64_t comes_after = 0;  ///< This many commands had been committed before it was first sent.
};

/// Sent once the command's effect is committed.
struct CommandDone {
  static constexpr MessageKind kind = 76;
  uint64_t tag = 0;
  std::optional<std::string> error;

  Since<3> version_3;
  uint64_t commands = 0;  ///< As in Welcome.
};

struct AskHead {
  static constexpr MessageKind kind = 77;
  uint64_t tag = 0;
  bool wants_new_page = false;  ///< From a reader that has found the head lost.
};

/// The head includes everything that any client had been told before the AskHead was sent.
struct Head {
  static constexpr MessageKind kind = 78;
  uint64_t tag = 0;
  BlobRef page;
  LogState state;          ///< Its lineage has all eras that the leader knows, and not only those of a page.
  DetectorTime run_clock;  ///< The time that an event of the open run would get now.
  LogPlace place;          ///< Of `page`.

  Since<6> version_6;
  /// Has all records that the leader has heard of in LostRecords, and perhaps others between them.
  std::optional<RangeSet<TriggerId>> suspects;
};

/// The whole state, sent when it changes and with each heartbeat, so a lost update does no lasting harm.
struct BusyState {
  static constexpr MessageKind kind = 79;
  DetectorTime at;
  RunPhase phase = RunPhase::stopped;
  std::optional<DeadCause> everywhere;  ///< Why all modules are busy, for types without a share of their own.
  std::vector<ModuleId> modules;        ///< Modules that are busy by themselves.
};

struct AskStatus {
  static constexpr MessageKind kind = 80;
};

struct ModuleStatus {
  uint64_t triggers = 0;  ///< Since this leader took over.
  uint64_t bytes = 0;     ///< Likewise.
  double hold_used = 0;   ///< The part of its hold area that unsaved triggers could need, from 0 to 1.
  /// How long the oldest samples that are still wanted will stay in the ring. Negative once they are held.
  Duration margin{};
  bool busy = false;
  bool reachable = true;

  Since<3> version_3;
  bool stalled = false;  ///< A link that is not excluded delivers nothing.
};

struct RefusalTally {
  uint64_t decisions = 0;
  std::string detail;  ///< Of the latest.
};

/// What became of one type's decisions, since this leader took over. Retries of accepted ones do not count.
struct TypeCounts {
  /// Nothing: the types that came once the list was full, and decisions whose type the leader never saw.
  std::optional<std::string> type;
  uint64_t accepted = 0;
  uint64_t refused = 0;  ///< Without the prescaled.
  uint64_t prescaled = 0;
  uint32_t prescale = 1;
  std::optional<uint64_t> kept_bytes;  ///< With a share: the room that is still kept for it on the disks.
};

/// Unreachable readout nodes that may still hold promised samples, and what waits for them.
struct AwaitedReadouts {
  std::vector<uint32_t> readouts;
  uint64_t triggers = 0;
  uint64_t dumps = 0;
  double log_used = 0;  ///< Of the log that the wait may keep. At 1 the samples are written off.
};

/// What a trigger node knows right now. It is not confirmed by etcd, so it may be out of date.
struct TriggerStatus {
  static constexpr MessageKind kind = 81;
  bool leading = false;
  Epoch epoch;
  std::string activity;           ///< In plain words, such as what a new leader is waiting for.
  std::optional<LogState> state;  ///< As last committed.
  std::optional<UnknownEnd> unknown_end;
  // The rest comes from the leader only.
  std::optional<DeadCause> busy;
  uint64_t backlog_bytes = 0;
  Duration dead_time{};  ///< For which all modules were busy, since this leader took over.
  /// Counts of waits since this leader took over: waits[i] took less than 2^i microseconds, and not half
  /// that.
  std::vector<uint64_t> waits;
  std::vector<ModuleStatus> modules;
  SlowestHosts slowest;
  std::vector<uint32_t> cut_off_readouts;  ///< They answer the leader, but no builder reaches them.
  Since<3> version_3;
  uint64_t incomplete = 0;  ///< Records with gaps that this leader has saved, of any run.
  Duration led_for{};
  /// From a standby that has found a page: the nodes without which it cannot tell where the log ends.
  std::vector<StorageId> awaited;
  /// When nobody led before this leader, as times from now. They are negative.
  std::optional<Range<Duration>> outage;

  Since<4> version_4;
  /// From the leader: folders, bookmarks and notes of a history that no operator has given up.
  std::vector<std::string> unexplained;
  std::vector<DumpProgress> dumps;         ///< One for each of the state's open dumps.
  std::optional<DumpRoom> dump_room;       ///< Once the leader has heard the storage nodes.
  std::vector<RefusalTally> refusals;      ///< By RefusalReason, since this leader took over.
  std::vector<uint32_t> failing_readouts;  ///< They answer the leader, but their samples do not arrive.

  Since<5> version_5;
  AwaitedReadouts awaited_readouts;

  Since<6> version_6;
  std::vector<TypeCounts> types;  ///< Ascending, and then the one without a type.
};

/// An operator's word, to every trigger node, that a new etcd cluster's first leader need not wait for this
/// storage node. Answered with TriggerStatus.
struct GoOnWithout {
  static constexpr MessageKind kind = 82;
  StorageId storage;
};

/// An operator's word, to every trigger node, that a retired storage node is being reinstated, and may take
/// the pages that commit this. Answered with TriggerStatus.
struct TakeBack {
  static constexpr MessageKind kind = 94;
  StorageId storage;
};

/// An operator's word, to every trigger node, to go on from this page although the log's end is unknown.
/// Answered with TriggerStatus.
struct Salvage {
  static constexpr MessageKind kind = 88;
  BlobId last_page;
};

/// From a client that was told NotLeader. If the leader is one of these trigger nodes, the standby relays the
/// rest of this connection to it. There is no answer but that to the next Hello.
struct Detour {
  static constexpr MessageKind kind = 83;
  std::vector<uint32_t> unreachable;
};

}  // namespace pluck
