#include "sim/lost_disks.h"

#include <regex>
#include <set>

#include "sim/workload.h"

namespace pluck::sim {

std::optional<UnknownEnd> Salvager::await_verdict() {
  command_.ask();
  trial_.await("a leader or a doubt", [this] { return command_.one_leads() || command_.doubt(); }, 60s);
  return command_.one_leads() ? std::nullopt : command_.doubt();
}

SalvagePlan Salvager::plan(SalvageChoice choice) {
  command_.ask(choice);
  trial_.await("a plan", [this] { return command_.plan().has_value(); }, 60s);
  return command_.plan().value_or(SalvagePlan{});
}

void Salvager::salvage(SalvageChoice choice) {
  if (plan(choice).next_run) {
    trial_.ledger.allow_salvage();
  }
  command_.ask(choice, true);
  trial_.await(
      "a leader after the salvage",
      [this] { return command_.one_leads() && command_.plan() && command_.plan()->given_up.empty(); }, 60s);
  command_.ask();
  const auto has_two = [this](const BlobRef& page) { return trial_.copies.hosts_with(page) >= 2; };
  trial_.await(
      "second copies of the salvaged pages",
      [&] { return std::ranges::all_of(trial_.ledger.salvaged_pages(), has_two); }, 60s);
}

void wipe_disks(Trial& trial, std::initializer_list<StorageId> nodes, Bookmarks bookmarks) {
  for (const StorageId node : nodes) {
    trial.faults.note_repaired();
    trial.faults.lose_disk(node, Faults::DiskLoss::wiped, 100ms);
    if (bookmarks == Bookmarks::lost) {
      trial.cluster.bookmark(node).reset();
      trial.cluster.lose_notes();
    }
  }
  for (Sender& sender : trial.senders) {
    sender.restart();
  }
}

void start_cold(Trial& trial) {
  for (const Role role : {Role::trigger, Role::storage}) {
    for (const Node& node : trial.config.nodes_of(role)) {
      trial.faults.crash(node, 100ms);
    }
  }
  trial.faults.replace_etcd(50ms);
}

void cut_power_and_rot(Trial& trial, uint64_t pages) {
  std::set<std::string> hosts;
  for (const Role role : {Role::trigger, Role::storage}) {
    std::ranges::transform(trial.config.nodes_of(role), std::inserter(hosts, hosts.end()), &Node::host);
  }
  for (const std::string& host : hosts) {
    trial.faults.power_off(host, 100ms);
  }
  trial.faults.replace_etcd(50ms);
  // A salvage uses these numbers again, so the trial's own Loss must not take them for lost.
  Loss rot(trial);
  const uint64_t last = trial.ledger.pages().size();
  for (uint64_t number = last; number > 0 && last - number < pages; --number) {
    rot.lose_page(PageNumber{number});
  }
  for (Sender& sender : trial.senders) {
    sender.restart();
  }
}

namespace {

void restart_at_random(Trial& trial) {
  SimRandom& random = trial.loop.random();
  trial.run_for(random.one_of<Duration>({0s, 0s, 110ms, 500ms}));
  if (random.chance(0.6)) {
    start_cold(trial);
  } else if (random.chance(0.7)) {
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      trial.faults.crash(node, random.between(10ms, 1s));
    }
  }
}

/// Two folders that have lost their last pages have gone back. If the third has heard of those, a plain
/// salvage is refused, and the operator takes the later side that it names.
SalvageChoice choice_after_rot(const SalvagePlan& plan) {
  const std::string obstacle = plan.obstacle.value_or("");
  std::smatch later;
  if (!std::regex_search(obstacle, later, std::regex(R"(storage-(\d+) for the later one)"))) {
    return {};
  }
  return {SalvageChoice::Kind::from, StorageId{static_cast<uint32_t>(std::stoul(later[1]))}};
}

}  // namespace

void run_two_lost_disks(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const std::span<const Node> nodes = trial.config.nodes_of(Role::storage);
  const uint64_t first = random.below(nodes.size());
  const auto node_at = [&](uint64_t step) { return StorageId{nodes[(first + step) % nodes.size()].index}; };
  Loss loss(trial);
  loss.allow_lost_disks();
  Traffic traffic = random_traffic(random, trial.config.detector);
  traffic.read_every = 0s;
  {
    const Workload workload(trial, traffic);
    trial.run_for(random.between(100ms, 1s));
    const Duration length = random.between(10ms, 2s);
    if (random.chance(0.5)) {
      trial.faults.crash(nodes[node_at(2).value], length);
    }
    trial.run_for(length);
  }
  const bool rots = random.chance(0.25);
  if (rots) {
    cut_power_and_rot(trial, random.one_of<uint64_t>({1, 1, 2, 3}));
  } else {
    wipe_disks(trial, {node_at(0), node_at(1)}, first % 2 == 0 ? Bookmarks::kept : Bookmarks::lost);
    restart_at_random(trial);
  }
  trial.run_for(200ms);
  if (Salvager salvager(trial); salvager.await_verdict()) {
    salvager.salvage(rots ? choice_after_rot(salvager.plan({})) : SalvageChoice{});
  }
  loss.settle();
}

}  // namespace pluck::sim
