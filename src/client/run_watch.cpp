#include "client/run_watch.h"

namespace pluck {

RunWatch::RunWatch(Client& client, const Config& config, RunInfo run)
    : client_(client),
      config_(config),
      run_(std::move(run)),
      history_(run_.number, run_.started_at, run_.settings.detector),
      next_page_(run_.first_page) {}

Result<RunWatch> RunWatch::open(Client& client, const Config& config, RunNumber run) {
  Result<RunInfo> found = client.find_run(run);
  PLUCK_TRY(found);
  RunWatch watch(client, config, std::move(*found));
  PLUCK_TRY(watch.refresh());
  return watch;
}

Result<> RunWatch::refresh() {
  const Result<Head> head = client_.head();
  PLUCK_TRY(head);
  run_.head = head->page;
  run_.released = head->state.released.contains(run_.number);
  as_of_ = head->run_clock;
  return read_events();
}

Result<> RunWatch::read_events() {
  const auto has_events = [run = run_.number](const PageContents& pages) {
    return pages.events.contains(run);
  };
  PLUCK_TRY(client_.read_pages(run_, next_page_, has_events, [&](const Page& page, const PageBody& body) {
    next_page_ = page.header.number + 1;
    std::ranges::for_each(body.events, [&](const RunEvent& event) { history_.add(event); });
  }));
  run_.open = !history_.has_stopped();
  return {};
}

}  // namespace pluck
