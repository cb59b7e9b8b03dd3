#include "trigger/freeing/log_stretches.h"

namespace pluck {
namespace {

constexpr Duration search_interval = 500ms;

}  // namespace

void LogStretches::step(PageNumber prefix_end, Duration retention) {
  if (ripening_) {
    free_if_ripe(*ripening_);
    return;
  }
  if (!scan_) {
    begin_search(prefix_end);
    return;
  }
  while (scan_->next()) {
  }
  if (!scan_->finished()) {
    return;
  }
  if (scan_->error()) {
    searched_ = {};
  } else if (RangeSet<PageNumber> pages = needed_->freeable() & searched_.first; !pages.empty()) {
    ripening_ = {std::move(pages), context_.world.now() + retention, log_.committed_place().page};
  }
  scan_.reset();
  needed_.reset();
}

void LogStretches::begin_search(PageNumber prefix_end) {
  const LogState& state = log_.committed_state();
  const std::optional<BlobRef> head = log_.head();
  if (context_.world.now() < next_search_ || state.version < decltype(state.version_5)::added_in || !head) {
    return;
  }
  next_search_ = context_.world.now() + search_interval;
  const std::pair sought(spare_pages(state, prefix_end), staying_runs(state));
  if (std::exchange(searched_, sought) == sought || sought.first.empty()) {
    return;
  }
  needed_ = std::make_unique<NeededPages>(state, sought.first);
  scan_ =
      std::make_unique<LogScan>(context_.blobs, *head, std::bind_front(&NeededPages::wants, needed_.get()),
                                [this](const Hole& hole) { needed_->note(hole.contents); });
}

void LogStretches::free_if_ripe(const Ripening& next) {
  // Another page would undo a clean end.
  if (context_.world.now() < next.at || log_.state().ending != LogEnding::none ||
      next.pages.ranges.back().end > log_.first_unsettled_page() ||
      !log_.prepare_deletion(next.told_in, next.at)) {
    return;
  }
  PLUCK_CHECK((next.pages - log_.committed_state().archived_pages).empty());
  LogState& state = log_.change_state();
  PLUCK_CHECK(next.pages.ranges.back().end <= std::min(state.run_page, state.configured_page));
  state.freed_stretches.add(next.pages);
  state.freed_stretches.remove({PageNumber{}, state.first_page});
  ripening_.reset();
}

}  // namespace pluck
