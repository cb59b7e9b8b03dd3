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

std::optional<Result<DumpGapSearch::Found>> DumpGapSearch::poll() {
  while (const std::optional<DumpCells::Cell> cell = cells_.next()) {
    if (cell->out_of_reach) {
      return tl::unexpected(*cell->out_of_reach);
    }
    std::ranges::copy(cell->record.missing, std::back_inserter(found_.gaps));
    found_.are_all = found_.are_all && !cell->lacks_manifest;
  }
  if (!cells_.idle()) {
    return std::nullopt;
  }
  merge_gaps(found_.gaps);
  return std::move(found_);
}

Result<> check_has_all_gaps(const RunInfo& run, const Record& record) {
  if (record.is_suspect && run.released && record.saved && record.complete()) {
    return loss("record {} of run {} may have lost samples before its release, and only its exports tell",
                record.number(), run.number);
  }
  if (!record.dump || !record.dump->has_more_gaps) {
    return {};
  }
  return loss("record {} of run {} has more gaps than the log lists, and {}", record.number(), run.number,
              run.released ? "since its release only its exports have them all"
                           : "a manifest that would list the rest is lost, or its volume is absent");
}

}  // namespace pluck
