#pragma once

#include <deque>
#include <set>

#include "net/world.h"
#include "trigger/model/inbox_item.h"

namespace pluck {

/// Reads and writes some clients' connections on a thread of its own, and decodes their decisions.
///
/// It decides nothing and says nothing of its own, so a leader whose sequencing thread hangs falls silent.
class Porter final : public Machine {
 public:
  /// What has come from a client: the end of its connection, decisions, or any other message.
  struct Event {
    Peer peer;
    std::variant<std::monostate, std::shared_ptr<InboxItem>, Message> what;
  };
  struct Load {
    std::vector<Event> events;
    size_t room = 0;
  };
  /// What one step of the sequencing thread has for it.
  struct Errands {
    /// Nothing stands for closing.
    std::vector<std::pair<Peer, std::optional<Message>>> outgoing;
    std::optional<std::set<Peer>> paused;  ///< All of them, if that has changed.
    size_t room_taken = 0;                 ///< Of the loads that have arrived.
    /// Those to decode for. Null while decisions queue, since they take less memory undecoded.
    std::shared_ptr<const RunSettings> settings;
  };

  /// `deliver` is called on the porter's thread.
  Porter(World& world, const Config& config, std::function<void(Load)> deliver)
      : world_(world), config_(config), deliver_(std::move(deliver)) {}

  void run(Errands errands);

  void on_open(Peer /*peer*/) override { ++clients_; }
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  bool is_full() const;
  void decode();
  void deliver();

  World& world_;
  const Config& config_;
  std::function<void(Load)> deliver_;
  int64_t clients_ = 0;
  Load load_;
  absl::flat_hash_map<Peer, InboxItem*>
      last_items_;  ///< Those in `load_` that are their client's last event.
  Instant next_delivery_;
  /// Items are kept until then, so that most are freed here. Another thread would need this one's arena.
  std::deque<std::pair<Instant, std::shared_ptr<InboxItem>>> delivered_;
  size_t room_under_way_ = 0;
  std::set<Peer> paused_;
  std::shared_ptr<const RunSettings> settings_;
};

}  // namespace pluck
