#include "sim/elsewhere.h"

#include "log/reserve.h"
#include "trigger/model/office.h"

namespace pluck::sim {
namespace {

constexpr int takeovers = 4;

}  // namespace

BareCluster::BareCluster(const Config& cluster_config, uint64_t seed, const Folders& backup,
                         const std::shared_ptr<ArchiveFolders>& archive)
    : config(cluster_config), loop(seed) {
  cluster.archive = archive ? archive : cluster.archive;
  for (uint32_t node = 0; node < backup.size(); ++node) {
    cluster.disk(StorageId{node}).files = backup[node];
  }
  cluster.start_all();
}

Head BareCluster::head() {
  std::optional<Head> answer;
  sender_.ask_head([&](Head head) { answer = std::move(head); });
  PLUCK_CHECK(loop.run_until([&] { return answer.has_value(); }));
  return std::move(*answer);
}

void BareCluster::command(Action action) {
  std::optional<Result<>> result;
  sender_.command(std::move(action), [&](Result<> given) { result = std::move(given); });
  PLUCK_CHECK(loop.run_until([&] { return result.has_value(); }) && *result);
}

void BareCluster::restart_leader() {
  head();
  const Node& leader = config.nodes_of(Role::trigger)[Office::parse(cluster.etcd.value()).value().holder];
  cluster.crash(leader);
  cluster.start(leader);
}

void BareCluster::take_run() {
  command(SetPhase{head().state.run, RunPhase::stopped});
  command(StartRun{next_run(head().state)});
  sender_.submit({.key = "elsewhere", .t = loop.clock(), .after = 1ms, .selector = AllModules{}});
  loop.run_until([&] { return sender_.idle(); });
}

Folders BareCluster::shut_down() {
  loop.run_for(20ms);
  for (const Node& node : config.nodes) {
    cluster.power_off(node.host);
  }
  cluster.etcd.replace();
  sender_.restart();
  Folders folders;
  for (const Node& node : config.nodes_of(Role::storage)) {
    folders.push_back(cluster.disk(StorageId{node.index}).files);
  }
  return folders;
}

Elsewhere run_elsewhere(const Config& config, uint64_t seed, const Folders& backup) {
  BareCluster other(config, seed, backup);
  for (int times = 0; times < takeovers; ++times) {
    other.restart_leader();
  }
  other.take_run();
  other.take_run();
  for (RunNumber run{1}; run < other.head().state.run; ++run) {
    const Head head = other.head();
    other.command(ReleaseRun{run, head.state.lineage.position(head.place)});
  }
  const Head head = other.head();
  return {other.shut_down(), {head.state.lineage, head.place, head.state.released}};
}

bool have_same_bytes(const SimDisk::Files& first, const SimDisk::Files& second) {
  return std::ranges::equal(first, second, [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.bytes == b.second.bytes;
  });
}

}  // namespace pluck::sim
