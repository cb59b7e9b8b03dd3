#include "python/waiting.h"

#include <absl/cleanup/cleanup.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

namespace pluck {
namespace {

/// Taking the lock from a busy Python thread takes 5 ms, so not much more often than this.
constexpr Duration look_for_signals_every = 50ms;

Instant now() {
  return std::chrono::steady_clock::now();
}

thread_local PyThreadState* unlocked_state = nullptr;

void unlock() {
  unlocked_state = PyEval_SaveThread();
}

/// An interpreter that is shutting down ends a daemon thread here, by unwinding its stack. That would abort
/// the process in the first destructor, so the thread sleeps until the exit instead.
void relock() {
  try {
    PyEval_RestoreThread(unlocked_state);
  } catch (...) {
    while (true) {
      pause();
    }
  }
}

void run_signal_handlers() {
  relock();
  const absl::Cleanup unlock_again = [] { unlock(); };
  if (PyErr_CheckSignals() != 0) {
    throw pybind11::error_already_set();
  }
}

template <class Kind>
std::unique_ptr<Kind> interruptible(std::unique_ptr<Kind> reader) {
  reader->while_waiting([looked_at = now()]() mutable {
    if (now() >= looked_at + look_for_signals_every) {
      run_signal_handlers();
      looked_at = now();
    }
  });
  return reader;
}

}  // namespace

Duration ArchiveTarget::clock_offset(std::optional<RunNumber> run) const {
  return or_raise(interruptible(or_raise(Archive::open(address)))->clock_offset(run));
}

Unlocked::Unlocked() {
  unlock();
}

Unlocked::~Unlocked() {
  relock();
}

std::unique_ptr<Client> interruptible_client(const Target& target) {
  return interruptible(or_raise(Client::connect(target.config, target.patience)));
}

std::unique_ptr<Reader> interruptible_reader(const ReadTarget& target) {
  return interruptible(or_raise(target.open()));
}

bool wait_interruptibly(Instant deadline, const std::function<bool(Instant)>& attempt) {
  while (!attempt(std::min(deadline, now() + look_for_signals_every))) {
    if (now() >= deadline) {
      return false;
    }
    run_signal_handlers();
  }
  return true;
}

Instant deadline_after(Duration length) {
  return now() + length;
}

}  // namespace pluck
