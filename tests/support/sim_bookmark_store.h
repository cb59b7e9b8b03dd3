// A storage node's bookmark in memory. It outlives the node's processes, and the loss of its SimDisk.
#pragma once

#include "storage/bookmark_store.h"
#include "support/sim_process.h"

namespace pluck {

class SimBookmarkStore final : public BookmarkStore {
 public:
  /// Requests come from this process from now on.
  void mount(SimProcess& process) { process_ = &process; }

  std::optional<Bookmark> load() override { return with_page_note(stored, note); }

  void store(const Bookmark& bookmark, std::function<void(Result<>)> done) override {
    process_->post_after(2ms, [=, this] {
      if (condition != Condition::good) {
        done(failure("cannot write"));
        return;
      }
      stored = bookmark;
      done({});
    });
  }

  void note_page(LogPlace page, std::function<void(Result<>)> done) override {
    process_->post_after(100us, [=, this] {
      if (condition == Condition::read_only) {
        done(failure("read-only file system"));
        return;
      }
      note = condition == Condition::full ? std::nullopt : std::optional(page);
      done({});
    });
  }

  enum class Condition : uint8_t { good, full, read_only };

  Condition condition = Condition::good;
  std::optional<Bookmark> stored;
  std::optional<LogPlace> note;

 private:
  SimProcess* process_ = nullptr;
};

}  // namespace pluck
