#include "export/workers.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "core/cores.h"
#include "launch/process.h"

namespace pluck {
namespace {

constexpr unsigned max_default_workers = 16;
/// Tasks that have ended may wait behind a long one, up to this many for each worker.
constexpr size_t max_tasks_per_worker = 8;

unsigned default_count() {
  return std::clamp(available_cores() / 2, 2U, max_default_workers);
}

}  // namespace

// NOLINTNEXTLINE(*-member-init)
struct Workers::Mailbox {
  SharedProgress progress;
  std::optional<bool> succeeded;
  std::array<char, 16U << 20> text;  ///< It is mapped as zeros, and takes memory only where it is used.
};

Workers::Workers(unsigned count) : count_(count != 0 ? count : default_count()) {}

bool Workers::has_room() const {
  const size_t running =
      std::ranges::count_if(workers_, [](const Worker& worker) { return !worker.outcome; });
  return running < count_ && workers_.size() < count_ * max_tasks_per_worker;
}

Result<> Workers::start(std::string subject, const Task& task, Done done) {
  void* const memory = mmap(nullptr, sizeof(Mailbox), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    return failure("cannot get memory for a worker: {}", std::strerror(errno));
  }
  const std::shared_ptr<Mailbox> mailbox(new (memory) Mailbox,
                                         [](Mailbox* box) { munmap(box, sizeof(Mailbox)); });
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) {
    return failure("cannot start a worker: {}", std::strerror(errno));
  }
  if (pid == 0) {
    work(task, *mailbox, parent);
  }
  workers_.push_back({std::move(subject), std::move(done), mailbox, pid});
  return {};
}

void Workers::work(const Task& task, Mailbox& mailbox, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) {
    _exit(1);
  }
  closefrom(STDERR_FILENO + 1);
  Result<std::string> result;
  try {
    result = task(mailbox.progress);
  } catch (const std::exception& error) {
    result = failure("{}", error.what());
  }
  (result ? *result : result.error().message).copy(mailbox.text.data(), mailbox.text.size() - 1);
  mailbox.succeeded = result.has_value();
  _exit(0);
}

void Workers::reap(Worker& worker) {
  int status = 0;
  if (worker.outcome || waitpid(worker.pid, &status, WNOHANG) == 0) {
    return;
  }
  const Mailbox& mailbox = *worker.mailbox;
  if (!mailbox.succeeded) {
    worker.outcome = failure("the worker for {} {}", worker.subject, describe_exit(status));
  } else if (*mailbox.succeeded) {
    worker.outcome = std::string(mailbox.text.data());
  } else {
    worker.outcome = failure("{}", mailbox.text.data());
  }
}

Result<> Workers::poll() {
  std::ranges::for_each(workers_, reap);
  while (!workers_.empty() && workers_.front().outcome && *workers_.front().outcome) {
    const Worker worker = std::move(workers_.front());
    workers_.pop_front();
    finished_.records += worker.mailbox->progress.records;
    finished_.sample_bytes += worker.mailbox->progress.sample_bytes;
    worker.done(**worker.outcome);
  }
  for (const Worker& worker : workers_) {
    if (worker.outcome) {
      PLUCK_TRY(*worker.outcome);
    }
  }
  return {};
}

Progress Workers::progress() const {
  Progress total = finished_;
  for (const Worker& worker : workers_) {
    total.records += worker.mailbox->progress.records;
    total.sample_bytes += worker.mailbox->progress.sample_bytes;
  }
  return total;
}

void Workers::kill_all() {
  for (const Worker& worker : workers_) {
    if (!worker.outcome) {
      kill(worker.pid, SIGKILL);
      waitpid(worker.pid, nullptr, 0);
    }
  }
  workers_.clear();
}

}  // namespace pluck
