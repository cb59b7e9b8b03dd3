#include "trigger/standby/old_stamps.h"

#include <algorithm>
#include <ranges>

namespace pluck {

/// A folder without a stamp names the page before its era's first.
Range<PageNumber> pages_that_may_prove(const LogPosition& stamp) {
  return {stamp.place.page, stamp.place.page + 2};
}

bool proves(const PageHeader& page, const LogPosition& stamp) {
  return page.state.lineage.includes(stamp) && stamp.place <= LogPlace{page.epoch, page.number};
}

void OldStamps::look_at(StorageId node) {
  if (!asked_.insert(node).second) {
    return;
  }
  blobs_.survey(node, lifetime_.guard([this, node](const PageSurvey& survey) {
    asked_.erase(node);
    if (survey.folder.reached && !survey.folder.fault) {
      lookups_[node] = {*survey.folder.reached};
    }
  }));
}

Lineage OldStamps::extend(Lineage lineage, const std::optional<BlobRef>& head) {
  if (const EraId era = lineage.position({}).era; std::exchange(era_, era) != era) {
    proven_.clear();
    for (Lookup& lookup : lookups_ | std::views::values) {
      lookup.scan.reset();
    }
  }
  for (auto each = lookups_.begin(); head && each != lookups_.end();) {
    each = advance(each->second, lineage, *head) ? lookups_.erase(each) : std::next(each);
  }
  std::ranges::copy(proven_, std::back_inserter(lineage.adopted));
  return lineage;
}

bool OldStamps::advance(Lookup& lookup, const Lineage& lineage, const BlobRef& head) {
  const LogPosition& stamp = lookup.stamp;
  if (lineage.includes(stamp) || !lineage.may_include(stamp) || std::ranges::count(proven_, stamp) > 0) {
    return true;
  }
  if (!lookup.scan) {
    const auto wanted = [pages = pages_that_may_prove(stamp)](const PageContents& each) {
      return pages.overlaps(each.pages);
    };
    lookup.scan = std::make_unique<LogScan>(blobs_, head, wanted, [](const Hole& /*hole*/) {});
  }
  while (const std::optional<Page> page = lookup.scan->next()) {
    if (proves(page->header, stamp)) {
      proven_.push_back(stamp);
      return true;
    }
  }
  return lookup.scan->finished();
}

}  // namespace pluck
