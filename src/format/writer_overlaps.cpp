#include "format/writer_overlaps.h"

#include "format/share_messages.h"

namespace pluck {

WriterOverlaps::WriterOverlaps(const BlobId& head, const DumpManifest& last) {
  if (!last.gaps.empty()) {
    may_list_[mark_of(head)].add(last.own_range());
  }
  for (const EarlierManifest& each : last.earlier) {
    if (each.has_gaps) {
      may_list_[mark_of(each.blob.id)].add(each.range);
    }
  }
  has_contested_ = std::ranges::any_of(
      last.earlier, [this](const EarlierManifest& each) { return is_contested(each.blob.id, each.range); });
}

bool WriterOverlaps::is_contested(const BlobId& manifest, SampleRange range) const {
  return std::ranges::any_of(may_list_, [&](const auto& writer) {
    return writer.first != mark_of(manifest) && writer.second.overlaps(range);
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

SamplesByLink take_out_stored(std::vector<Gap>& gaps, const SamplesByLink& stored) {
  SamplesByLink listed;
  for (const Gap& gap : std::exchange(gaps, {})) {
    const auto found = stored.sets().find(gap.link);
    if (found == stored.sets().end() || gap.range.size() == 1 || !found->second.overlaps(gap.range)) {
      gaps.push_back(gap);
      continue;
    }
    listed.add(gap.link, gap.range);
    for (const SampleSet left = SampleSet{{gap.range}} - found->second;
         const SampleRange part : left.ranges) {
      gaps.push_back({gap.link, part, gap.reason});
    }
  }
  return listed;
}

}  // namespace pluck
