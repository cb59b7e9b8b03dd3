#include "trigger/dumps/dump_plan.h"

#include <map>

namespace pluck {
namespace {

RangeSet<LinkId> links_of(const OpenDump& dump) {
  RangeSet<LinkId> links;
  for (const ModuleId module : dump.accepted.modules) {
    links.add(detector_of(dump).links_of(module));
  }
  return links;
}

void for_each_link(const RangeSet<LinkId>& links, absl::FunctionRef<void(LinkId)> visit) {
  for (const LinkRange range : links.ranges) {
    for (LinkId link = range.begin; link < range.end; ++link) {
      visit(link);
    }
  }
}

void add_link(std::vector<Piece>& pieces, LinkId link, const SampleSet& samples, const Geometry& detector) {
  if (pieces.empty() || pieces.back().links.end != link || pieces.back().ranges != samples.ranges ||
      detector.module_of(pieces.back().links.begin) != detector.module_of(link)) {
    pieces.push_back({{link, link}, samples.ranges});
  }
  ++pieces.back().links.end;
}

/// Each link is in at most one, and each reaches to the window's end.
std::vector<LinkStretch> wanted_by(const OpenDump& dump) {
  const SampleRange samples = samples_of(dump);
  std::vector<LinkStretch> stretches{{links_of(dump) - dump.excluded, samples}};
  for (const auto& [links, from] : dump.included) {
    stretches.push_back({links & links_of(dump), samples & SampleRange{from, samples.end}});
  }
  return stretches;
}

}  // namespace

RangeSet<LinkId> links_to_include(const OpenDump& dump, const RangeSet<LinkId>& excluded) {
  RangeSet<LinkId> links = links_of(dump) - excluded;
  for (const LinkStretch& stretch : wanted_by(dump)) {
    links = links - stretch.links;
  }
  return links;
}

std::vector<PlannedShare> plan_shares(std::span<const OpenDump> dumps, VolumeId volume,
                                      Duration ring_length) {
  std::vector<SampleSet> wanted;
  std::vector<SampleSet> in_rings;
  std::vector<PlannedShare> shares;
  const OpenDump* any = nullptr;
  for (const OpenDump& dump : dumps) {
    if (volume_of(dump) != volume) {
      continue;
    }
    any = &dump;
    const Geometry& detector = detector_of(dump);
    wanted.resize(detector.links());
    in_rings.resize(detector.links());
    shares.resize(dump.readout.nodes);
    const SampleIndex oldest = detector.sample_from(std::max(dump.accepted_at - ring_length, DetectorTime{}));
    for (const LinkStretch& stretch : wanted_by(dump)) {
      const SampleRange samples = stretch.range;
      for (PlannedShare& share : shares) {
        share.order.windows.push_back({{}, samples});
      }
      for_each_link(stretch.links, [&](LinkId link) {
        wanted[link.value].add(samples);
        in_rings[link.value].add(samples & SampleRange{oldest, samples.end});
        const uint32_t readout = deal(link, detector, dump.readout.layout, dump.readout.nodes);
        shares[readout].order.windows.back().links.add({link, link + 1});
      });
    }
  }
  if (any == nullptr) {
    return {};
  }
  const Geometry& detector = detector_of(*any);
  for (LinkId link; link.value < wanted.size(); ++link) {
    if (const SampleSet& samples = wanted[link.value]; !samples.empty()) {
      const uint32_t readout = deal(link, detector, any->readout.layout, any->readout.nodes);
      PlannedShare& share = shares[readout];
      share.order.share = {volume, any->run_id, readout};
      add_link(share.order.wanted, link, samples, detector);
      share.end = std::max(share.end, detector.time_of(samples.ranges.back().end));
      share.bytes += length_of(samples) * detector.sample_bytes();
      share.room += length_of(in_rings[link.value]) * detector.sample_bytes();
    }
  }
  std::erase_if(shares, [](const PlannedShare& share) { return share.order.wanted.empty(); });
  for (PlannedShare& share : shares) {
    share.order.most_gaps = max_entry_gaps / shares.size();
  }
  return shares;
}

ShareReport report_of_nothing(const PlannedShare& share) {
  ShareContents contents;
  for (const Piece& piece : share.order.wanted) {
    for (const SampleRange range : piece.ranges) {
      for_each_link({{piece.links}}, [&](LinkId link) {
        contents.gaps.push_back({link, range, GapReason::readout_unreachable});
      });
    }
  }
  return {.written_bytes = share.bytes, .copied_bytes = share.bytes, .contents = std::move(contents)};
}

DumpEntries record_of(const OpenDump& dump, std::span<const ShareContents* const> shares) {
  DumpEntries record{{.accepted = dump.accepted,
                      .accepted_in = dump.accepted_in,
                      .volume = dump.volume,
                      .run = dump.run,
                      .run_started_at = dump.run_started_at,
                      .written_at = dump.written_at.value()}};
  const SampleRange samples = samples_of(dump);
  const std::vector<LinkStretch> stretches = wanted_by(dump);
  std::vector<SampleRange> wanted(detector_of(dump).links(), {samples.end, samples.end});
  RangeSet<LinkId> written;
  for (const LinkStretch& stretch : stretches) {
    written.add(stretch.links);
    for_each_link(stretch.links, [&](LinkId link) { wanted[link.value] = stretch.range; });
  }
  for_each_link(links_of(dump) & dump.excluded, [&](LinkId link) {
    record.missing.push_back({link, {samples.begin, wanted[link.value].begin}, GapReason::excluded});
  });
  if (!samples.empty()) {
    std::erase_if(record.missing, [](const Gap& gap) { return gap.range.empty(); });
  }
  for (const ShareContents* share : shares) {
    const size_t before = record.saved.manifests.size();
    std::ranges::copy_if(
        share->manifests, std::back_inserter(record.saved.manifests),
        [&](const ManifestRef& ref) { return ref.samples.overlaps(samples) && ref.links.overlaps(written); });
    record.saved.has_more_gaps |= share->has_more_gaps && record.saved.manifests.size() > before;
    for (const Gap& gap : share->gaps) {
      if (written.contains(gap.link) && gap.range.overlaps(wanted[gap.link.value])) {
        record.missing.push_back({gap.link, gap.range & wanted[gap.link.value], gap.reason});
      }
    }
  }
  // The manifests may not have those of a whole link or host.
  if (record.missing.size() > max_entry_gaps) {
    std::ranges::partition(record.missing, [](const Gap& gap) {
      return gap.reason == GapReason::excluded || gap.reason == GapReason::readout_unreachable;
    });
    record.missing.resize(max_entry_gaps);
    record.saved.has_more_gaps = true;
  }
  merge_gaps(record.missing);
  return record;
}

}  // namespace pluck
