// Every page repeats the open dumps, and their hits could make it a hundred times as large. So only one page
// now and then has them: DumpLog::hits_page. A leader's own state always has them, unless that page was lost.
#pragma once

#include "format/page.h"

namespace pluck {

/// Makes `page` the hits' page if the last one lacks a dump, is old, or is being freed.
void choose_hits_page(LogState& state, PageNumber page);
/// The state as that page stores it.
LogState without_repeated_hits(LogState state, PageNumber page);
/// Puts back those that `whole` has.
void restore_hits(LogState& state, const DumpLog& whole);

}  // namespace pluck
