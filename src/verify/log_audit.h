#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "core/lifetime.h"
#include "records/dump_blobs.h"
#include "records/record_scan.h"
#include "verify/verify.h"

namespace pluck {

/// The part of `verify` that needs no samples: the run's triggers are numbered from 1 without a hole, each is
/// saved once, and every page and pack has two good copies. It takes the entries as they lie in the log, not
/// as RecordScan joins them, which would hide a doubled one.
class LogAudit {
 public:
  /// Fills in the counts of the log and of blobs, and adds to the faults. The `released` records need no
  /// packs. `dumps` are the saved ones, whose pages may be beyond the run's, and must outlive it.
  LogAudit(BlobSource& blobs, const RunInfo& run, VerifyPart part, VerifyReport& report,
           RangeSet<uint64_t> released = {}, std::span<const Record> dumps = {});

  /// Call it after each event, until it returns true.
  bool poll();

 private:
  struct Blob {
    BlobRef ref;
    PageNumber page;  ///< 0 for those of a dump.
    bool is_pack = false;
  };

  bool is_wanted(const PageContents& pages) const;
  void note_hole(const Hole& hole);
  void check_page(const Page& page);
  void check_accepted(const Accepted& accepted);
  void check_saved(uint64_t number, bool is_complete);
  void note_blob(const Blob& blob);
  bool is_new_pack(const BlobId& id);
  void check_unless_archived(const Blob& blob);
  void check_copies(const Blob& blob);
  void check_totals();

  BlobSource& blobs_;
  RunInfo run_;
  VerifyPart part_;
  VerifyReport& report_;
  RangeSet<uint64_t> released_;
  std::span<const Record> dumps_;
  DumpBlobs dump_blobs_;
  uint64_t last_accepted_ = 0;
  RangeSet<uint64_t> saved_;
  RangeSet<uint64_t> lost_decisions_;
  std::optional<RunCounts> logged_counts_;
  bool past_the_run_ = false;
  absl::flat_hash_set<BlobId> packs_;
  absl::flat_hash_set<BlobId> earlier_packs_;
  std::deque<Blob> unchecked_;
  size_t checking_ = 0;
  PatientScan scan_;
  Lifetime lifetime_;
};

}  // namespace pluck
