#include "archiver/shared_pages.h"

namespace pluck {
namespace {

bool is_shared(const Page& page, const PageBody& body, RunNumber run) {
  const LogState& state = page.header.state;
  const auto is_anothers = [run](const RunEvent& event) {
    return event.run != run && event.run != RunNumber{};
  };
  return state.run > run || !(state.draining - RangeSet<RunNumber>{{{run, run + 1}}}).empty() ||
         std::ranges::any_of(body.events, is_anothers);
}

}  // namespace

RangeSet<PageNumber> spared_for_other_runs(Reader& reader, const RunInfo& run, const LogState& state,
                                           const RangeSet<PageNumber>& verified) {
  const RangeSet<PageNumber> given_up = verified & state.volumes.freed.given_up_pages & state.archived_pages;
  RangeSet<PageNumber> spared = given_up;
  if (given_up.empty()) {
    return spared;
  }
  const auto visit = [&](const Page& page, const PageBody& body) {
    if (!is_shared(page, body, run.number)) {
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
