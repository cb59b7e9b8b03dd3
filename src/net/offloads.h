#pragma once

#include <atomic>
#include <list>
#include <optional>

#include "net/world.h"

namespace pluck {

/// A machine's work on other threads, whose results it takes back on its own. Each comes when it is ready, so
/// short work overtakes long work.
class Offloads {
 public:
  Offloads(World& world, size_t most_at_once) : world_(world), most_at_once_(most_at_once) {}

  bool is_idle() const { return tasks_.empty(); }
  /// Advice: further work only waits for a thread, where nothing can overtake it.
  bool has_room() const { return tasks_.size() < most_at_once_; }

  /// `work()` must own all that it touches. step() passes its result to `done`, unless this is gone by then.
  template <class Work, class Done>
  void start(Work work, Done done, Worker worker = Worker::any) {
    struct Shared {
      Work work;
      std::optional<std::invoke_result_t<Work&>> result;
      std::atomic<bool> has_ended = false;
    };
    const auto shared = std::make_shared<Shared>(std::move(work));
    tasks_.emplace_back([shared, done = std::move(done)]() mutable {
      if (!shared->has_ended) {
        return false;
      }
      done(std::move(*shared->result));
      return true;
    });
    world_.offload(worker, [shared] {
      shared->result.emplace(shared->work());
      shared->has_ended = true;
    });
  }

  /// For each Machine::step. A `done` may start more.
  void step() {
    for (auto task = tasks_.begin(); task != tasks_.end();) {
      task = (*task)() ? tasks_.erase(task) : std::next(task);
    }
  }

 private:
  World& world_;
  size_t most_at_once_;
  std::list<absl::AnyInvocable<bool()>> tasks_;  ///< Each passes its result on, if it has one.
};

}  // namespace pluck
