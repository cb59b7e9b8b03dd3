// Real threads in simulated time. They take turns, so a run can be repeated and nothing needs a lock, but
// each has its own cache and heap, and pays for what it gets from another.
#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <ctime>
#include <map>
#include <set>
#include <thread>

#include "net/world.h"

namespace pluck {

class TurnWorld;

/// What the threads of one process have in common.
struct Turns {
  struct Cost {
    Duration busy{};
    Duration longest{};
    std::set<std::thread::id> threads;
  };

  template <class Work>
  [[gnu::noinline]] void timed(const std::string& name, Work work) {
    const Duration before = thread_time();
    work();
    const Duration taken = thread_time() - before;
    Cost& cost = costs[name];
    cost.busy += taken;
    cost.longest = std::max(cost.longest, taken);
    cost.threads.insert(std::this_thread::get_id());
  }

  static Duration thread_time() {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
  }

  /// The caller does not sleep meanwhile: like a busy leader, it keeps its core and its cache.
  static void run_on(boost::asio::thread_pool& thread, const std::function<void()>& work) {
    const std::future<void> done = boost::asio::post(thread, boost::asio::use_future(work));
    while (done.wait_for(0s) != std::future_status::ready) {
      std::this_thread::yield();
    }
  }

  Instant now{std::chrono::days{20'000}};
  uint64_t serial = 0;
  std::map<std::string, Cost> costs;  ///< By the threads' name.
  std::vector<TurnWorld*> worlds;
  std::map<Peer, TurnWorld*> adopted;
  std::map<Peer, std::vector<Message>> given_back;  ///< With what has come since.
  boost::asio::thread_pool worker{1};
};

/// Its network only notes what is sent.
class TurnWorld : public World {
 public:
  TurnWorld(std::shared_ptr<Turns> turns, std::string name)
      : turns_(std::move(turns)), name_(std::move(name)) {
    turns_->worlds.push_back(this);
  }
  TurnWorld(const TurnWorld&) = delete;
  TurnWorld& operator=(const TurnWorld&) = delete;
  ~TurnWorld() override { std::erase(turns_->worlds, this); }

  Instant now() const override { return turns_->now; }
  DetectorTime clock() const override { return DetectorTime{now().time_since_epoch()}; }
  uint64_t random() override { return ++turns_->serial; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> /*payload*/) override {
    sent_.emplace_back(peer, Message{kind, std::move(body)});
  }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
  void offload(Worker worker, const std::function<void()>& work) override {
    if (worker == Worker::none) {
      work();
    } else {
      offloaded_.push_back(work);
    }
  }
  std::unique_ptr<Branch> branch(const std::string& name) override;

  Turns& turns() { return *turns_; }
  std::vector<std::pair<Peer, Message>> take_sent() { return std::exchange(sent_, {}); }
  void start(Machine& machine) { machine_ = &machine; }
  void deliver(Peer peer, Message message) {
    posted_.emplace_back([this, peer, message = std::move(message)] {
      if (const auto moving = turns_->given_back.find(peer); moving != turns_->given_back.end()) {
        moving->second.push_back(message);
      } else {
        PLUCK_CHECK(machine_->on_message(peer, message));
      }
    });
  }

  void do_offloaded_work() {
    for (const std::function<void()>& work : std::exchange(offloaded_, {})) {
      Turns::run_on(turns_->worker, [&] { turns_->timed("worker", work); });
      due_ = now();
    }
  }
  /// Gives a turn to each branch that has something to do, and then takes one.
  void take_turns();

 private:
  class Thread;

  bool is_due() const { return machine_ != nullptr && (!posted_.empty() || due_ <= now()); }
  void take_turn() {
    while (is_due()) {
      turns_->timed(name_, [this] {
        for (Branch::Work& work : std::exchange(posted_, {})) {
          work();
        }
        due_ = machine_->step();
      });
      do_offloaded_work();
    }
  }

  std::shared_ptr<Turns> turns_;
  std::string name_;
  Machine* machine_ = nullptr;
  Instant due_;
  std::vector<Branch::Work> posted_;
  std::vector<std::function<void()>> offloaded_;
  std::vector<std::pair<Peer, Message>> sent_;
  std::vector<Thread*> branches_;
};

class TurnWorld::Thread final : public Branch {
 public:
  Thread(TurnWorld& parent, const std::string& name) : parent_(parent), world_(parent.turns_, name) {
    parent_.branches_.push_back(this);
  }
  ~Thread() override { std::erase(parent_.branches_, this); }

  World& world() override { return world_; }
  void start(Machine& machine) override { world_.start(machine); }
  void stop() override { world_.machine_ = nullptr; }
  void post(Work work) override { world_.posted_.push_back(std::move(work)); }
  void post_back(Work work) override { parent_.posted_.push_back(std::move(work)); }
  bool adopt(Peer accepted) override {
    world_.turns_->adopted[accepted] = &world_;
    post([this, accepted] { world_.machine_->on_open(accepted); });
    if (const auto moved = world_.turns_->given_back.extract(accepted)) {
      for (const Message& message : moved.mapped()) {
        world_.deliver(accepted, message);
      }
    }
    return true;
  }
  /// Another branch must adopt it at once.
  void give_back(Peer adopted, Work then) override {
    world_.turns_->given_back[adopted];
    post_back(std::move(then));
  }

  void take_turn() {
    if (world_.is_due()) {
      Turns::run_on(thread_, [this] { world_.take_turn(); });
    }
  }

 private:
  TurnWorld& parent_;
  TurnWorld world_;
  boost::asio::thread_pool thread_{1};
};

inline std::unique_ptr<Branch> TurnWorld::branch(const std::string& name) {
  return std::make_unique<Thread>(*this, name);
}

inline void TurnWorld::take_turns() {
  for (Thread* thread : branches_) {
    thread->take_turn();
  }
  take_turn();
}

}  // namespace pluck
