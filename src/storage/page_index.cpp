#include "storage/page_index.h"

namespace pluck {

void PageIndex::add(const BlobId& id, const BlobLabel& label) {
  const Range<PageNumber> own{label.page, label.page + 1};
  Range<PageNumber>& pages =
      series_.try_emplace({label.epoch, id.writer, id.serial - label.page.value}, own).first->second;
  pages = {std::min(pages.begin, own.begin), std::max(pages.end, own.end)};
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
    for (Range<PageNumber> rest = pages & search.pages; !rest.empty(); rest.end = rest.end - 1) {
      const PageNumber number = rest.end - 1;
      if (const BlobId id{series.writer, series.offset + number.value}; is_held(id)) {
        best = std::max(best, std::optional(std::tuple(series.epoch, number, id)));
        break;
      }
    }
  }
  return best ? std::optional(std::get<BlobId>(*best)) : std::nullopt;
}

bool PageIndex::take(FreedPages freed, size_t limit, absl::FunctionRef<void(const BlobId&)> visit) {
  for (auto& [series, pages] : series_) {
    for (; limit > 0 && !pages.empty() && freed.has(series.epoch, pages.begin); ++pages.begin, --limit) {
      visit({series.writer, series.offset + pages.begin.value});
    }
  }
  std::erase_if(series_, [](const auto& entry) { return entry.second.empty(); });
  return limit > 0;
}

}  // namespace pluck
