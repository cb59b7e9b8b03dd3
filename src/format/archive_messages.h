// What the leader and the archivers say to each other. Each message replaces the one before.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/archived_run.h"
#include "format/message.h"
#include "format/volume.h"

namespace pluck {

inline constexpr size_t max_jobs_of_an_archiver = 2;

struct ArchiveJob {
  enum class Kind : uint8_t {
    volume,     ///< A closed one of VolumeLog::waiting.
    whole_run,  ///< A stopped run that was never cut. The archiver finds its pages in the log.
    supplement  ///< An archived volume: look again for what its manifests list as lost.
  };
  friend constexpr Kind last_of(Kind /*type*/) { return Kind::supplement; }

  Kind kind = Kind::volume;
  LoggedVolume volume;   ///< For the other kinds it has only the `id`.
  uint64_t attempt = 0;  ///< It rises with each assignment, within one history.
};

/// From the leader, five times a second and whenever it has news. It is answered with an ArchiverState.
struct ArchiveOrders {
  static constexpr MessageKind kind = 130;
  LogPosition as_of;                   ///< Orders of the same era and a lower epoch are a deposed leader's.
  std::vector<ArchiveFolder> folders;  ///< The committed marks, or until then those that another has made.
  bool mark = false;                   ///< For one archiver at a time, while none are committed.
  RangeSet<uint32_t> fit;              ///< The archivers that answer, and say that they are.
  std::vector<ArchiveJob> jobs;        ///< One that is left out is to be dropped.
};

/// A volume of dumps that the log does not list, and that both folders have.
struct VerifiedDumps {
  VolumeId volume;
  uint64_t records = 0;
  RangeSet<BlobId> lost_packs;

  Since<6> version_6;
  DamagedRecords damaged;  ///< Those with samples in the lost packs.
};

/// What both folders are known to have of a volume, with its supplements.
struct VerifiedVolume {
  std::vector<ArchiveFolder> folders;  ///< As in the orders.
  /// The manifest's last page, with the cluster and the era of the volume's name.
  VolumeEnd end;
  LogPosition verified_at;  ///< The head under which the log was read.
  Range<PageNumber> pages;  ///< A run's first volume also has the idle pages before the run.
  Range<uint64_t> triggers;
  uint64_t records = 0;
  bool has_samples = true;     ///< False only for a released run.
  bool lacks_records = false;  ///< Whether the manifest lists some of `triggers` as lost.
  RangeSet<PageNumber> lost_pages;
  RangeSet<BlobId> lost_packs;  ///< Perhaps wider than the truth. See log/volumes.h.
  ArchivedLog log;
  uint64_t dumps = 0;  ///< How many of `triggers` have their records in volumes of dumps instead.

  Since<5> version_5;
  /// For the first volume of a run that has_unlisted_dumps(). It is set only if these are known to be all.
  std::optional<std::vector<VerifiedDumps>> unlisted;

  Since<6> version_6;
  DamagedRecords damaged;  ///< Those with samples in the lost packs.
};

struct ArchiveOutcome {
  enum class State : uint8_t { working, done, failed };
  friend constexpr State last_of(State /*type*/) { return State::failed; }

  VolumeId volume;
  uint64_t attempt = 0;
  State state = State::working;
  VerifiedVolume verified;  ///< Once it is done.
};

/// Also sent unasked, when a job ends.
struct ArchiverState {
  static constexpr MessageKind kind = 131;
  bool is_fit = false;
  /// The marks that it has made or found, if it was told to `mark`. Otherwise the orders', once it has seen
  /// them. Ascending by id.
  std::vector<ArchiveFolder> marked;
  std::vector<ArchiveFolder> replaces;  ///< No version has set it.
  std::optional<std::string> trouble;
  std::vector<ArchiveOutcome> outcomes;
};

}  // namespace pluck
