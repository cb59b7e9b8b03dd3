#include "storage/page_note_keeper.h"

namespace pluck {
namespace {

constexpr Duration retry_interval = 250ms;
constexpr Duration hangs_after = 5s;

}  // namespace

void PageNoteKeeper::move_to(LogPlace newest) {
  wanted_ = newest;
  step();
}

void PageNoteKeeper::await(LogPlace page, Done done) {
  PLUCK_CHECK(page <= wanted_);
  if (covers(page)) {
    done(true);
  } else {
    waiters_.push_back({page, std::move(done)});
  }
}

Instant PageNoteKeeper::step() {
  if (writing_ || written_ == wanted_) {
    return never;
  }
  if (failure_ && world_.now() < began_at_ + retry_interval) {
    return began_at_ + retry_interval;
  }
  writing_ = wanted_;
  began_at_ = world_.now();
  store_.note_page(*writing_, [this](const Result<>& written) { on_written(written); });
  return never;
}

void PageNoteKeeper::on_written(const Result<>& written) {
  written_ = written ? writing_ : std::nullopt;
  writing_.reset();
  failure_ = written ? std::nullopt : std::optional(written.error().message);
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (failure_) {
      waiter.done(false);
    } else {
      await(waiter.page, std::move(waiter.done));
    }
  }
  step();
}

std::optional<std::string> PageNoteKeeper::trouble() const {
  const bool hangs = writing_ && world_.now() > began_at_ + hangs_after;
  return hangs ? "a write to the cluster's folder hangs" : failure_;
}

}  // namespace pluck
