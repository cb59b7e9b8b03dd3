#include "sim/havoc.h"

#include "format/builder_messages.h"

namespace pluck::sim {

Havoc::Havoc(Trial& trial)
    : trial_(trial),
      faults_(trial.faults),
      random_(trial.loop.random()),
      every_(random_.spread(150ms, 2s)),
      longest_(random_.one_of<Duration>({300ms, 1500ms, 3 * trial.config.buffer})) {
  std::vector<Strike> all;
  for (const std::vector<Strike>& some : {process_faults(), network_faults(), etcd_faults(), disk_faults()}) {
    all.insert(all.end(), some.begin(), some.end());
  }
  for (int kinds = random_.one_of({1, 2, 3, 5, 8, 20}); kinds > 0; --kinds) {
    strikes_.push_back(random_.pick(all));
  }
  repeat();
}

void Havoc::repeat() {
  trial_.loop.after(random_.between(0s, 2 * every_), lifetime_.guard([this] {
    random_.pick(strikes_)();
    repeat();
  }));
}

std::vector<Havoc::Strike> Havoc::process_faults() {
  return {
      [this] { faults_.crash(any_node(), any_length()); },
      [this] { faults_.pause(any_place(), any_length()); },
      [this] { faults_.power_off(any_node().host, any_length()); },
      [this] { faults_.knock_out(trial_.leader(), any_length()); },
      [this] { faults_.pause(trial_.leader().id, random_.between(500ms, 3s)); },
      [this] { random_.pick(trial_.senders).restart(); },
      [this] { jump_a_clock(); },
      [this] { faults_.slow_clock(any_node().host, random_.one_of({0.01, 0.5, 0.9}), any_length()); },
      [this] { stall_role(); },
      [this] { cut_all_power(); },
      [this] { hand_over(); },
      [this] { slow_down_a_trigger_node(); },
      [this] { ambush(); },
      [this] { ambush(); },
  };
}

std::vector<Havoc::Strike> Havoc::network_faults() {
  return {
      [this] { faults_.cut(any_place(), any_place(), any_length()); },
      [this] {
        faults_.cut(random_.pick(trial_.senders).place(), trial_.leader().id, random_.between(100ms, 5s));
      },
      [this] { faults_.cut(trial_.leader().id, any_place(), any_length()); },
      [this] { faults_.isolate(any_place(), any_length()); },
      [this] { faults_.delay(any_place(), random_.spread(1ms, 700ms), any_length()); },
      [this] { faults_.reset_a_connection(any_place()); },
      [this] { faults_.lose_packets(random_.one_of({0.01, 0.1}), any_length()); },
      [this] { faults_.garble_replies(random_.one_of({0.02, 0.3}), any_length()); },
      [this] { partition(); },
  };
}

std::vector<Havoc::Strike> Havoc::etcd_faults() {
  return {
      [this] { faults_.stop_etcd(any_length()); },
      [this] { faults_.cut_from_etcd(trial_.leader().id, random_.between(100ms, 3s)); },
      [this] { faults_.shake_etcd(any_length()); },
      [this] { faults_.replace_etcd(random_.spread(1ms, 500ms)); },
      [this] { faults_.replace_etcd(any_length()); },
  };
}

std::vector<Havoc::Strike> Havoc::disk_faults() {
  const auto any_trouble = [this] { return faults_.any_disk_trouble(); };
  return {
      [=, this] { faults_.trouble_disk(any_disk(), any_trouble(), any_length()); },
      [=, this] {
        const auto [trouble, length] = std::pair{any_trouble(), any_length()};
        for (const Node& node : trial_.config.nodes_of(Role::storage)) {
          faults_.trouble_disk(StorageId{node.index}, trouble, length);
        }
      },
      [this] { faults_.power_off(trial_.node(Role::storage, any_disk().value).host, any_length()); },
      [this] { lose_disk(); },
      [this] { lose_disk(); },
      [this] { retire_a_node(); },
      [this] { intrude(); },
  };
}

/// For longer than the rings last.
void Havoc::stall_role() {
  const Duration length = trial_.config.ring_length() + random_.between(100ms, 2s);
  for (const Node& node :
       trial_.config.nodes_of(random_.one_of({Role::trigger, Role::builder, Role::storage}))) {
    faults_.knock_out(node, length);
  }
}

/// etcd keeps its data in memory, so it comes back empty.
/// Now and then it happens in a reboot, or while a node of the host does not look.
void Havoc::jump_a_clock() {
  const Node& node = any_node();
  const Duration step = random_.spread(10ms, 30s) * random_.one_of({-1, 1});
  faults_.jump_clock(node.host, step, any_length());
  if (random_.chance(0.2)) {
    faults_.power_off(node.host, random_.spread(10ms, 1s));
  } else if (random_.chance(0.2)) {
    faults_.pause(node.id, any_length());
  }
}

void Havoc::cut_all_power() {
  const bool spares_readout = random_.chance(0.5);
  for (const Node& node : trial_.config.nodes) {
    if (node.role > Role::readout || (node.role == Role::readout && !spares_readout)) {
      faults_.power_off(node.host, random_.spread(10ms, 1s));
    }
  }
  faults_.replace_etcd(random_.spread(10ms, 1s));
}

/// Now and then a trigger node fails meanwhile.
void Havoc::hand_over() {
  if (!handover_) {
    handover_.emplace(trial_.cluster.network, trial_.config);
  }
  const std::span<const Node> nodes = trial_.config.nodes_of(Role::trigger);
  handover_->start(random_.chance(0.5) ? std::optional(random_.pick(nodes).index) : std::nullopt);
  if (random_.chance(0.3)) {
    trial_.loop.after(random_.between(40ms, 150ms),
                      lifetime_.guard([=, this] { faults_.knock_out(random_.pick(nodes), any_length()); }));
  }
}

/// For long enough that the lead may leave it.
void Havoc::slow_down_a_trigger_node() {
  const Node& node =
      random_.chance(0.7) ? trial_.leader() : random_.pick(trial_.config.nodes_of(Role::trigger));
  const Duration length = random_.between(500ms, 4s);
  switch (random_.below(3)) {
    case 0:
      return faults_.starve(node, random_.between(20, 1000), length);
    case 1:
      return faults_.stutter(node, length / 10, random_.spread(10ms, 300ms), length);
    default:
      return faults_.lose_packets_to(node.id, random_.one_of({0.05, 0.3}), length);
  }
}

void Havoc::partition() {
  const Duration length = any_length();
  const uint64_t sides = random_.next();
  const bool spares_readout = random_.chance(0.5);
  const auto is_involved = [&](NodeId place) {
    return place >= (spares_readout ? trial_.node(Role::trigger, 0) : trial_.node(Role::readout, 0)).id;
  };
  for (NodeId from; from.value < trial_.cluster.network.size(); ++from) {
    for (NodeId to; to.value < trial_.cluster.network.size(); ++to) {
      if (is_involved(from) && is_involved(to) && ((sides >> from.value) & 1) != ((sides >> to.value) & 1)) {
        faults_.cut(from, to, length);
      }
    }
  }
}

/// Most of the time nothing is under way, so a fault that waits for a message finds far more.
void Havoc::ambush() {
  const MessageKind kind =
      random_.one_of({PutBlob::kind, PutDone::kind, Job::kind, JobDone::kind, Submit::kind, Keep::kind,
                      Fetch::kind, Command::kind, Welcome::kind, Surveyed::kind});
  faults_.ambush(kind, lifetime_.guard([this](NodeId from, NodeId to) {
    const NodeId victim = random_.one_of({from, to});
    if (random_.chance(0.2)) {
      faults_.replace_etcd(random_.spread(1ms, 100ms));
    } else if (victim.value >= trial_.config.nodes.size() || random_.chance(0.3)) {
      faults_.cut(from, to, any_length());
    } else {
      faults_.knock_out(trial_.config.node(victim), any_length());
    }
  }));
}

void Havoc::lose_disk() {
  const StorageId disk = any_disk();
  const auto loss = static_cast<Faults::DiskLoss>(random_.below(3));
  faults_.lose_disk(disk, loss, random_.chance(0.8) ? std::optional(any_length()) : std::nullopt);
  faults_.snapshot_disk(any_disk());
}

/// It counts as the one lost disk. Not where two nodes share a host, which might be the only one left.
void Havoc::retire_a_node() {
  const std::span<const Node> nodes = trial_.config.nodes_of(Role::storage);
  const StorageId disk = any_disk();
  if (nodes.front().host != nodes.back().host &&
      faults_.lose_disk(disk, Faults::DiskLoss::wiped, any_length())) {
    trial_.command(SetRetired{disk, random_.chance(0.7)});
  }
}

/// With the folder of another cluster, or a release that one of its clients verified.
void Havoc::intrude() {
  if (!other_cluster_) {
    other_cluster_ = run_elsewhere(trial_.config, random_.next());
  }
  if (random_.chance(0.7)) {
    const StorageId disk = any_disk();
    faults_.misplace_folder(disk, other_cluster_->folders[disk.value], any_length());
    return;
  }
  trial_.console.command(ReleaseRun{RunNumber{1}, other_cluster_->orders.position()},
                         [&findings = trial_.findings](const Result<>& result) {
                           findings.require(!result, "never changes",
                                            "another cluster's client releases run 1");
                         });
}

Duration Havoc::any_length() {
  return random_.chance(0.5) ? random_.spread(1ms, longest_) : random_.between(1ms, longest_);
}

/// Every role is as likely as any other, however many nodes it has.
const Node& Havoc::any_node() {
  using enum Role;
  return random_.pick(trial_.config.nodes_of(random_.one_of({link, readout, trigger, builder, storage})));
}

NodeId Havoc::any_place() {
  return random_.chance(0.7) ? any_node().id
                             : NodeId{static_cast<uint32_t>(random_.below(trial_.cluster.network.size()))};
}

StorageId Havoc::any_disk() {
  return StorageId{random_.pick(trial_.config.nodes_of(Role::storage)).index};
}

}  // namespace pluck::sim
