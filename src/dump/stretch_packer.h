#pragma once

#include "dump/dump_source.h"
#include "format/samples_by_link.h"
#include "net/offloads.h"

namespace pluck {

/// The most that one pack of a dump covers, on all its links together.
int64_t most_pack_samples(const Geometry& detector);

struct PackedStretch {
  std::vector<Bytes> parts;  ///< Empty if it has no samples.
  PackRef pack;              ///< All but the blob's name and its nodes.
  std::vector<Gap> gaps;
};

/// The size of the range once it is compressed. Nothing unless every sample is there.
std::optional<uint64_t> stored_size(const LinkView& link, SampleRange range, const Geometry& detector);

/// Makes packs on other threads, which copy straight from the rings and the hold areas. The node's own thread
/// reads only the pieces that lack a sample, and gives the reasons.
class StretchPacker {
 public:
  using Done = std::function<void(PackedStretch)>;

  StretchPacker(World& world, const Geometry& detector, DumpSource& source);

  bool has_room() const { return offloads_.has_room(); }
  /// All of the stretch must be settled (share_clock.h). `done` comes from step().
  void pack(const LinkStretch& stretch, const Done& done);
  void step() { offloads_.step(); }

 private:
  struct Draft;

  void finish_with_gaps(Draft draft, const Done& done);

  Geometry detector_;
  DumpSource& source_;
  Offloads offloads_;
};

}  // namespace pluck
