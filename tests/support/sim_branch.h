// A simulated process's further threads. Include sim_world.h, not this.
#pragma once

#include "support/sim_world.h"

namespace pluck {

/// Both queues keep their order, and delay each piece of work at random.
class SimWorld::Thread final : public Branch {
 public:
  Thread(SimWorld& parent, SimWorld& world) : parent_(parent), world_(world) {}
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  ~Thread() override {
    stop();
    world_.crash();
  }

  World& world() override { return world_; }
  void start(Machine& machine) override { world_.run(machine); }
  void stop() override {
    world_.die();
    down_->clear();
    up_->clear();
  }

  void post(Work work) override { pass(std::move(work), down_, world_); }
  void post_back(Work work) override { pass(std::move(work), up_, parent_); }

  bool adopt(Peer accepted) override {
    PLUCK_CHECK(accepted >= first_accepted_peer);
    Socket* const socket = parent_.find_open(accepted);
    if (socket == nullptr) {
      return false;
    }
    socket->world = &world_;
    world_.sockets_.insert(parent_.sockets_.extract(accepted));
    world_.post([world = &world_, accepted] { world->machine().on_open(accepted); });
    return true;
  }

 private:
  using Queue = std::shared_ptr<std::deque<Work>>;

  void pass(Work work, const Queue& queue, SimWorld& to) {
    if (!world_.alive()) {
      return;
    }
    queue->push_back(std::move(work));
    to.post_after(to.loop().random().spread(1us, to.network_.conditions.queue_delay), [queue] {
      if (!queue->empty()) {
        Work oldest = std::move(queue->front());
        queue->pop_front();
        oldest();
      }
    });
  }

  SimWorld& parent_;
  SimWorld& world_;
  Queue down_ = std::make_shared<std::deque<Work>>();
  Queue up_ = std::make_shared<std::deque<Work>>();
};

inline std::unique_ptr<Branch> SimWorld::branch(const std::string& /*name*/) {
  return std::make_unique<Thread>(*this, *branches_.emplace_back(&network_.worlds_.emplace_back(this)));
}

}  // namespace pluck
