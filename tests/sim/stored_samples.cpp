#include "sim/stored_samples.h"

#include "format/writer_overlaps.h"
#include "log/dumps.h"

namespace pluck::sim {
namespace {

/// By the pack's own index, since its gaps may be in an earlier manifest than the one that names it.
bool has_some_of(const DumpPack& pack, const Bytes* bytes, const Gap& gap) {
  // The link may have been included for another dump of the volume.
  if (gap.reason == GapReason::excluded || !pack.stretch.range.overlaps(gap.range) ||
      !pack.stretch.links.contains(gap.link)) {
    return false;
  }
  // That marks a time which came twice, and the GapChecker asks whether it did.
  if (gap.reason == GapReason::link_gap && gap.range.size() == 1) {
    return false;
  }
  PLUCK_CHECK(bytes != nullptr);
  const auto index = decode<PackIndex>(bytes->view().last(pack.pack.index_size)).value();
  return std::ranges::any_of(index.pieces, [&](const StoredPiece& stored) {
    SampleSet samples{stored.piece.ranges};
    for (const Gap& own : stored.contents.gaps) {
      if (own.link == gap.link) {
        samples.remove(own.range);
      }
    }
    return stored.piece.links.contains(gap.link) && samples.overlaps(gap.range);
  });
}

}  // namespace

void StoredSamples::note_open(const OpenDump& dump) {
  if (!volumes_.contains(volume_of(dump))) {
    const Range<BlobId> manifests = DumpSeries::of(volume_of(dump), dump.run_id).manifests();
    volumes_[volume_of(dump)] = {manifests, copies_.sent(manifests)};
  }
}

/// What a link had missed stays a gap, also if its clock comes by again and a later writer has those times
/// (R2).
std::vector<Gap> StoredSamples::not_missed_before(BlobId pack, const Gap& gap, const Volume& volume) const {
  SampleSet left{{gap.range}};
  for (const auto& [id, bytes] : copies_.sent(volume.manifests)) {
    if (!copies_.was_sent_before(id, pack) || WriterOverlaps::mark_of(id) == WriterOverlaps::mark_of(pack)) {
      continue;
    }
    for (const DumpManifest manifest = parse_dump_manifest(bytes.view()).value();
         const Gap& missed : manifest.gaps) {
      if (missed.link == gap.link && missed.reason == GapReason::link_gap) {
        left.remove(missed.range);
      }
    }
  }
  std::vector<Gap> parts;
  for (const SampleRange range : left.ranges) {
    parts.push_back({gap.link, range, gap.reason});
  }
  return parts;
}

std::optional<Gap> StoredSamples::find_among(std::span<const Gap> gaps, VolumeId volume, BlobId page,
                                             std::span<const StorageId> given_up) const {
  // One page may both accept a dump and save it.
  const Volume known = volumes_.contains(volume) ? volumes_.at(volume) : Volume{};
  for (const auto& [id, bytes] : copies_.sent(known.manifests)) {
    if (known.earlier.contains(id) || copies_.was_sent_before(page, id)) {
      continue;
    }
    const DumpManifest manifest = parse_dump_manifest(bytes.view()).value();
    for (const DumpPack& pack : manifest.packs) {
      const Bytes* stored = copies_.find(pack.pack.blob);
      const auto is_in_pack = [&](const Gap& each) { return has_some_of(pack, stored, each); };
      const auto gap = std::ranges::find_if(gaps, [&](const Gap& each) {
        return is_in_pack(each) &&
               std::ranges::any_of(not_missed_before(pack.pack.blob.id, each, known), is_in_pack);
      });
      if (gap != gaps.end() && copies_.is_kept(id, given_up) &&
          copies_.is_kept(pack.pack.blob.id, given_up)) {
        return *gap;
      }
    }
  }
  return std::nullopt;
}

}  // namespace pluck::sim
