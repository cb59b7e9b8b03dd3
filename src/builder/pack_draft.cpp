#include "builder/pack_draft.h"

#include "format/piece_store.h"

namespace pluck {
namespace {

/// Smaller parts of a pack cost more to queue and sum one by one than to copy.
constexpr size_t least_mean_part_bytes = 2048;

}  // namespace

uint64_t bytes_of(std::span<const ModuleRanges> modules, const RangeSet<LinkId>& only,
                  const Geometry& detector) {
  uint64_t samples = 0;
  for (const ModuleRanges& wanted : modules) {
    const LinkRange all = detector.links_of(wanted.module);
    uint64_t links = only.empty() ? all.size() : 0;
    for (auto next = std::ranges::upper_bound(only.ranges, all.begin, {}, &LinkRange::end);
         next != only.ranges.end() && next->begin < all.end; ++next) {
      links += (*next & all).size();
    }
    for (const SampleRange range : wanted.ranges) {
      samples += links * range.size();
    }
  }
  return samples * detector.sample_bytes();
}

void join_ranges(Job& job) {
  for (auto& [module, ranges] : job.wanted) {
    if (std::ranges::adjacent_find(ranges, [](SampleRange a, SampleRange b) { return a.end >= b.begin; }) ==
        ranges.end()) {
      continue;
    }
    std::ranges::sort(ranges, {}, &SampleRange::begin);
    auto last = ranges.begin();
    for (const SampleRange range : ranges) {
      if (range.begin <= last->end) {
        last->end = std::max(last->end, range.end);
      } else {
        *++last = range;
      }
    }
    ranges.erase(last + 1, ranges.end());
  }
}

PackDraft::PackDraft(Job job, const Geometry& detector, Complete on_complete)
    : job_(std::move(job)), detector_(detector), on_complete_(std::move(on_complete)) {
  join_ranges(job_);
  received_.reserve(job_.wanted.size());
  RangeSet<LinkId>& links = outcome_.part.links;
  for (const ModuleRanges& wanted : job_.wanted) {
    links.add(detector_.links_of(wanted.module));
  }
  if (!job_.only.empty()) {
    links = links & job_.only;
  }
}

void PackDraft::pass_on_if_complete() {
  if (has_all_pieces() && on_complete_) {
    std::exchange(on_complete_, {})(*this);
  }
}

void PackDraft::add(StoredPiece piece, Bytes bytes) {
  --awaited_;
  std::vector<Gap>& gaps = outcome_.part.gaps;
  gaps.insert(gaps.end(), piece.contents.gaps.begin(), piece.contents.gaps.end());
  received_.push_back({std::move(piece), std::move(bytes)});
}

void PackDraft::defer(const Piece& piece) {
  --awaited_;
  outcome_.part.deferred.add(piece.links);
}

void PackDraft::leave_to_others(const Piece& piece) {
  defer(piece);
  outcome_.try_elsewhere.add(piece.links);
}

void PackDraft::give_up(const Piece& piece, GapReason reason) {
  --awaited_;
  for (LinkId link = piece.links.begin; link < piece.links.end; ++link) {
    for (const SampleRange range : piece.ranges) {
      outcome_.part.gaps.push_back({link, range, reason});
    }
  }
}

PackDraft::Finished PackDraft::finish() {
  PLUCK_CHECK(has_all_pieces());
  Finished finished{.outcome = std::move(outcome_)};
  Part& part = finished.outcome.part;
  std::erase_if(part.gaps, [&](const Gap& gap) { return part.deferred.contains(gap.link); });
  std::erase_if(received_, [&](const Received& got) {
    return got.bytes.empty() || part.deferred.overlaps(got.stored.piece.links);
  });
  if (received_.empty()) {
    return finished;
  }
  // In order of link, so that a record's samples lie close together.
  const auto first_link = [](const Received& got) { return got.stored.piece.links.begin; };
  if (!std::ranges::is_sorted(received_, {}, first_link)) {
    std::ranges::stable_sort(received_, {}, first_link);
  }
  PackIndex index{.format = PieceCoding::of(detector_).pack_format};
  index.pieces.reserve(received_.size());
  for (auto next = received_.begin(); next != received_.end();) {
    if (next->stored.stored_size > 0) {
      index.pieces.push_back(std::move(next->stored));
      finished.pack.push_back(std::move(next++->bytes));
    } else {
      const auto end =
          std::find_if(next, received_.end(), [](const Received& got) { return got.stored.stored_size > 0; });
      append_compressed({std::exchange(next, end), end}, index, finished.pack);
    }
  }
  const Bytes& encoded = finished.pack.emplace_back(encode(index, stored_version));
  part.pack.index_size = encoded.size();
  part.pack.index_checksum = checksum(encoded.view());
  if (!room_.empty() || total_size(finished.pack) < finished.pack.size() * least_mean_part_bytes) {
    finished.pack = {std::move(room_).finish(finished.pack)};
  }
  return finished;
}

void PackDraft::append_compressed(std::span<Received> pieces, PackIndex& index,
                                  std::vector<Bytes>& pack) const {
  std::vector<Bytes> samples;
  samples.reserve(pieces.size());
  for (Received& got : pieces) {
    index.pieces.push_back(std::move(got.stored));
    samples.push_back(std::move(got.bytes));
  }
  pack.push_back(store_pieces(std::span(index.pieces).last(pieces.size()), samples, detector_));
}

}  // namespace pluck
