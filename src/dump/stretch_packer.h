#pragma once

#include "dump/dump_source.h"
#include "dump/samples_by_link.h"
#include "net/offloads.h"

namespace pluck {

/// The most that one pack of a dump covers, on all its links together.
int64_t most_pack_samples(const Geometry& detector);

struct PackedStretch {
  std::vector<Bytes> parts;  ///< Empty if it has no samples.
  PackRef pack;              ///< All but the blob's name and its nodes.
  std::vector<Gap> gaps;
};

/// Nothing unless the rings, one for each of its links, have every sample. For any thread.
std::optional<PackedStretch> pack_from_rings(const LinkStretch& stretch, std::span<const Ring> rings,
                                             const Geometry& detector);

/// Makes packs on other threads. Those copy straight from the rings. Only if a sample is not there does the
/// node's own thread read the stretch, with its hold areas and its reasons.
class StretchPacker {
 public:
  using Done = std::function<void(PackedStretch)>;

  StretchPacker(World& world, const Geometry& detector, DumpSource& source);

  bool has_room() const { return offloads_.has_room(); }
  /// All of the stretch must be answerable. `done` comes from step().
  void pack(const LinkStretch& stretch, const Done& done);
  void step() { offloads_.step(); }

 private:
  void pack_with_gaps(const LinkStretch& stretch, const Done& done);

  Geometry detector_;
  DumpSource& source_;
  Offloads offloads_;
};

}  // namespace pluck
