#include "builder/request_list.h"

namespace pluck {
namespace {

/// A piece is the least that a reader can fetch and check, so one of this size gets no further window.
constexpr uint64_t enough_piece_bytes = 12U << 10;

/// Calls `visit` with each stretch of `links`, and whether it lies in `set`.
template <class Visit>
void split_links(LinkRange links, const RangeSet<LinkId>& set, Visit visit) {
  // Striped, the set has a range for each link, and this is called for each link.
  for (auto range = std::ranges::upper_bound(set.ranges, links.begin, {}, &LinkRange::end);
       range != set.ranges.end() && range->overlaps(links); ++range) {
    const LinkRange inside = *range & links;
    if (links.begin < inside.begin) {
      visit(LinkRange{links.begin, inside.begin}, false);
    }
    visit(inside, true);
    links.begin = inside.end;
  }
  if (!links.empty()) {
    visit(links, false);
  }
}

}  // namespace

RequestList::RequestList(const Config& config)
    : sample_bytes_(config.detector.sample_bytes()),
      link_runs_(link_runs_by_module(config)),
      latest_(config.nodes_of(Role::readout).size()) {}

std::vector<Request> RequestList::of(PackDraft& draft, absl::FunctionRef<uint64_t(uint32_t)> most_bytes) {
  const Geometry& detector = draft.detector();
  for (const ModuleRanges& wanted : draft.job().wanted) {
    split_links(detector.links_of(wanted.module), draft.links(), [&](LinkRange some, bool is_wanted) {
      if (!is_wanted) {
        return;
      }
      const std::vector<LinkRun>& runs = link_runs_[wanted.module.value];
      const auto end_of = [](const LinkRun& run) { return run.links.end; };
      for (auto next = std::ranges::upper_bound(runs, some.begin, {}, end_of);
           next != runs.end() && next->links.overlaps(some); ++next) {
        const LinkRun& run = *next;
        split_links(run.links & some, draft.job().excluded, [&](LinkRange links, bool excluded) {
          if (excluded) {
            draft.expect_pieces(1);
            draft.give_up({links, wanted.ranges}, GapReason::excluded);
          } else {
            add(run.readout, links, wanted.ranges, most_bytes(run.readout));
          }
        });
      }
    });
  }
  for (const Request& request : requests_) {
    draft.expect_pieces(request.pieces.size());
  }
  return std::exchange(requests_, {});
}

void RequestList::add(uint32_t readout, LinkRange links, const std::vector<SampleRange>& ranges,
                      uint64_t most_bytes) {
  const uint64_t row_bytes = sample_bytes_ * links.size();
  uint64_t bytes = 0;
  for (const SampleRange range : ranges) {
    bytes += range.size() * row_bytes;
  }
  if (bytes > 0 && bytes <= std::min(enough_piece_bytes, most_bytes)) {
    Request& request = request_with_room(readout, bytes, most_bytes);
    request.pieces.push_back({links, ranges});
    request.bytes += bytes;
    return;
  }
  const auto most_samples = static_cast<int64_t>(std::max<uint64_t>(1, most_bytes / row_bytes));
  const size_t most_ranges = std::min<size_t>(ranges.size(), enough_piece_bytes / row_bytes + 1);
  uint64_t piece_bytes = 0;
  for (SampleRange rest : ranges) {
    while (!rest.empty()) {
      const SampleRange part = rest & SampleRange{rest.begin, rest.begin + most_samples};
      rest.begin = part.end;
      Request& request = request_with_room(readout, part.size() * row_bytes, most_bytes);
      if (request.pieces.empty() || request.pieces.back().links != links ||
          piece_bytes >= enough_piece_bytes) {
        piece_bytes = 0;
        request.pieces.emplace_back(Piece{links}).ranges.reserve(most_ranges);
      }
      request.pieces.back().ranges.push_back(part);
      piece_bytes += part.size() * row_bytes;
      request.bytes += part.size() * row_bytes;
    }
  }
}

Request& RequestList::request_with_room(uint32_t readout, uint64_t bytes, uint64_t most_bytes) {
  size_t& latest = latest_[readout];
  if (latest >= requests_.size() || requests_[latest].readout != readout ||
      requests_[latest].bytes + bytes > most_bytes) {
    latest = requests_.size();
    requests_.push_back({readout});
  }
  return requests_[latest];
}

}  // namespace pluck
