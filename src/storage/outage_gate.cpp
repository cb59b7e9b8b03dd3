#include "storage/outage_gate.h"

#include <set>

#include "storage/disk_watch.h"

namespace pluck {
namespace {

constexpr Duration probe_interval = 250ms;

class OutageGate final : public Machine {
 public:
  OutageGate(World& world, Disk& disk, const std::function<std::unique_ptr<Machine>(Disk&)>& make_node)
      : world_(world), disk_(world, disk), node_(make_node(disk_)) {}

  void on_open(Peer peer) override { node_->on_open(peer); }

  void on_close(Peer peer) override {
    ignored_.erase(peer);
    node_->on_close(peer);
  }

  bool on_message(Peer peer, const Message& message) override {
    const std::optional<std::string> outage = disk_.outage();
    if (!outage || peer < first_accepted_peer) {
      return node_->on_message(peer, message);
    }
    if (message.kind == AskReport::kind) {
      world_.send(peer, Report{false, world_.clock(), {{"disk_out", 1}, {"writable", 0}}, {*outage}});
    } else {
      ignored_.insert(peer);
    }
    return true;
  }

  Instant step() override {
    if (disk_.outage()) {
      return probe();
    }
    // They ask again on a new connection.
    for (const Peer peer : std::exchange(ignored_, {})) {
      world_.close(peer);
    }
    return node_->step();
  }

 private:
  /// A disk that has been mounted again says nothing by itself.
  Instant probe() {
    if (!probing_ && world_.now() >= next_probe_) {
      probing_ = true;
      next_probe_ = world_.now() + probe_interval;
      disk_.measure([this](const Result<Disk::Space>&) { probing_ = false; });
    }
    return probing_ ? never : next_probe_;
  }

  World& world_;
  DiskWatch disk_;
  std::unique_ptr<Machine> node_;
  std::set<Peer> ignored_;
  bool probing_ = false;
  Instant next_probe_{};
};

}  // namespace

std::unique_ptr<Machine> make_outage_gate(World& world, Disk& disk,
                                          const std::function<std::unique_ptr<Machine>(Disk&)>& make_node) {
  return std::make_unique<OutageGate>(world, disk, make_node);
}

}  // namespace pluck
