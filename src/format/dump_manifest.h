// Where the samples of a dump lie.
//
// Each readout node stores its links' samples as packs, and about once a second a manifest that names the new
// ones. A manifest also names all of that node's earlier ones. So a record needs one name for each node, that
// of its *head*, and a reader is two blobs away from the packs of any stretch.
//
// All of a node's part hangs on its head. So that has a *twin*: the same bytes under another name, with a
// copy on a third disk. The record names it right after the head, and the loss of either costs nothing (S7).
//
// Dumps that overlap have the same volume, and then the same manifests. A head may cover more than a record.
#pragma once

#include <vector>

#include "core/result.h"
#include "format/dump.h"
#include "format/pack.h"
#include "format/volume.h"

namespace pluck {

inline constexpr uint32_t dump_manifest_format = 1;

/// The same samples on each of some links.
struct LinkStretch {
  RangeSet<LinkId> links;
  SampleRange range;

  friend bool operator==(const LinkStretch&, const LinkStretch&) = default;
};

/// It has all of its stretch but the gaps: 4 MiB and 0.25 s at most, in pieces of one link and one range.
struct DumpPack {
  LinkStretch stretch;
  PackRef pack;
};

struct EarlierManifest {
  SampleRange range;  ///< Of its own packs and gaps. It may be wider than the truth.
  BlobRef blob;
  bool has_gaps = false;
};

struct DumpManifest {
  uint32_t format = dump_manifest_format;
  /// All of them, in any order. Their own lists add nothing, and should not be followed.
  std::vector<EarlierManifest> earlier;

  // These three are of this manifest and the earlier ones together.
  std::vector<LinkStretch> covered;  ///< Each of these samples is in a pack, or else in a gap.
  RangeSet<BlobId> blobs;            ///< The packs and the earlier manifests.
  uint64_t stored_bytes = 0;         ///< Of one copy of those, or more.

  std::vector<DumpPack> packs;  ///< In any order.
  std::vector<Gap> gaps;        ///< Ascending and merged.

  /// As in EarlierManifest.
  SampleRange own_range() const;
  /// How a record names it, if it is stored as `blob`.
  ManifestRef as_head(const BlobRef& blob) const;
};

Result<DumpManifest> parse_dump_manifest(ByteView bytes);

/// The twin of one of a record's heads, if that follows it.
std::optional<BlobRef> twin_after(std::span<const ManifestRef> heads, const BlobId& head);

/// If a head and its twin are lost, an earlier manifest of that share stands in, so that they cost only their
/// own packs. The best is the last by the same writer, or else by another. 0 if `other` is none.
uint64_t rank_as_forerunner(const BlobId& head, const BlobId& other);

/// The names of a dump volume's blobs. They are made so that a storage node can list the volume's blobs, and
/// find one readout node's manifests, without reading its disk.
///
/// A name's `writer` is one bit for "pack", 43 for the volume and 20 for the readout node. Its `serial` is a
/// set bit, which no other writer counts up to, 39 that a readout node draws at each start, and a count.
struct DumpSeries {
  uint64_t code = 0;

  static DumpSeries of(VolumeId volume, RunId run_id);
  /// Nothing for the name of an ordinary blob.
  static std::optional<DumpSeries> of(const BlobId& id);
  static bool is_manifest(const BlobId& id);
  /// For a manifest, how many came before it.
  static uint32_t count_of(const BlobId& id) { return id.serial % max_count; }
  static constexpr uint32_t max_count = 1U << 24;
  static constexpr uint32_t max_readouts = 1U << 20;

  BlobId manifest(uint32_t readout, uint64_t drawn, uint32_t count) const;
  BlobId pack(uint32_t readout, uint64_t drawn, uint32_t count) const;
  Range<BlobId> manifests_of(uint32_t readout) const;
  Range<BlobId> packs_of(uint32_t readout) const;
  Range<BlobId> manifests() const;
  Range<BlobId> packs() const;

  friend auto operator<=>(DumpSeries, DumpSeries) = default;
};

}  // namespace pluck
