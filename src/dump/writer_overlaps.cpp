#include "dump/writer_overlaps.h"

#include "dump/share_writer.h"

namespace pluck {

WriterOverlaps::WriterOverlaps(const ManifestChain::Head& head) {
  const DumpManifest& last = head.manifest;
  if (!last.gaps.empty()) {
    may_list_[ShareWriter::mark_of(head.blob.id)].add(last.own_range());
  }
  for (const EarlierManifest& each : last.earlier) {
    if (each.has_gaps) {
      may_list_[ShareWriter::mark_of(each.blob.id)].add(each.range);
    }
  }
  has_contested_ = std::ranges::any_of(
      last.earlier, [this](const EarlierManifest& each) { return is_contested(each.blob.id, each.range); });
}

bool WriterOverlaps::is_contested(const BlobId& manifest, SampleRange range) const {
  return std::ranges::any_of(may_list_, [&](const auto& writer) {
    return writer.first != ShareWriter::mark_of(manifest) && writer.second.overlaps(range);
  });
}

void WriterOverlaps::visit(const BlobId& id, const DumpManifest& manifest) {
  if (!has_contested_) {
    return;
  }
  const SampleRange range = manifest.own_range();
  if (!manifest.gaps.empty()) {
    WithGaps& entry = with_gaps_.emplace_back(id, range);
    for (const Gap& gap : manifest.gaps) {
      entry.gaps.add(gap.link, gap.range);
    }
  }
  if (is_contested(id, range)) {
    Contested& entry = contested_.emplace_back(manifest.blobs, range);
    entry.lineage.add(only(id));
    for (const DumpPack& pack : manifest.packs) {
      entry.packed.add(pack.stretch);
    }
  }
}

SamplesByLink WriterOverlaps::stored() const {
  SamplesByLink all;
  for (const Contested& manifest : contested_) {
    SamplesByLink samples = manifest.packed;
    for (const WithGaps& other : with_gaps_) {
      if (other.range.overlaps(manifest.range) && manifest.lineage.contains(other.id)) {
        samples = samples - other.gaps;
      }
    }
    for (const LinkStretch& stretch : samples.stretches()) {
      all.add(stretch);
    }
  }
  return all;
}

}  // namespace pluck
