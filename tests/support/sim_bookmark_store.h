// A storage node's bookmark in memory. It outlives the node's processes, and the loss of its SimDisk.
#pragma once

#include "storage/bookmark_store.h"
#include "support/sim_process.h"

namespace pluck {

class SimBookmarkStore final : public BookmarkStore {
 public:
  /// Requests come from this process from now on.
  void mount(SimProcess& process) { process_ = &process; }

  std::optional<Bookmark> load() override { return stored; }

  void store(const Bookmark& bookmark, std::function<void(Result<>)> done) override {
    process_->post_after(2ms, [=, this] {
      stored = bookmark;
      done({});
    });
  }

  std::optional<Bookmark> stored;

 private:
  SimProcess* process_ = nullptr;
};

}  // namespace pluck
