#include "records/dump_gap_search.h"

namespace pluck {
namespace {

constexpr uint64_t manifest_cache_bytes = 256U << 20;

}  // namespace

DumpGapSearch::DumpGapSearch(BlobSource& blobs, const Geometry& detector, Record dump)
    : cells_(blobs, detector, manifest_cache_bytes) {
  dump.excerpt = {};
  cells_.add(std::move(dump));
}

std::optional<Result<std::vector<Gap>>> DumpGapSearch::poll() {
  while (const std::optional<DumpCells::Cell> cell = cells_.next()) {
    if (cell->out_of_reach) {
      return tl::unexpected(*cell->out_of_reach);
    }
    std::ranges::copy(cell->record.missing, std::back_inserter(gaps_));
  }
  if (!cells_.idle()) {
    return std::nullopt;
  }
  merge_gaps(gaps_);
  return std::move(gaps_);
}

}  // namespace pluck
