#include "trigger/freeing/log_prefix.h"

#include "log/volumes.h"

namespace pluck {
namespace {

/// The first page that is not in the archive, or that a volume needs which is not.
PageNumber archived_until(const LogState& state) {
  const RangeSet<PageNumber>& pages = state.archived_pages;
  const PageNumber end = pages.contains(PageNumber{1}) ? pages.ranges.front().end : PageNumber{};
  return std::min(end, first_unarchived_page(state).value_or(end));
}

}  // namespace

LogPrefix::LogPrefix(const TriggerContext& context, LogWriter& log, const Ledger& ledger,
                     ConfigurationLog& configuration, std::function<void()> restate_start)
    : context_(context),
      log_(log),
      configuration_(configuration),
      restate_start_(std::move(restate_start)),
      archived_(ledger.archived_runs),
      seen_end_(log.state().first_page),
      stretches_(context, log) {}

void LogPrefix::note_archived(const ArchivedLog& archived) {
  note_archived_pages(log_.change_state(), archived);
  std::vector<ArchivedRun>& runs = archived_.runs;
  const auto is_as_new = [&](const ArchivedRun& kept) {
    return kept == *archived.ended || (kept.run == archived.ended->run && kept.as_of > archived.ended->as_of);
  };
  if (!archived.ended || std::ranges::any_of(runs, is_as_new)) {
    return;
  }
  const ArchivedRun& ended = *archived.ended;
  std::erase_if(runs, [&](const ArchivedRun& each) { return each.run == ended.run; });
  runs.insert(std::ranges::lower_bound(runs, ended.run, {}, &ArchivedRun::run), ended);
  size_t bytes = 0;
  const auto too_old = std::find_if(runs.rbegin(), runs.rend(), [&](const ArchivedRun& each) {
    bytes += encode(each, stored_version).size();
    return bytes > max_archived_runs_bytes;
  });
  runs.erase(runs.begin(), too_old.base());
  restate_runs();
}

void LogPrefix::restate_runs() {
  const PageNumber page = log_.append({.what = archived_});
  log_.change_state().archived_runs_page = page;
}

void LogPrefix::step() {
  if (const PageNumber end = archived_until(log_.committed_state()); end > seen_end_) {
    seen_end_ = end;
    ripening_.push_back(
        {end, context_.world.now() + key_retention(context_.config), log_.committed_place().page});
  }
  stretches_.step(seen_end_, key_retention(context_.config));
  // Another page would undo a clean end.
  if (ripening_.empty() || context_.world.now() < ripening_.front().at ||
      log_.state().ending != LogEnding::none) {
    return;
  }
  const Ripening& next = ripening_.front();
  if (next.end <= log_.first_unsettled_page() && log_.prepare_deletion(next.told_in, next.at)) {
    free_before(next.end);
    ripening_.pop_front();
  }
}

/// None of these entries begins a new page.
void LogPrefix::free_before(PageNumber first) {
  LogState& state = log_.change_state();
  PLUCK_CHECK(first > state.first_page);
  restate_start_();
  if (state.configured_page < first) {
    configuration_.restate();
  }
  if (!archived_.runs.empty() && state.archived_runs_page < first) {
    restate_runs();
  }
  state.first_page = first;
  state.freed_stretches.remove({PageNumber{}, first});
}

}  // namespace pluck
