#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "net/world.h"
#include "storage/bookmark_store.h"

namespace pluck {

/// Notes the newest synced page outside the node's folder, before the node acknowledges it (T11).
///
/// A page that rots after its sync looks like one that a power cut tore, but only the first was ever noted.
/// A note that is on the disk also shows that the node has acknowledged nothing later. So a node that can
/// neither move its note nor remove it acknowledges no page.
class PageNoteKeeper {
 public:
  using Done = std::function<void(bool may_acknowledge)>;

  PageNoteKeeper(World& world, BookmarkStore& store) : world_(world), store_(store) {}

  /// It goes back only when another history begins.
  void move_to(LogPlace newest);
  /// Calls back once the note has reached the page, to which it must have been moved, or has failed to.
  void await(LogPlace page, Done done);
  Instant step();

  /// Whether the note on the disk may still be an earlier history's.
  bool may_be_ahead() const { return !written_ || written_ > wanted_ || writing_ > wanted_; }
  /// Why no page can be acknowledged, if none can.
  std::optional<std::string> trouble() const;

 private:
  struct Waiter {
    LogPlace page;
    Done done;
  };

  bool covers(LogPlace page) const { return page <= written_ && (!writing_ || page <= writing_); }
  void on_written(const Result<>& written);

  World& world_;
  BookmarkStore& store_;
  std::optional<LogPlace> wanted_;
  std::optional<LogPlace> written_;  ///< Nothing before this process's first write, and after a failed one.
  std::optional<LogPlace> writing_;
  Instant began_at_{};  ///< The last write.
  std::optional<std::string> failure_;
  std::vector<Waiter> waiters_;
};

}  // namespace pluck
