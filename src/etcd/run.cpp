#include "etcd/run.h"

#include <spdlog/spdlog.h>

#include "etcd/etcd_node.h"
#include "etcd/etcd_process.h"
#include "etcd/gateway_membership.h"
#include "etcd/impatience.h"
#include "net/tcp.h"
#include "note/note_file.h"

namespace pluck {
namespace {

constexpr Duration watch_interval = 50ms;
constexpr Duration impatience_interval = 500ms;

/// Keeps a node from answering in the moments between its member's end and its own.
class WhileMemberLives final : public Machine {
 public:
  WhileMemberLives(EtcdProcess& process, Machine& node) : process_(process), node_(node) {}

  void on_open(Peer peer) override { node_.on_open(peer); }
  void on_close(Peer peer) override { node_.on_close(peer); }
  bool on_message(Peer peer, const Message& message) override {
    return !process_.check() || node_.on_message(peer, message);
  }
  Instant step() override { return node_.step(); }

 private:
  EtcdProcess& process_;
  Machine& node_;
};

Async<> stop_when_ended(EtcdProcess& process, SocketWorld& world) {
  while (process.check()) {
    co_await sleep_for(watch_interval);
  }
  world.stop();
}

/// Again and again, since etcd makes new connections.
Async<> keep_impatient(const EtcdProcess& process) {
  while (true) {
    if (const std::optional<pid_t> pid = process.pid()) {
      limit_patience_of(*pid);
    }
    co_await sleep_for(impatience_interval);
  }
}

}  // namespace

Result<> run_etcd(const Config& config, const Node& node) {
  // The port comes first: it keeps a second copy of this node away from the first one's member.
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  const auto process = EtcdProcess::create(config, node);
  PLUCK_TRY(process);
  const auto gateway = Gateway::create(**world, config);
  PLUCK_TRY(gateway);
  GatewayMembership membership(**gateway, config, (*process)->peer_hosts());
  const auto machine = make_etcd_node(**world, **process, membership, config, node);
  spawn((*world)->io(), stop_when_ended(**process, **world));
  if (may_borrow_descriptors()) {
    spawn((*world)->io(), keep_impatient(**process));
  } else {
    spdlog::info("this system forbids pidfd_getfd, so etcd will be slower to recover from a cut");
  }
  WhileMemberLives guarded(**process, *machine);
  run_with_note(**world, config, node, guarded);
  return (*process)->check();
}

}  // namespace pluck
