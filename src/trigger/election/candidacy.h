#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "format/handover_messages.h"
#include "trigger/election/standby.h"

namespace pluck {

/// A standby's side of a planned hand-over (succession.h).
///
/// While it is offered the lead, it follows etcd and the log closely, and connects to the nodes that a leader
/// needs. It also keeps the clients that come looking for a leader waiting, as does any node that is taking
/// office. The last leader closes their sessions, they ask all nodes at once, and this one welcomes them the
/// moment that it serves.
class Candidacy {
 public:
  explicit Candidacy(const World& world) : world_(world) {}

  /// `standby` is null while the node is in office. `connect` dials, and says whether all is connected.
  Fitness on_probe(const Probe& probe, Standby* standby, absl::FunctionRef<bool()> connect);
  bool is_offered() const { return world_.now() < offered_.end; }
  /// Of the latest offer.
  const std::string& reason() const { return reason_; }

  void hold(Peer client, const Hello& hello) { held_.emplace(client, Held{hello, world_.now()}); }
  void on_close(Peer client) { held_.erase(client); }
  /// Passes on the Hellos that have waited long, or all of them.
  void release(bool all, absl::FunctionRef<void(Peer, const Message&)> pass_on);

 private:
  struct Held {
    Hello hello;
    Instant since;
  };

  const World& world_;
  Range<Instant> offered_{Instant::min(), Instant::min()};
  std::string reason_;
  std::map<Peer, Held> held_;
};

}  // namespace pluck
