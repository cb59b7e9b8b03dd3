// How a page's catalog follows from the page before it.
#pragma once

#include <vector>

#include "format/page.h"

namespace pluck {

void note_accepted(PageContents& contents, TriggerId trigger, TimeRange window);
/// The same for a dump, whose decision has the time `t`.
void note_accepted_dump(PageContents& contents, TriggerId trigger, TimeRange window, DetectorTime t);

/// `contents` has what was noted of entries that are not in `body`.
PageContents summarise(PageNumber number, const PageBody& body, PageContents contents = {});

/// The catalog for the successor of the page that has this name and header.
std::vector<CatalogEntry> catalog_after(const BlobRef& page, const PageHeader& header);

/// The pages before `end` through whose catalogs a later head leads to this one.
RangeSet<PageNumber> pages_that_lead_to(PageNumber page, PageNumber end);

}  // namespace pluck
