// The thread that encodes and checksums the log's pages.
//
// Memory changes hands twice, each time through a queue of the Branch, which orders all earlier writes before
// the reads. A PageText is complete when it is posted, and nobody writes to it or to the batches, uses and
// lists that it refers to. It shares the ownership of all of those, by atomic counts, so it outlives even its
// leader. An EncodedPage is new, and the scribe keeps no reference to it.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "trigger/commit/page_encoding.h"
#include "trigger/model/watched_thread.h"

namespace pluck {

/// It belongs to the node and not to a leader, whose end would have to wait for a thread that hangs. The
/// thread does nothing else, so no backlog of decisions delays a commit.
///
/// The caller's thread encodes a page that is not worth the waking of another, and all pages while there is
/// no thread or it hangs. So a hung scribe costs one delay, and the hand-over can commit what has gathered.
class Scribe final : private Machine {
 public:
  using Done = std::function<void(EncodedPage)>;

  explicit Scribe(World& world) : world_(world) {}

  /// `done` is called once, on the caller's thread, and perhaps before this returns.
  void encode(PageText text, Done done);
  /// Call it in each step.
  void watch();
  bool is_hung() const { return thread_ && thread_->is_hung(); }

 private:
  struct Order {
    std::shared_ptr<const PageText> text;
    Done done;
  };

  bool has_thread();
  void finish_first(EncodedPage page);

  // The scribe's own World has no connections and no timers.
  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return false; }
  Instant step() override { return never; }

  World& world_;
  std::deque<Order> orders_;
  Instant next_attempt_;  ///< To get a thread.
  std::optional<WatchedThread> thread_;
};

}  // namespace pluck
