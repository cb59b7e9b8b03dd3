#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "format/note.h"
#include "net/world.h"

namespace pluck {

/// Where a host's note outlives its processes and its storage folders. All the host's nodes share it.
class NoteStore {
 public:
  virtual ~NoteStore() = default;

  /// Reads the note, and replaces it as moved_on() says. `done` comes later, on the machine's thread.
  virtual void consult(std::optional<HostNote> offer, std::function<void(Noted)> done) = 0;
};

/// The note after an offer, or nothing if it stays. It moves only forward in its own history, or to one that
/// has given it up. So a note that the leader cannot explain lasts until an operator has seen it.
std::optional<HostNote> moved_on(const std::optional<HostNote>& note, HostNote offer);

/// A node's Machine, which also answers for its host's note.
class NoteKeeper final : public Machine {
 public:
  /// The store must call back no more once the keeper is gone.
  NoteKeeper(World& world, NoteStore& store, Machine& node) : world_(world), store_(store), node_(node) {}

  void on_open(Peer peer) override { node_.on_open(peer); }
  void on_close(Peer peer) override { node_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override { return node_.step(); }

 private:
  World& world_;
  NoteStore& store_;
  Machine& node_;
  size_t unanswered_ = 0;
};

}  // namespace pluck
