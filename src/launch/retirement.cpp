#include "launch/retirement.h"

#include <map>

#include "client/client.h"
#include "format/etcd_messages.h"
#include "launch/errand.h"

namespace pluck {
namespace {

/// Long enough for etcd nodes to find that a node which has just died is silent.
constexpr Duration etcd_patience = 5s;

Result<> go_on_without(const Config& config, StorageId storage) {
  const auto one_leads = [](const auto& answers) {
    return std::ranges::any_of(answers, [](const auto& entry) { return entry.second.leading; });
  };
  const auto is_decided = [&](const auto& answers) {
    return one_leads(answers) || std::ranges::any_of(answers, [](const auto& entry) {
             return entry.second.unknown_end.has_value();
           });
  };
  const auto answers = Errand<GoOnWithout, TriggerStatus>::run(config, Role::trigger, {storage},
                                                               Client::default_patience, is_decided);
  PLUCK_TRY(answers);
  if (one_leads(*answers)) {
    return {};
  }
  if (is_decided(*answers)) {
    return failure(
        "without it the end of the log is unknown. Run `pluck salvage`, and then repeat this command");
  }
  return failure("no trigger node leads even without it ({}); repeat the command once that is mended",
                 answers->empty() ? "none answers" : answers->begin()->second.activity);
}

Result<> retire_storage(const Config& config, const Node& node, Client& client, const ClusterStatus& status) {
  const auto stays = [&](const Node& other) { return other.id != node.id && !status.is_retired(other.id); };
  if (std::ranges::count_if(config.nodes_of(Role::storage), stays) < 2) {
    return failure("that would leave fewer than two storage nodes; add one to the configuration first");
  }
  if (!status.leader) {
    PLUCK_TRY(go_on_without(config, StorageId{node.index}));
  }
  return client.command(SetRetired{StorageId{node.index}, true});
}

Result<> retire_etcd(const Config& config, const Node& node, const ClusterStatus& status) {
  const std::span<const Node> nodes = config.nodes_of(Role::etcd);
  if (status.reports.at(node.id.value)) {
    return failure("{} answers, so it is not gone", node.name);
  }
  const auto objector = [&](const std::map<uint32_t, EtcdState>& answers) {
    return std::ranges::find_if(nodes, [&](const Node& other) {
      const auto answer = answers.find(other.index);
      return other.id != node.id && (answer == answers.end() || answer->second.retired != node.index);
    });
  };
  for (const Node& other : nodes) {
    if (other.id != node.id && !status.reports.at(other.id.value)) {
      return failure("{} does not answer either, and etcd needs two members; start or replace one of the two",
                     other.name);
    }
  }
  const auto answers =
      Errand<RetireEtcd, EtcdState>::run(config, Role::etcd, {node.index}, etcd_patience,
                                         [&](const auto& so_far) { return objector(so_far) == nodes.end(); });
  PLUCK_TRY(answers);
  if (const auto other = objector(*answers); other != nodes.end()) {
    return answers->contains(other->index) ? failure("{} still hears from {}", other->name, node.name)
                                           : failure("{} does not answer", other->name);
  }
  return {};
}

}  // namespace

Result<> retire_node(const Config& config, const Node& node) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<ClusterStatus> status = (*client)->status();
  PLUCK_TRY(status);
  if (std::ranges::none_of(status->reports, &std::optional<Report>::has_value)) {
    return failure("no node answers; start the others with `pluck up`, and repeat this while it waits");
  }
  return node.role == Role::storage ? retire_storage(config, node, **client, *status)
                                    : retire_etcd(config, node, *status);
}

Result<> reinstate_node(const Config& config, const Node& node) {
  if (node.role == Role::etcd) {
    return {};  // The others take it back as soon as they hear from it.
  }
  return Client::connect(config).and_then([&](const std::unique_ptr<Client>& client) {
    return client->command(SetRetired{StorageId{node.index}, false});
  });
}

}  // namespace pluck
