#include "sim/lost_disks.h"

#include <regex>
#include <set>

#include "format/envelope.h"
#include "sim/workload.h"
#include "storage/stamp_file.h"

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

/// The last page of whose commit the folder has heard.
PageNumber stamp_on(const SimDisk& disk) {
  PageNumber page;
  for (const auto& [name, contents] : disk.files) {
    if (const auto stamp =
            name.starts_with("stamp-") ? open_envelope<FolderStamp>(contents.bytes) : std::nullopt) {
      page = std::max(page, stamp->orders.as_of.page);
    }
  }
  return page;
}

/// Whether two folders have lost rotten pages, and so are behind what a third has heard of.
bool has_two_histories(Trial& trial, uint64_t rotten_pages) {
  const std::span all(trial.ledger.pages());
  const std::span rotten = all.last(std::min(all.size(), rotten_pages));
  PageNumber furthest;
  std::vector<PageNumber> gone_back;
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    const StorageId id{node.index};
    const PageNumber stamp = stamp_on(trial.cluster.disk(id));
    furthest = std::max(furthest, stamp);
    if (std::ranges::any_of(
            rotten, [&](const LoggedPage& page) { return trial.copies.has_acknowledged(id, page.ref.id); })) {
      gone_back.push_back(stamp);
    }
  }
  return furthest >= rotten.front().header.number &&
         std::ranges::count_if(gone_back, [&](PageNumber stamp) { return stamp < furthest; }) >= 2;
}

}  // namespace

SalvageChoice choice_after_rot(Trial& trial, uint64_t pages, const SalvagePlan& plan) {
  const std::string obstacle = plan.obstacle.value_or("");
  std::smatch later;
  if (!std::regex_search(obstacle, later, std::regex(R"(storage-(\d+) for the later one)"))) {
    return {};
  }
  trial.findings.require(has_two_histories(trial, pages), "refusals",
                         "a salvage is refused without cause: {}", obstacle);
  return {SalvageChoice::Kind::from, StorageId{static_cast<uint32_t>(std::stoul(later[1]))}};
}

void run_two_lost_disks(Trial& trial) {
  SimRandom& random = trial.loop.random();
  const std::span<const Node> nodes = trial.config.nodes_of(Role::storage);
  const uint64_t first = random.below(nodes.size());
  const auto node_at = [&](uint64_t step) { return StorageId{nodes[(first + step) % nodes.size()].index}; };
  Loss loss(trial);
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
  loss.allow_lost_disks();
  const uint64_t rotten = random.chance(0.25) ? random.one_of<uint64_t>({1, 1, 2, 3}) : 0;
  if (rotten > 0) {
    cut_power_and_rot(trial, rotten);
  } else {
    wipe_disks(trial, {node_at(0), node_at(1)}, first % 2 == 0 ? Bookmarks::kept : Bookmarks::lost);
    restart_at_random(trial);
  }
  trial.run_for(200ms);
  if (Salvager salvager(trial); salvager.await_verdict()) {
    salvager.salvage(rotten > 0 ? choice_after_rot(trial, rotten, salvager.plan({})) : SalvageChoice{});
  }
  loss.settle();
}

}  // namespace pluck::sim
