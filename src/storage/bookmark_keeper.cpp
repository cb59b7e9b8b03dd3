#include "storage/bookmark_keeper.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

/// For the news of pages, which can come every few milliseconds. Orders and stamps are rare, and are written
/// at once.
constexpr Duration write_interval = 250ms;

}  // namespace

void BookmarkKeeper::on_obeyed(const StorageOrders& orders) {
  const bool is_same_era = current_ && current_->position().era == orders.position().era;
  // A place from another era stays only if this history went through it. The orders' own place is no
  // substitute: a folder whose stamp cannot be written would seem to have gone back from there.
  const auto kept = [&](LogPlace Bookmark::* field) {
    const LogPlace place = current_ ? *current_.*field : LogPlace{};
    const bool stays =
        is_same_era || (current_ && orders.lineage.includes(current_->lineage.position(place)));
    return stays ? place : LogPlace{};
  };
  const LogPlace acknowledged = std::max(synced_, kept(&Bookmark::acknowledged));
  current_ = {.lineage = orders.lineage,
              .committed = orders.as_of,
              .acknowledged = acknowledged,
              .run = orders.latest_run,
              .retired = orders.retired,
              .is_exact = true,
              .stamped = kept(&Bookmark::stamped),
              .commands = orders.commands};
  note_.move_to(acknowledged);
  has_obeyed_ = true;
  is_stale_ = true;
  next_write_ = {};
}

void BookmarkKeeper::on_stamped(LogPlace stamped) {
  if (!has_obeyed_ || stamped == LogPlace{} || stamped == current_->stamped) {
    return;
  }
  if (std::exchange(current_->stamped, stamped) <= current_->lineage.eras.back().after) {
    current_->acknowledged = std::max(current_->acknowledged, stamped);
  }
  is_stale_ = true;
  next_write_ = {};
}

void BookmarkKeeper::on_synced(const BlobLabel& label, PageNoteKeeper::Done done) {
  if (label.kind != BlobKind::page) {
    done(true);
    return;
  }
  const LogPlace page{label.epoch, label.page};
  synced_ = std::max(synced_, page);
  if (current_ && page > current_->acknowledged) {
    current_->acknowledged = page;
    is_stale_ = has_obeyed_;
  }
  note_.move_to(current_ ? current_->acknowledged : synced_);
  note_.await(page, std::move(done));
}

Instant BookmarkKeeper::step() {
  return std::min(note_.step(), store_if_due());
}

Instant BookmarkKeeper::store_if_due() {
  // The note names no history, so an earlier one's must be gone before this one's bookmark is there.
  if (!is_stale_ || writing_ || note_.may_be_ahead()) {
    return never;
  }
  if (world_.now() < next_write_) {
    return next_write_;
  }
  is_stale_ = false;
  writing_ = true;
  next_write_ = world_.now() + write_interval;
  store_.store(*current_, [this](const Result<>& written) {
    writing_ = false;
    if (!written && !is_failing_) {
      spdlog::warn("the bookmark stays behind the log: {}", written.error().message);
    }
    is_failing_ = !written;
    is_stale_ = is_stale_ || is_failing_;
  });
  return never;
}

}  // namespace pluck
