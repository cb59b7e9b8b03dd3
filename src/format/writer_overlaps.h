#pragma once

#include "format/samples_by_link.h"

namespace pluck {

/// Two writers of a share may have covered the same samples, as when a host reboots and its clock goes back.
/// This finds what one has stored where another may list a gap.
///
/// A pack's own gaps are in its manifest, or in one that this names. So it has the rest of its stretch.
class WriterOverlaps {
 public:
  WriterOverlaps() = default;
  WriterOverlaps(const BlobId& head, const DumpManifest& last);

  /// What the names of one writer's blobs have in common.
  static uint64_t mark_of(const BlobId& blob) { return blob.serial / DumpSeries::max_count; }

  bool has_contested() const { return has_contested_; }
  /// Whether that manifest must be visited, as must all that have gaps.
  bool is_contested(const BlobId& manifest, SampleRange range) const;
  void visit(const BlobId& id, const DumpManifest& manifest);
  /// Samples that are in a pack of a contested manifest.
  SamplesByLink stored() const;

 private:
  struct Contested {
    RangeSet<BlobId> lineage;  ///< Itself, and all that it names.
    SampleRange range;
    SamplesByLink packed;
  };
  struct WithGaps {
    BlobId id;
    SampleRange range;
    SamplesByLink gaps;
  };

  std::map<uint64_t, SampleSet> may_list_;  ///< By writer: the ranges of its manifests that have gaps.
  bool has_contested_ = false;
  std::vector<Contested> contested_;
  std::vector<WithGaps> with_gaps_;
};

/// Takes the stored samples out of the gaps, and returns the gaps that had any. A gap of one sample stays,
/// since it may be the mark of a time that came twice.
SamplesByLink take_out_stored(std::vector<Gap>& gaps, const SamplesByLink& stored);

}  // namespace pluck
