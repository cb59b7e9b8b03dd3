#include "builder/pack_draft.h"

#include "format/piece_store.h"

namespace pluck {
namespace {

void insert_once(std::vector<ModuleId>& ascending, ModuleId module) {
  const auto place = std::ranges::lower_bound(ascending, module);
  if (place == ascending.end() || *place != module) {
    ascending.insert(place, module);
  }
}

}  // namespace

PackDraft::PackDraft(Peer leader, Job job, const Geometry& detector)
    : leader_(leader), job_(std::move(job)), detector_(detector) {
  for (ModuleRanges& wanted : job_.wanted) {
    std::ranges::sort(wanted.ranges);
    SampleSet joined;
    joined.ranges.reserve(wanted.ranges.size());
    for (const SampleRange range : wanted.ranges) {
      joined.add(range);
    }
    wanted.ranges = std::move(joined.ranges);
    report_.links.add(detector_.links_of(wanted.module));
  }
  if (!job_.only.empty()) {
    report_.links = report_.links & job_.only;
  }
}

void PackDraft::add(Piece piece, PieceContents contents, Bytes bytes) {
  --awaited_;
  report_.gaps.insert(report_.gaps.end(), contents.gaps.begin(), contents.gaps.end());
  received_.push_back({{std::move(piece), std::move(contents)}, std::move(bytes)});
}

void PackDraft::defer(const Piece& piece) {
  --awaited_;
  report_.deferred.add(piece.links);
}

void PackDraft::note_lag(const Piece& piece) {
  insert_once(lagging_, detector_.module_of(piece.links.begin));
}

void PackDraft::give_up(const Piece& piece, GapReason reason) {
  --awaited_;
  for (LinkId link = piece.links.begin; link < piece.links.end; ++link) {
    for (const SampleRange range : piece.ranges) {
      report_.gaps.push_back({link, range, reason});
    }
  }
}

PackDraft::Finished PackDraft::finish() {
  PLUCK_CHECK(has_all_pieces());
  // In order of link, so that a record's samples lie close together.
  std::ranges::stable_sort(received_, {}, [](const Received& got) { return got.stored.piece.links.begin; });
  std::erase_if(report_.gaps, [this](const Gap& gap) { return report_.deferred.contains(gap.link); });
  Finished finished{.report = std::move(report_), .lagging = std::move(lagging_)};
  PackIndex index;
  for (Received& got : received_) {
    if (!got.bytes.empty() && !finished.report.deferred.overlaps(got.stored.piece.links)) {
      index.pieces.push_back(std::move(got.stored));
      finished.parts.push_back(std::move(got.bytes));
    }
  }
  if (!finished.parts.empty()) {
    finished.parts = {store_pieces(index.pieces, finished.parts, detector_)};
    const Bytes& encoded = finished.parts.emplace_back(encode(index));
    finished.report.pack.index_size = encoded.size();
    finished.report.pack.index_checksum = checksum(encoded.view());
  }
  return finished;
}

}  // namespace pluck
