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
    return move(accepted, parent_, world_, down_, [] {});
  }
  void give_back(Peer adopted, Work then) override { move(adopted, world_, parent_, up_, std::move(then)); }

 private:
  using Queue = std::shared_ptr<std::deque<Work>>;

  bool move(Peer peer, SimWorld& from, SimWorld& to, const Queue& queue, Work then) {
    PLUCK_CHECK(peer >= first_accepted_peer);
    Socket* const socket = from.find_open(peer);
    if (socket == nullptr) {
      pass(std::move(then), queue, to);
      return false;
    }
    socket->world = &to;
    socket->put_off = 0;
    to.sockets_.insert(from.sockets_.extract(peer));
    const auto arrive = [socket, &to] {
      for (size_t left = std::exchange(socket->put_off, {}).value_or(0); left > 0; --left) {
        to.post([socket, &to] { to.receive(*socket); });
      }
      if (socket->state == Socket::State::open) {
        to.machine().on_open(socket->peer);
      }
    };
    pass(
        [arrive, then = std::move(then)]() mutable {
          arrive();
          then();
        },
        queue, to);
    return true;
  }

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

inline std::unique_ptr<Branch> SimWorld::branch(const std::string& name) {
  branches_.emplace_back(&network_.worlds_.emplace_back(this))->name_ = name;
  return std::make_unique<Thread>(*this, *branches_.back());
}

inline std::vector<SimWorld*> SimWorld::branches_named(std::string_view name) const {
  std::vector<SimWorld*> found;
  std::ranges::copy_if(branches_, std::back_inserter(found),
                       [&](SimWorld* each) { return each->name_ == name; });
  return found;
}

}  // namespace pluck
