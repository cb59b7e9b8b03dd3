#pragma once

#include "logbook/logbook.h"
#include "net/world.h"

namespace pluck {

/// Merges some nodes' copies of the logbook into one, and that one into theirs, again and again.
///
/// Each connection begins with all entries and goes on with the changes, so a node that has lost its copy
/// gets it back. One message is under way to each node at most.
class LogbookTrade final : public Machine {
 public:
  enum class Way : uint8_t { take, give_and_take };

  LogbookTrade(World& world, Logbook& book, std::span<const Node* const> nodes, Way way);

  /// Its connections are on a line of their own.
  bool owns(Peer peer) const { return partners_.contains(peer); }
  /// The nodes with which it has never been through all entries.
  std::vector<NodeId> unheard() const;
  /// When the last answer came that had to be waited for.
  Instant progressed_at() const { return progressed_at_; }

  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  struct Partner {
    bool is_heard = false;
    uint64_t given = 0;  ///< Of this book's changes.
    uint64_t taken = 0;  ///< Of the node's.
    bool is_asked = false;
    bool has_more_to_give = false;
    Instant due{};  ///< For the answer, or else for the next question.
  };

  World& world_;
  Logbook& book_;
  Way way_;
  std::map<Peer, Partner> partners_;
  Instant progressed_at_;
};

}  // namespace pluck
