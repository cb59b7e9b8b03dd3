#pragma once

#include <atomic>
#include <deque>

#include "trigger/porter/porter.h"

namespace pluck {

/// The World of a trigger node's sequencing thread. It is the node's own, except that the connections of
/// clients that submit are with Porters, since a system call for each small batch would fill this thread.
///
/// A client's messages keep their order both ways, so to the node a Porter is only a part of the network.
///
/// A connection stays with its Porter. A new one goes to the Porter with the least load, and a further Porter
/// starts only if that is busy, since fewer make larger batches.
class Reception final : public World {
 public:
  /// As Machine::on_message, for the Submits that a Porter has read.
  using OnPortion = std::function<bool(Portion)>;

  Reception(World& world, const Config& config, Machine& node, OnPortion on_portion)
      : world_(world), config_(config), node_(node), on_portion_(std::move(on_portion)) {}

  /// Gives the connection to a Porter when the step ends, if a thread is to be had.
  void hand_over(Peer client) { newcomers_.insert(client); }
  /// Call it last in each step. `settings` are as in Porter::Errands.
  void end_step(const std::shared_ptr<const RunSettings>& settings);
  /// Whether a Porter has long left its errands undone while this thread ran. Its clients get no answers.
  bool is_any_hung() const { return std::ranges::any_of(doors_, &Door::is_hung); }

  bool is_open(Peer peer) const override { return guests_.contains(peer) || world_.is_open(peer); }
  void close(Peer peer) override;
  void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) override;
  FormatVersion version_of(Peer peer) const override;
  void pause_reading(Peer peer) override;
  void resume_reading() override;

  Instant now() const override { return world_.now(); }
  DetectorTime clock() const override { return world_.clock(); }
  Uptime uptime() const override { return world_.uptime(); }
  uint64_t random() override { return world_.random(); }
  void keep_open(Peer dialled) override { world_.keep_open(dialled); }
  void dial_once(Peer dialled) override { world_.dial_once(dialled); }
  // These three know nothing of a Porter's connections.
  size_t queued_bytes(Peer peer) const override { return world_.queued_bytes(peer); }
  std::optional<TcpCounters> counters(Peer peer) const override { return world_.counters(peer); }
  void limit_window(Peer peer, uint64_t bytes) override { world_.limit_window(peer, bytes); }

  void offload(Worker worker, const std::function<void()>& work) override { world_.offload(worker, work); }
  std::unique_ptr<Branch> branch(const std::string& name) override { return world_.branch(name); }

 private:
  /// A Porter with its thread, and what this thread keeps for it.
  struct Door {
    Door(Reception& reception, std::unique_ptr<Branch> thread);
    Door(const Door&) = delete;
    Door& operator=(const Door&) = delete;
    ~Door() { branch->stop(); }

    void watch(Duration elapsed);
    bool is_hung() const;
    /// In decisions a second, with all else that it does counted as such.
    double load() const;

    std::unique_ptr<Branch> branch;
    Porter porter;
    size_t clients = 0;
    double work = 0;       ///< In decisions. This and the next fade.
    double newcomers = 0;  ///< Clients that have yet to show how much they send.
    Porter::Errands errands;
    std::set<Peer> paused;
    uint64_t posted = 0;  ///< This and the next two count errands.
    std::atomic<uint64_t> done = 0;
    uint64_t seen_done = 0;
    Duration stood_still{};
  };
  struct Guest {
    Door* door;
    FormatVersion version;
  };

  void fade_loads();
  Door* choose_door();
  void take(Door& door, Porter::Load load);

  World& world_;
  const Config& config_;
  Machine& node_;
  OnPortion on_portion_;
  std::set<Peer> newcomers_;
  absl::flat_hash_map<Peer, Guest> guests_;  ///< The open connections that are with Porters.
  Instant next_attempt_;                     ///< To get a thread.
  Instant last_step_;
  Instant faded_at_;
  std::deque<Door> doors_;
};

}  // namespace pluck
