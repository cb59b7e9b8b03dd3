#include "sim/elsewhere.h"

#include "log/reserve.h"
#include "sim/clients.h"
#include "sim/cluster.h"
#include "trigger/office.h"

namespace pluck::sim {
namespace {

constexpr int takeovers = 4;

class OtherCluster {
 public:
  OtherCluster(const Config& config, uint64_t seed, const Folders& backup) : config_(config), loop_(seed) {
    for (uint32_t node = 0; node < backup.size(); ++node) {
      cluster_.disk(StorageId{node}).files = backup[node];
    }
    cluster_.start_all();
  }

  Head head() {
    std::optional<Head> answer;
    sender_.ask_head([&](Head head) { answer = std::move(head); });
    PLUCK_CHECK(loop_.run_until([&] { return answer.has_value(); }));
    return std::move(*answer);
  }

  void command(Action action) {
    std::optional<Result<>> result;
    sender_.command(std::move(action), [&](Result<> given) { result = std::move(given); });
    PLUCK_CHECK(loop_.run_until([&] { return result.has_value(); }) && *result);
  }

  void restart_leader() {
    head();
    const Node& leader = config_.nodes_of(Role::trigger)[Office::parse(cluster_.etcd.value()).value().holder];
    cluster_.crash(leader);
    cluster_.start(leader);
  }

  void take_run() {
    command(SetPhase{head().state.run, RunPhase::stopped});
    command(StartRun{next_run(head().state)});
    sender_.submit({.key = "elsewhere", .t = loop_.clock(), .after = 1ms, .selector = AllModules{}});
    loop_.run_until([&] { return sender_.idle(); });
  }

  Folders shut_down() {
    loop_.run_for(20ms);
    Folders folders;
    for (const Node& node : config_.nodes_of(Role::storage)) {
      cluster_.power_off(node.host);
      folders.push_back(cluster_.disk(StorageId{node.index}).files);
    }
    return folders;
  }

 private:
  const Config& config_;
  SimLoop loop_;
  Cluster cluster_{loop_, config_};
  Sender sender_{cluster_.network, config_, "client", [](const Attempt& /*attempt*/) {}};
};

}  // namespace

Elsewhere run_elsewhere(const Config& config, uint64_t seed, const Folders& backup) {
  OtherCluster other(config, seed, backup);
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
