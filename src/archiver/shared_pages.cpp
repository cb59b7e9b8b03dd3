#include "archiver/shared_pages.h"

namespace pluck {

bool is_only_of(RunNumber run, const LogState& state, const PageBody& body) {
  const auto is_no_other = [run](RunNumber named) { return named == run || named == RunNumber{}; };
  return is_no_other(state.run) && (state.draining - RangeSet<RunNumber>{{{run, run + 1}}}).empty() &&
         std::ranges::all_of(body.events, is_no_other, &RunEvent::run);
}

RangeSet<PageNumber> spared_for_other_runs(Reader& reader, const RunInfo& run, const LogState& state,
                                           const RangeSet<PageNumber>& verified) {
  const RangeSet<PageNumber> given_up = verified & state.volumes.freed.given_up_pages & state.archived_pages;
  RangeSet<PageNumber> spared = given_up;
  if (given_up.empty()) {
    return spared;
  }
  const auto visit = [&](const Page& page, const PageBody& body) {
    if (is_only_of(run.number, page.header.state, body)) {
      spared.remove({page.header.number, page.header.number + 1});
    }
  };
  // What cannot be read now stays.
  std::ignore = reader.read_pages(
      run, given_up.ranges.front().begin,
      [&](const PageContents& pages) { return given_up.overlaps(pages.pages); }, visit,
      [](const Hole& /*hole*/) {});
  return spared;
}

}  // namespace pluck
