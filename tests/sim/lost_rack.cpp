#include "sim/lost_rack.h"

#include <fmt/ranges.h>

#include "sim/configs.h"
#include "sim/workload.h"

namespace pluck::sim {
namespace {

/// The pause lets the writers hear the node again, or they would have two to go round at once.
void trouble_a_storage_node(
    Trial& trial, std::string_view lost_rack = {}, const std::function<void()>& at_end = [] {}) {
  using enum Faults::DiskTrouble;
  SimRandom& random = trial.loop.random();
  const Node* victim = nullptr;
  while (victim == nullptr || victim->rack == lost_rack) {  // The end of its trouble would bring it back.
    victim = &random.pick(trial.config.nodes_of(Role::storage));
  }
  const Node& node = *victim;
  const Duration length = random.between(100ms, 2s);
  if (random.chance(0.6)) {
    trial.faults.trouble_disk(StorageId{node.index}, random.one_of({slow, hung, failing_writes}), length);
  } else {
    trial.faults.knock_out(node, length);
  }
  trial.loop.after(length + 1ns, at_end);
  trial.run_for(length + 1500ms);
}

/// Until Faults::heal().
void cut_power(Trial& trial, const std::string& rack) {
  std::set<std::string> hosts;
  for (const Node& node : trial.config.nodes) {
    if (node.rack == rack && hosts.insert(node.host).second) {
      trial.faults.power_off(node.host, 1h);
    }
  }
}

/// For all that is committed so far, and not counting the rack `without`.
void await_two_racks(Trial& trial, std::string_view without) {
  std::vector<BlobRef> blobs = trial.needed_blobs();
  const auto are_two = [&](const std::set<std::string_view>& racks) {
    return racks.size() - racks.count(without) >= 2;
  };
  for (int seconds = 0; seconds < 90 && !blobs.empty() && trial.findings.all().empty(); seconds += 5) {
    trial.run_for(5s);
    std::erase_if(blobs, [&](const BlobRef& blob) {
      return are_two(trial.copies.racks_with(blob)) || are_two(trial.copies.racks_keeping(blob));
    });
  }
  if (!blobs.empty() && trial.findings.all().empty()) {
    trial.findings.require(
        false, "two racks",
        "repair leaves {} blobs in one rack, such as one of storage-{} and storage-{} in {}", blobs.size(),
        blobs[0].first_copy, blobs[0].second_copy, fmt::join(trial.copies.racks_with(blobs[0]), " and "));
  }
}

/// Only the triggers that its readout nodes may have acknowledged wait for an operator.
void await_records_without(Trial& trial, const std::string& rack) {
  trial.await("new triggers to be saved without a rack", [&] {
    return std::ranges::all_of(trial.ledger.triggers(), [&](const auto& entry) {
      return entry.second.saved_at ||
             std::ranges::any_of(trial.ledger.state().absent_readouts, [&](const AbsentReadout& absent) {
               return entry.first <= absent.acknowledged;
             });
    });
  });
  for (LinkId link; link.value < trial.config.detector.links(); ++link) {
    if (trial.node(Role::readout, trial.config.readout_of(link)).rack == rack) {
      trial.command(SetExcluded{{link, link + 1}, true});
    }
  }
  trial.await("every trigger to be saved without a rack", [&] { return trial.ledger.unsaved() == 0; });
}

}  // namespace

void cut_uplink(Trial& trial, const std::string& rack, Duration length) {
  const auto is_inside = [&](NodeId place) {
    return place.value < trial.config.nodes.size() && trial.config.node(place).rack == rack;
  };
  for (NodeId from; from.value < trial.cluster.network.size(); ++from) {
    for (NodeId to; to.value < trial.cluster.network.size(); ++to) {
      if (is_inside(from) != is_inside(to)) {
        trial.faults.cut(from, to, length);
      }
    }
    if (is_inside(from)) {
      trial.faults.cut_from_etcd(from, length);
    }
  }
}

Config random_racked_config(SimRandom& random) {
  const uint32_t racks = random.one_of({2U, 3U, 3U, 4U});
  const uint32_t each = racks == 4 ? 2 : random.one_of({2U, 3U});
  const uint32_t hosts = racks * each;
  const bool is_interleaved = random.chance(0.3);
  Config config =
      small_config({.readouts = hosts, .builders = hosts, .storage = hosts + random.one_of({0U, 3U})});
  config.detector.links_per_module = 3;
  config.layout = LinkLayout::striped;
  for (Node& node : config.nodes) {
    const uint32_t host = node.role == Role::trigger ? hosts + node.index : node.index;
    const uint32_t data_rack = is_interleaved ? host % racks : host / each;
    node.host = fmt::format("host-{}", host);
    node.rack = fmt::format("rack-{}", host < hosts ? data_rack : host - hosts);
  }
  return config;
}

void run_lost_rack(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const std::span<const Node> readouts = trial.config.nodes_of(Role::readout);
  const bool leaves_two =
      2 * std::ranges::count(readouts, readouts[0].rack, &Node::rack) < std::ssize(readouts);
  trial.begin();
  std::string rack;
  {
    const Workload workload(trial, {.every = random.spread(10ms, 100ms), .echo = 0.2, .read_every = 0s});
    trial.run_for(random.between(200ms, 1s));
    for (int64_t troubles = random.between(0, 2); troubles > 0; --troubles) {
      trouble_a_storage_node(trial);
    }
    rack = random.chance(0.5) ? trial.leader().rack : random.pick(readouts).rack;
    const bool keeps_power = random.chance(0.5);
    keeps_power ? cut_uplink(trial, rack, 1h) : cut_power(trial, rack);
    trial.run_for(random.between(0s, 3s));
    trouble_a_storage_node(trial, rack, [&trial, rack, keeps_power] {
      if (keeps_power) {  // The end of a node's isolation heals all of its paths.
        cut_uplink(trial, rack, 1h);
      }
    });
  }
  std::set<std::string_view> left;
  std::ranges::transform(trial.config.nodes_of(Role::storage), std::inserter(left, left.end()), &Node::rack);
  left.erase(rack);
  if (left.size() > 1) {
    await_records_without(trial, rack);
    trial.reads_everything();
  }
  if (leaves_two && random.chance(0.3)) {
    await_two_racks(trial, rack);
  }
  trial.settle();
  await_two_racks(trial, "");
}

}  // namespace pluck::sim
