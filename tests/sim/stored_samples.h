#pragma once

#include "format/dump_manifest.h"
#include "format/page.h"
#include "sim/copies.h"

namespace pluck::sim {

/// No fault excuses a dump's gap whose samples are in fact on the disks, in a pack that a manifest there
/// names.
class StoredSamples {
 public:
  explicit StoredSamples(const Copies& copies) : copies_(copies) {}

  /// For each open dump of each committed page.
  void note_open(const OpenDump& dump);
  /// Nodes that are paused, cut off or dead count too, unless they are among `given_up`. A manifest that was
  /// first sent after the `page` with the gaps does not, though it may be stored before that is committed.
  std::optional<Gap> find_among(std::span<const Gap> gaps, VolumeId volume, BlobId page,
                                std::span<const StorageId> given_up) const;

 private:
  struct Volume {
    Range<BlobId> manifests;
    /// Those from before the log had it. They may be for another dump, whose acceptance was never committed.
    std::map<BlobId, Bytes> earlier;
  };

  std::vector<Gap> not_missed_before(BlobId pack, const Gap& gap, const Volume& volume) const;

  const Copies& copies_;
  std::map<VolumeId, Volume> volumes_;
};

}  // namespace pluck::sim
