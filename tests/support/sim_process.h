// One life of a simulated process: it takes events in batches, can be frozen, and dies without warning.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>

#include "net/world.h"
#include "support/sim_loop.h"

namespace pluck {

/// It must outlive the running of its loop, even once it is dead.
class SimProcess {
 public:
  explicit SimProcess(SimLoop& loop) : loop_(loop), born_(loop.random().between(1s, 1000h)) {}
  /// A further thread of that process, which is frozen and dies with it.
  explicit SimProcess(SimProcess* parent)
      : loop_(parent->loop_),
        main_(parent),
        born_(parent->born_),
        alive_(parent->alive_),
        paused_(parent->paused_) {
    parent->threads_.push_back(this);
  }
  SimProcess(const SimProcess&) = delete;
  SimProcess& operator=(const SimProcess&) = delete;

  SimLoop& loop() const { return loop_; }
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }

  /// Drives the machine from now on. It may be destroyed once the process is dead or the loop has stopped.
  void run(Machine& machine) {
    machine_ = &machine;
    wake();
  }

  /// Runs `work` in this process, and then Machine::step. It waits through a pause, and is lost in a crash.
  void post(std::function<void()> work) {
    if (alive_) {
      inbox_.push_back(std::move(work));
      wake();
    }
  }
  void post_after(Duration delay, std::function<void()> work) {
    loop_.after(delay, [this, work = std::move(work)]() mutable { post(std::move(work)); });
  }

  /// Has Machine::step called soon. A test does this after it has called the machine directly.
  void wake() {
    if (!woken_) {
      woken_ = true;
      const Duration work = step_time_ + loop_.random().between(1us, 50us);
      loop_.after(work * main_->stretch_, [this, work] {
        processor_time_ += work;
        take_batch();
      });
    }
  }
  /// Makes each batch of events and its step take this long, so that the process can run out of time.
  void set_step_time(Duration length) { step_time_ = length; }
  /// Makes each take this many times its processor time.
  void set_stretch(int64_t factor) { stretch_ = factor; }
  /// Of the thread that is running.
  Duration processor_time() const { return main_->running_->processor_time_; }

  void pause() {
    paused_ = true;
    std::ranges::for_each(threads_, &SimProcess::pause);
  }
  void resume() {
    paused_ = false;
    std::ranges::for_each(threads_, &SimProcess::resume);
    // A thawed process may see that its timers have run out before it sees what arrived meanwhile.
    if (loop_.random().chance(0.5) && runnable()) {
      step();
    }
    wake();
  }

 protected:
  ~SimProcess() = default;

  Machine& machine() const { return *machine_; }
  /// Each process's monotonic clock starts somewhere else, so readings cannot be compared between them.
  Instant monotonic() const { return Instant{born_ + loop_.elapsed()}; }
  void die() {
    alive_ = false;
    inbox_.clear();
    std::ranges::for_each(std::exchange(threads_, {}), &SimProcess::die);
  }

 private:
  bool runnable() const { return alive_ && !paused_ && machine_ != nullptr; }

  void take_batch() {
    woken_ = false;
    main_->running_ = this;
    for (size_t left = inbox_.size(); left > 0 && runnable(); --left) {
      const std::function<void()> work = std::move(inbox_.front());
      inbox_.pop_front();
      work();
    }
    if (runnable()) {
      step();
    }
  }

  void step() {
    main_->running_ = this;
    wanted_ = machine_->step();
    set_alarm();
  }

  void set_alarm() {
    if (wanted_ >= alarm_) {
      return;
    }
    alarm_ = wanted_;
    loop_.after(std::max(alarm_, monotonic()) - monotonic(), [this, alarm = alarm_] {
      if (alarm != alarm_) {
        return;
      }
      alarm_ = never;
      if (wanted_ <= monotonic()) {
        wake();
      } else {
        set_alarm();
      }
    });
  }

  SimLoop& loop_;
  SimProcess* main_ = this;
  const SimProcess* running_ = this;
  Duration born_;
  Duration step_time_{};
  int64_t stretch_ = 1;
  Duration processor_time_{};
  Machine* machine_ = nullptr;
  std::vector<SimProcess*> threads_;
  std::deque<std::function<void()>> inbox_;
  Instant wanted_ = never;  ///< What step() last returned.
  Instant alarm_ = never;   ///< The earliest timer that is set.
  bool alive_ = true;
  bool paused_ = false;
  bool woken_ = false;
};

}  // namespace pluck
