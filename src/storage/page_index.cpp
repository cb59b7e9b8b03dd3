#include "storage/page_index.h"

namespace pluck {

void PageIndex::add(const BlobId& id, const BlobLabel& label) {
  constexpr size_t kept_ranges = 32;
  RangeSet<PageNumber>& pages = series_[{label.epoch, id.writer, id.serial - label.page.value}];
  pages.add({label.page, label.page + 1});
  if (pages.ranges.size() > 2 * kept_ranges) {
    pages.coarsen(kept_ranges);
  }
}

std::optional<BlobId> PageIndex::find(const PageSearch& search,
                                      absl::FunctionRef<bool(const BlobId&)> is_held) const {
  std::optional<std::tuple<Epoch, PageNumber, BlobId>> best;
  for (const auto& [series, pages] : series_) {
    if (series.epoch > search.latest_epoch) {
      break;
    }
    if (series.epoch < search.earliest_epoch) {
      continue;
    }
    for (auto rest = pages & RangeSet<PageNumber>{{search.pages}}; !rest.empty() && !search.pages.empty();) {
      const PageNumber number = rest.ranges.back().end - 1;
      rest.remove({number, number + 1});
      if (const BlobId id{series.writer, series.offset + number.value}; is_held(id)) {
        best = std::max(best, std::optional(std::tuple(series.epoch, number, id)));
        break;
      }
    }
  }
  return best ? std::optional(std::get<BlobId>(*best)) : std::nullopt;
}

bool PageIndex::take(const FreedPages& freed, size_t limit, absl::FunctionRef<void(const BlobId&)> visit) {
  for (auto& [series, pages] : series_) {
    if (series.epoch > freed.epoch) {
      break;
    }
    for (const Range<PageNumber> range : (pages & freed.pages).ranges) {
      PageNumber page = range.begin;
      for (; limit > 0 && page < range.end; ++page, --limit) {
        visit({series.writer, series.offset + page.value});
      }
      if (page > range.begin) {
        pages.remove({range.begin, page});
      }
    }
  }
  std::erase_if(series_, [](const auto& entry) { return entry.second.empty(); });
  return limit > 0;
}

}  // namespace pluck
