#include "recall/folder_threads.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "archive/folder_worker.h"

namespace pluck {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration patience_with_spare = 3s;
constexpr Duration patience_at_close = 200ms;
constexpr Duration longest_idle = 5s;

}  // namespace

struct FolderThreads::Job {
  std::function<void(Shelves&)> work;
  std::atomic<bool> is_done = false;
};

/// What the owner shares with a thread, which may outlive it.
struct FolderThreads::Thread {
  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> wake;
  std::deque<std::weak_ptr<Job>> jobs;
  bool is_running = false;
  bool may_idle = true;
  bool has_woken = false;  ///< Since the owner's last step.
  std::optional<Instant> busy_since;

  bool hangs_for(Duration patience) const { return busy_since && Clock::now() - *busy_since > patience; }

  void run(const std::filesystem::path& folder) {
    std::unique_lock lock(mutex);
    while (!jobs.empty()) {
      auto apart = std::make_unique<ReadingApart>(folder);
      auto shelves = std::make_unique<Shelves>(folder);
      work_off(*shelves, lock);
      // Closing a file may hang too.
      unlocked(lock, [&] {
        shelves.reset();
        apart.reset();
      });
    }
    is_running = false;
    changed.notify_all();
  }

  void work_off(Shelves& shelves, std::unique_lock<std::mutex>& lock) {
    while (changed.wait_for(lock, longest_idle, [this] { return !jobs.empty() || !may_idle; }) &&
           !jobs.empty()) {
      const std::shared_ptr<Job> job = jobs.front().lock();
      jobs.pop_front();
      if (!job) {
        continue;
      }
      unlocked(lock, [&] { job->work(shelves); });
      job->is_done = true;
      if (wake && !std::exchange(has_woken, true)) {
        wake();
      }
    }
  }

  void unlocked(std::unique_lock<std::mutex>& lock, absl::FunctionRef<void()> work) {
    busy_since = Clock::now();
    lock.unlock();
    work();
    lock.lock();
    busy_since.reset();
  }
};

void FolderThreads::begin(std::span<const std::filesystem::path> folders, Round round) {
  for (const std::filesystem::path& folder : folders) {
    round.turns.push_back(
        {folder, folders.size() > 1 ? std::min(round.patience, patience_with_spare) : round.patience});
  }
  if (folders.empty()) {
    unasked_.push_back(std::move(round.done));
    wake_();
  } else {
    go_on(std::move(round));
  }
}

void FolderThreads::go_on(Round round) {
  const Turn& turn = round.turns.front();
  auto& [thread, waiting] = folders_[turn.folder.native()];
  if (!thread) {
    thread = std::make_shared<Thread>();
    thread->wake = wake_;
  }
  Attempt attempt = round.put_to(turn.folder);
  auto job = std::make_shared<Job>();
  job->work = std::move(attempt.work);
  const std::lock_guard lock(thread->mutex);
  if (thread->hangs_for(turn.patience)) {
    waiting.push_front({nullptr, std::move(attempt.take), std::move(round)});
    wake_();
    return;
  }
  thread->jobs.push_back(job);
  thread->may_idle = true;
  thread->changed.notify_all();
  if (!thread->is_running) {
    std::thread(&Thread::run, thread, turn.folder).detach();
    thread->is_running = true;
  }
  waiting.push_back({std::move(job), std::move(attempt.take), std::move(round)});
}

bool FolderThreads::step() {
  std::vector<Waiting> ended;
  for (auto& [path, folder] : folders_) {
    Thread& thread = *folder.thread;
    std::deque<Waiting>& waiting = folder.waiting;
    const std::lock_guard lock(thread.mutex);
    thread.has_woken = false;
    const auto is_over = [&](const Waiting& each) {
      return !each.job || each.job->is_done || thread.hangs_for(each.round.turns.front().patience);
    };
    // They end in order, unless the folder hangs.
    const auto rest = thread.hangs_for(patience_with_spare)
                          ? std::ranges::stable_partition(waiting, is_over).begin()
                          : std::ranges::find_if_not(waiting, is_over);
    std::move(waiting.begin(), rest, std::back_inserter(ended));
    waiting.erase(waiting.begin(), rest);
  }
  for (Waiting& each : ended) {
    end_turn(std::move(each));
  }
  const std::vector<std::function<void()>> unasked = std::exchange(unasked_, {});
  for (const std::function<void()>& done : unasked) {
    done();
  }
  return !ended.empty() || !unasked.empty();
}

void FolderThreads::end_turn(Waiting ended) {
  Round& round = ended.round;
  const Turn turn = std::move(round.turns.front());
  round.turns.erase(round.turns.begin());
  const bool has_answered = ended.job && ended.job->is_done;
  if (has_answered || turn.patience == round.patience) {
    round.was_of_use = ended.take(has_answered) || round.was_of_use;
  } else {
    round.turns.push_back({turn.folder, round.patience});
  }
  if (round.turns.empty() ||
      (round.was_of_use && (!round.is_for_all || round.turns.front().patience > patience_with_spare))) {
    round.done();
  } else {
    go_on(std::move(round));
  }
}

void FolderThreads::await_threads(Duration patience) {
  for (auto& [path, folder] : folders_) {
    Thread& thread = *folder.thread;
    std::unique_lock lock(thread.mutex);
    thread.may_idle = false;
    thread.changed.notify_all();
    while (thread.is_running && !thread.hangs_for(patience)) {
      thread.changed.wait_for(lock, patience);
    }
  }
}

void FolderThreads::rest() {
  await_threads(patience_with_spare);
}

void FolderThreads::close() {
  for (auto& [path, folder] : folders_) {
    const std::lock_guard lock(folder.thread->mutex);
    folder.thread->wake = nullptr;
    folder.thread->jobs.clear();
  }
  await_threads(patience_at_close);
  folders_.clear();
}

}  // namespace pluck
