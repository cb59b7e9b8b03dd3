// What the leader and builders say to each other.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "format/message.h"
#include "format/pack.h"
#include "format/readout_messages.h"

namespace pluck {

using JobNumber = Ordinal<struct JobTag, uint64_t>;

/// The most samples that a job may ask for, and that any one of its parts may have, in bytes.
inline constexpr uint64_t max_job_bytes = 32U << 20;
inline constexpr uint64_t max_part_bytes = 8U << 20;

/// Each class has its own jobs and its own room at a builder. Earlier classes overtake later ones.
enum class JobClass : uint8_t {
  reserved,  ///< Small triggers of a type that has a reserved share.
  normal,
  bulk  ///< Large triggers, modules that are over their fair share, and retries.
};
constexpr JobClass last_of(JobClass /*type*/) {
  return JobClass::bulk;
}
inline constexpr std::array all_classes{JobClass::reserved, JobClass::normal, JobClass::bulk};

constexpr bool is_bulk(JobClass job_class) {
  return job_class == JobClass::bulk;
}

template <class T>
class ByClass {
 public:
  T& operator[](JobClass job_class) { return values_[static_cast<size_t>(job_class)]; }
  const T& operator[](JobClass job_class) const { return values_[static_cast<size_t>(job_class)]; }

 private:
  std::array<T, all_classes.size()> values_{};
};

/// A batch: fetch these samples and store them. The builder that gets it cuts it into parts, has each made
/// into a pack, and answers with one JobDone.
struct Job {
  static constexpr MessageKind kind = 30;
  Epoch epoch;
  JobNumber number;
  RunNumber run;
  TriggerId last_trigger;
  JobClass job_class = JobClass::normal;
  std::vector<ModuleRanges> wanted;  ///< By ascending module. The builder sorts and joins the ranges.
  RangeSet<LinkId> unreachable;      ///< Links to list as gaps if the builder cannot reach them either.
  RangeSet<LinkId> excluded;         ///< Links to list as gaps without asking.
  SampleRange overdue;               ///< As in Fetch.
  RunId run_id;
  RangeSet<LinkId> only;  ///< Unless it is empty, the modules' other links are not wanted.
  /// Builders whose hosts are slow. Their parts are made elsewhere, and their hosts are spared copies.
  RangeSet<uint32_t> relieved;

  Since<3> version_3;
  /// Storage nodes that the leader does not hear. It cannot count their copies, so they are spared too.
  std::vector<StorageId> unheard;

  Since<4> version_4;
  uint32_t volume = 1;  ///< For BlobLabel.

  Since<6> version_6;
  /// Builders whose hosts are slow too, but make their own parts. They stand in for nobody, and are spared
  /// copies.
  RangeSet<uint32_t> spared;
};

/// What became of some of a batch's links. Each wanted sample of them is in the pack or in a gap, unless its
/// link is deferred.
struct Part {
  RangeSet<LinkId> links;  ///< Of one readout host, or of all those that have no builder.
  PackRef pack;            ///< Synced on two storage nodes. Of size 0 if there was no sample to store.
  std::vector<Gap> gaps;
  /// Links of which the part has no sample and no gap, because a node was silent or said "not yet". A
  /// readout node's links of one module are deferred together.
  RangeSet<LinkId> deferred;
  uint32_t builder = 0;   ///< The builder that was first asked to make it.
  Duration fetch_time{};  ///< From its arrival at that builder until the pack was compressed.
  Duration store_time{};  ///< From then until both copies were synced.
  bool was_late = false;  ///< Whether it took far longer than the other parts of its batch.

  Since<4> version_4;
  /// Links that were asked for over an open connection, and got no reply. They are deferred, or given up.
  RangeSet<LinkId> unanswered;

  Since<6> version_6;
  Duration lag_time{};  ///< What it spent of `fetch_time` waiting for samples that were not in the rings yet.
  Duration whole_time{};  ///< From its batch's arrival at the builder until that knew the outcome.

  /// For a part that a peer has reported, so that no sum of such times overflows.
  void limit_times() {
    for (Duration* time : {&fetch_time, &store_time, &lag_time, &whole_time}) {
      *time = std::clamp<Duration>(*time, 0ns, 1h);
    }
  }
};

struct JobDone {
  static constexpr MessageKind kind = 31;
  Epoch epoch;
  JobNumber number;
  std::vector<Part> parts;     ///< Each of the batch's links is in exactly one.
  uint64_t bytes_fetched = 0;  ///< Before compression, since the builder's last report.
};

/// From one builder to another: make one part of the job's links, and answer with PartDone.
struct MakePart {
  static constexpr MessageKind kind = 36;
  uint64_t request = 0;
  Job job;
};

struct PartOutcome {
  Part part;
  /// The deferred links that another builder may do better with, since this one lacks their node or storage.
  RangeSet<LinkId> try_elsewhere;
};

struct PartDone {
  static constexpr MessageKind kind = 37;
  uint64_t request = 0;
  PartOutcome outcome;
  uint64_t bytes_fetched = 0;  ///< As in JobDone.
};

struct AskBuilder {
  static constexpr MessageKind kind = 32;
  /// Readout nodes that some builder does not reach. This one is to try them too.
  RangeSet<uint32_t> in_doubt;
};

/// Readout nodes to which a builder has tried to connect, in vain, for at least this long.
struct Unreached {
  Range<uint32_t> readouts;
  Duration lasted{};
};

struct BuilderState {
  static constexpr MessageKind kind = 33;
  bool can_store = false;  ///< Whether it reaches two storage nodes that take packs.
  std::vector<Unreached> unreached;
};

/// For the builder to pass on, if it can.
struct KeepVia {
  static constexpr MessageKind kind = 34;
  uint32_t readout = 0;
  Keep keep;
};

struct KeptVia {
  static constexpr MessageKind kind = 35;
  uint32_t readout = 0;
  Kept kept;
};

}  // namespace pluck
