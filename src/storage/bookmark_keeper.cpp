#include "storage/bookmark_keeper.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

/// For the news of pages, which can come every few milliseconds. Orders are rare, and are written at once.
constexpr Duration write_interval = 250ms;
/// Pages follow the end until the nodes have stopped. A run that is open for longer has only lost one host.
constexpr Duration longest_shutdown = 10s;

}  // namespace

void BookmarkKeeper::on_obeyed(const StorageOrders& orders) {
  if (orders.is_ending) {
    ended_at_ = world_.now();
  }
  const bool run_goes_on = orders.run_is_open && world_.now() > ended_at_ + longest_shutdown;
  const bool saw_down = has_obeyed_ && current_->saw_down && current_->run == orders.latest_run &&
                        current_->lineage == orders.lineage && !run_goes_on;
  current_ = {.lineage = orders.lineage,
              .committed = orders.as_of,
              .acknowledged = acknowledged_,
              .run = orders.latest_run,
              .saw_down = saw_down || orders.is_ending,
              .retired = orders.retired};
  has_obeyed_ = true;
  is_stale_ = true;
  next_write_ = {};
}

void BookmarkKeeper::on_synced(const BlobLabel& label) {
  if (label.kind != BlobKind::page) {
    return;
  }
  acknowledged_ = std::max(acknowledged_, {label.epoch, label.page});
  if (has_obeyed_ && std::exchange(current_->acknowledged, acknowledged_) != acknowledged_) {
    is_stale_ = true;
  }
}

Instant BookmarkKeeper::step() {
  if (!is_stale_ || writing_) {
    return never;
  }
  if (world_.now() < next_write_) {
    return next_write_;
  }
  is_stale_ = false;
  writing_ = true;
  next_write_ = world_.now() + write_interval;
  store_.store(*current_, [this, bookmark = *current_](const Result<>& written) {
    writing_ = false;
    if (written) {
      stored_ = bookmark;
    } else if (!is_failing_) {
      spdlog::warn("the bookmark stays behind the log: {}", written.error().message);
    }
    is_failing_ = !written;
    is_stale_ = is_stale_ || is_failing_;
  });
  return never;
}

}  // namespace pluck
