#include "archive/worker_process.h"

#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <list>
#include <thread>

namespace pluck {
namespace {

/// A worker that has been killed, and cannot go while this lives: a traced thread waits for its tracer.
class SlowToEnd {
 public:
  SlowToEnd() {
    const auto work = [](WorkerLine line) {
      std::thread([&] {
        const pid_t thread = gettid();
        std::ignore = line.send(std::as_bytes(std::span(&thread, 1)));
        pause();
      }).join();
    };
    const auto worker = WorkerProcess::fork(work, STDERR_FILENO).value();
    EXPECT_TRUE(worker->line().receive(std::as_writable_bytes(std::span(&thread_, 1))));
    EXPECT_EQ(ptrace(PTRACE_SEIZE, thread_, nullptr, nullptr), 0);
  }
  SlowToEnd(const SlowToEnd&) = delete;
  SlowToEnd& operator=(const SlowToEnd&) = delete;
  ~SlowToEnd() { waitpid(thread_, nullptr, __WALL); }

 private:
  pid_t thread_ = 0;
};

TEST(WorkerProcessTest, WorkersThatHaveOnlyJustBeenKilledDoNotCountAsHanging) {
  const Instant began = std::chrono::steady_clock::now();
  const std::list<SlowToEnd> workers(16);
  EXPECT_TRUE(WorkerProcess::check_may_spawn("", began + 5s));

  const Instant later = std::chrono::steady_clock::now() + 60s;
  EXPECT_FALSE(WorkerProcess::check_may_spawn("", later));
  EXPECT_TRUE(WorkerProcess::check_may_spawn("another folder", later));
}

}  // namespace
}  // namespace pluck
