#pragma once

#include <deque>

#include "trigger/model/watched_thread.h"
#include "trigger/porter/porter.h"

namespace pluck {

/// The World of a trigger node's sequencing thread. It is the node's own, except that the connections of
/// clients that submit are with Porters, since a system call for each small batch would fill this thread.
///
/// A client's messages keep their order both ways, so to the node a Porter is only a part of the network.
///
/// A new connection goes to the Porter with the least load, and a further Porter starts only if that is busy,
/// since fewer make larger batches. When one Porter is busy and another is not, a connection moves.
///
/// It moves by way of this thread, together with its Porter's Queue, and each of those belongs to one thread
/// at a time. The Branches' queues keep their order: the old Porter has sent all earlier errands before it
/// lets go, and its Loads have come before the new one gets anything. Errands wait here meanwhile.
class Reception final : public World {
 public:
  /// As Machine::on_message, for the Submits that a Porter has read.
  using OnPortion = std::function<bool(Portion)>;

  Reception(World& world, const Config& config, Machine& node, OnPortion on_portion)
      : world_(world), config_(config), node_(node), on_portion_(std::move(on_portion)) {}

  /// Gives the connection to a Porter when the step ends, if a thread is to be had.
  void hand_over(Peer client) { newcomers_.insert(client); }
  /// What the client's Porter gets when the step ends, or null if it has none.
  News* news_for(Peer client);
  /// Call it last in each step. `settings` are as in Porter::Errands.
  void end_step(const std::shared_ptr<const RunSettings>& settings);
  /// Whether a Porter has long left its errands undone while this thread ran. Its clients get no answers.
  bool is_any_hung() const { return std::ranges::any_of(doors_, &WatchedThread::is_hung, &Door::thread); }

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
    Door(Reception& reception, std::unique_ptr<Branch> branch);
    Door(const Door&) = delete;
    Door& operator=(const Door&) = delete;
    ~Door() { thread->stop(); }

    /// In decisions a second, with all else that it does counted as such.
    double load() const;
    /// The same, with what its clients may yet ask.
    double expected_load() const;

    WatchedThread thread;
    Porter porter;
    size_t clients = 0;
    double work = 0;       ///< In decisions. This and the next fade.
    double newcomers = 0;  ///< Clients that have yet to show how much they send.
    Porter::Errands errands;
    std::set<Peer> paused;
  };
  struct Guest {
    Door* door;
    FormatVersion version;
    double work = 0;  ///< Its part of its Door's.
  };
  struct Move {
    Peer client;
    Door* to;
    Porter::Errands errands;
  };

  void fade_loads();
  /// The one with the least load by this measure, or a new one if that is busy.
  Door* choose_door(double (Door::*load)() const);
  void balance();
  void begin_move(Peer client, Door& from, Door& to);
  void finish_move(Door& from, bool was_open, Porter::Queue queue);
  Porter::Errands& errands_for(Peer client, const Guest& guest);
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
  bool is_balance_due_ = false;
  std::optional<Move> move_;
  std::deque<Door> doors_;
};

}  // namespace pluck
