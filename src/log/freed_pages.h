// Which pages of the log have left the storage nodes, by a LogState or by StorageOrders.
#pragma once

#include "core/range.h"
#include "core/units.h"

namespace pluck {

/// Those of FreedPacks::given_up_pages are among them, though they stay if they turn up.
RangeSet<PageNumber> freed_pages(const auto& word) {
  RangeSet<PageNumber> pages = word.freed_stretches;
  pages.add({PageNumber{}, word.first_page});
  return pages;
}

/// No page from this one on is freed.
PageNumber whole_from(const auto& word) {
  return word.freed_stretches.empty() ? word.first_page : word.freed_stretches.ranges.back().end;
}

}  // namespace pluck
