// As much of etcd as its nodes can see: who is a member, who runs, and which cluster has a quorum. It fails
// the test if the nodes ever make it unsafe.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>

#include "etcd/etcd_control.h"
#include "support/sim_world.h"

namespace pluck {

class FakeEtcd {
 public:
  static constexpr uint32_t nodes = 3;
  using Member = Membership::Member;
  using Members = std::vector<Member>;

  explicit FakeEtcd(SimLoop& loop, SimNetwork& network) : loop_(loop), network_(network) {}

  double timeouts = 0;  ///< The chance that a change is delayed beyond its caller's patience.
  std::array<bool, nodes> frozen{};
  std::array<std::optional<uint32_t>, nodes> retired;  ///< Each node's disk.
  std::optional<std::string> lack_of_room;
  std::array<uint64_t, nodes> memory{};

  void found(uint32_t index, const Founders& founders) {
    Cluster& cluster = clusters_[founders];
    if (cluster.members.empty()) {
      for (uint32_t founder = 0; founder < nodes; ++founder) {
        if (founders[founder] != Life()) {
          cluster.members.push_back({++last_id_, founder});
        }
      }
      cluster.founders = cluster.members;
      cluster.stale_members = cluster.members;
    }
    start(index, cluster, cluster.founders);
  }

  /// Like etcd, it takes its identity from the list of whichever member it asks.
  void join(uint32_t index) {
    const uint32_t via = (index + 1 + loop_.random().below(nodes - 1)) % nodes;
    if (answers(index, via)) {
      start(index, *processes_[via]->cluster, view_of(via));
    }
  }

  void stop(uint32_t index) {
    processes_[index].reset();
    frozen[index] = false;
    memory[index] = 0;
  }

  bool answers(uint32_t from, uint32_t via) const {
    return processes_[via] && !frozen[via] && connected(from, via);
  }

  /// One member lags behind each change for a moment.
  const Members& view_of(uint32_t via) const {
    const Cluster& cluster = *processes_[via]->cluster;
    return via == cluster.laggard && loop_.elapsed() < cluster.lag_until ? cluster.stale_members
                                                                         : cluster.members;
  }

  std::optional<Membership::Status> status(uint32_t index) {
    if (!answers(index, index)) {
      return std::nullopt;
    }
    Process& process = *processes_[index];
    const bool has_leader = can_commit(index);
    process.has_served |= has_leader;
    const auto own = std::ranges::find(view_of(index), process.id, &Member::id);
    if (!process.has_served || own == view_of(index).end()) {
      return std::nullopt;
    }
    return Membership::Status{has_leader, own->learner};
  }

  /// Commits a change of members through node `via`, if there is a quorum and `edit` agrees.
  bool change(uint32_t via, const std::function<bool(Members&)>& edit) {
    if (!can_commit(via)) {
      return false;
    }
    Cluster& cluster = *processes_[via]->cluster;
    const Members before = cluster.members;
    if (!edit(cluster.members)) {
      return false;
    }
    EXPECT_GE(std::ranges::count(cluster.members, false, &Member::learner), 2);
    if (loop_.elapsed() >= cluster.lag_until) {
      cluster.stale_members = before;
      cluster.laggard = loop_.random().below(nodes);
      cluster.lag_until = loop_.elapsed() + loop_.random().spread(1ms, 300ms);
    }
    return true;
  }
  MemberId new_id() { return ++last_id_; }

  /// Whether a write through this node would succeed now. If so, it counts as made.
  bool can_commit(uint32_t via) {
    if (!answers(via, via)) {
      return false;
    }
    const Cluster* const cluster = processes_[via]->cluster;
    const auto votes = std::ranges::count_if(cluster->members, [&](const Member& member) {
      return !member.learner && answers(via, member.index) && processes_[member.index]->id == member.id;
    });
    if (2 * votes <= std::ranges::count(cluster->members, false, &Member::learner)) {
      return false;
    }
    if (live_.empty() || live_.back() != cluster) {
      EXPECT_EQ(std::ranges::count(live_, cluster), 0) << "a superseded cluster has committed";
      live_.push_back(cluster);
    }
    return true;
  }
  /// How many clusters have ever committed.
  size_t clusters() const { return live_.size(); }

 private:
  struct Cluster {
    Members founders;
    Members members;
    Members stale_members;
    uint32_t laggard = 0;
    Duration lag_until{};
  };
  struct Process {
    Cluster* cluster = nullptr;
    MemberId id;
    bool has_served = false;
  };

  bool connected(uint32_t a, uint32_t b) const {
    return a == b || (network_.reaches(NodeId{a}, NodeId{b}) && network_.reaches(NodeId{b}, NodeId{a}));
  }

  void start(uint32_t index, Cluster& cluster, const Members& view) {
    EXPECT_FALSE(processes_[index]) << "two members on one node";
    if (const auto own = std::ranges::find(view, index, &Member::index); own != view.end()) {
      EXPECT_TRUE(started_.insert(own->id).second) << "a member has come back without its memory";
      processes_[index] = {&cluster, own->id};
    }
  }

  SimLoop& loop_;
  SimNetwork& network_;
  std::map<Founders, Cluster> clusters_;
  std::array<std::optional<Process>, nodes> processes_;
  std::vector<const Cluster*> live_;
  std::set<MemberId> started_;
  MemberId last_id_;
};

/// One node process's access to the FakeEtcd.
class FakeEtcdControl final : public LocalMember, public Membership {
 public:
  FakeEtcdControl(FakeEtcd& etcd, SimWorld& world) : etcd_(etcd), world_(world), self_(world.self().value) {}

  std::vector<std::string> peer_hosts() const override { return {}; }
  void note_peer_hosts(uint32_t /*index*/, const std::vector<std::string>& /*hosts*/) override {}
  void found(const Founders& founders) override { etcd_.found(self_, founders); }
  void join() override { etcd_.join(self_); }
  void wipe() override { etcd_.stop(self_); }
  std::optional<std::string> lack_of_room() const override { return etcd_.lack_of_room; }
  uint64_t memory() const override { return etcd_.memory[self_]; }
  std::optional<uint32_t> load_retired() override { return etcd_.retired[self_]; }
  void store_retired(std::optional<uint32_t> index) override { etcd_.retired[self_] = index; }

  void status(uint32_t via, Callback<Status> done) override { reply(std::move(done), etcd_.status(via)); }

  void list(uint32_t via, Callback<FakeEtcd::Members> done) override {
    reply(std::move(done), etcd_.answers(self_, via) ? std::optional(etcd_.view_of(via)) : std::nullopt);
  }

  void add_learner(uint32_t via, uint32_t index, Callback<MemberId> done) override {
    const MemberId id = etcd_.new_id();
    const bool added = change(via, [id, index](FakeEtcd::Members& members) {
      const auto in_the_way = [&](const Member& member) { return member.index == index || member.learner; };
      if (std::ranges::any_of(members, in_the_way)) {
        return false;
      }
      members.push_back({id, index, true});
      return true;
    });
    reply(std::move(done), added ? std::optional(id) : std::nullopt);
  }

  void remove(uint32_t via, MemberId id, std::function<void()> done) override {
    change(via, [id](FakeEtcd::Members& members) {
      return std::erase_if(members, [&](const Member& member) { return member.id == id; }) > 0;
    });
    world_.post_after(latency(), std::move(done));
  }

  void promote(uint32_t via, MemberId id, std::function<void()> done) override {
    change(via, [id](FakeEtcd::Members& members) {
      const auto member = std::ranges::find(members, id, &Member::id);
      return member != members.end() && std::exchange(member->learner, false);
    });
    world_.post_after(latency(), std::move(done));
  }

 private:
  Duration latency() const { return world_.loop().random().spread(1ms, 30ms); }

  template <class T>
  void reply(Callback<T> done, std::optional<T> value) {
    world_.post_after(latency(), [done = std::move(done), value = std::move(value)] { done(value); });
  }

  bool change(uint32_t via, const std::function<bool(FakeEtcd::Members&)>& edit) {
    if (!etcd_.answers(self_, via)) {
      return false;
    }
    SimLoop& loop = world_.loop();
    if (loop.random().chance(etcd_.timeouts)) {
      loop.after(loop.random().spread(1ms, 5s), [&etcd = etcd_, via, edit] { etcd.change(via, edit); });
      return false;
    }
    return etcd_.change(via, edit);
  }

  FakeEtcd& etcd_;
  SimWorld& world_;
  uint32_t self_;
};

}  // namespace pluck
