#include "launch/retirement.h"

#include <algorithm>
#include <map>

#include "client/client.h"
#include "client/spare_storage.h"
#include "core/wording.h"
#include "format/etcd_messages.h"
#include "launch/errand.h"

namespace pluck {
namespace {

/// Long enough for etcd nodes to find that a node which has just died is silent.
constexpr Duration etcd_patience = 5s;
/// A doubt from before the word stands until the next search has ended.
constexpr Duration stale_doubt_lifetime = 3s;
constexpr size_t max_named = 6;

Result<> go_on_without(const Config& config, StorageId storage) {
  const auto one_leads = [](const auto& answers) {
    return std::ranges::any_of(answers, [](const auto& entry) { return entry.second.leading; });
  };
  const Instant asked_at = std::chrono::steady_clock::now();
  const auto is_decided = [&](const auto& answers) {
    const auto doubts = [](const auto& entry) { return entry.second.unknown_end.has_value(); };
    return one_leads(answers) || (std::chrono::steady_clock::now() >= asked_at + stale_doubt_lifetime &&
                                  std::ranges::any_of(answers, doubts));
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

/// The retirement has to be committed by the nodes as they are, and those that stay must be able to go on.
Result<> check_can_spare(const Config& config, const Node& node, const ClusterStatus& status) {
  std::vector<NodeId> without = status.retired;
  without.push_back(node.id);
  return check_can_save(config, status, status.retired)
      .and_then([&] { return check_can_save(config, status, without); })
      .map_error([&](const Error& error) {
        return Error{.message = fmt::format("{} is not retired, since nothing could be saved: {}; start or "
                                            "replace a storage node first",
                                            node.name, error.message)};
      });
}

/// The leader refuses it if another retirement has overtaken the check.
Result<> retire_as_checked(const Node& node, Client& client, const ClusterStatus& status) {
  if (log_state(status) == nullptr) {
    return failure("no trigger node says which nodes are retired; repeat the command");
  }
  return client.command(SetRetired{.storage = StorageId{node.index},
                                   .retired = true,
                                   .beside = log_state(status)->retired,
                                   .is_gone = is_absent(status, node)});
}

Result<> retire_storage(const Config& config, const Node& node, Client& client, const ClusterStatus& status) {
  const auto stays = [&](const Node& other) { return other.id != node.id && !status.is_retired(other.id); };
  if (std::ranges::count_if(config.nodes_of(Role::storage), stays) < 2) {
    return failure("that would leave fewer than two storage nodes; add one to the configuration first");
  }
  PLUCK_TRY(check_can_spare(config, node, status));
  if (has_leader(config, status)) {
    return retire_as_checked(node, client, status);
  }
  PLUCK_TRY(go_on_without(config, StorageId{node.index}));
  // A start may wait for several absent nodes, whose retirements take nothing from the others.
  if (!status.reports.at(node.id.value)) {
    return client.command(SetRetired{.storage = StorageId{node.index}, .retired = true, .is_gone = true});
  }
  const Result<ClusterStatus> now = client.status();
  PLUCK_TRY(now);
  PLUCK_TRY(check_can_spare(config, node, *now));
  return retire_as_checked(node, client, *now);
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

std::vector<const Node*> spares_in_service(const Config& config, const ClusterStatus& status) {
  std::vector<const Node*> nodes;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (node.is_spare && !status.is_retired(node.id)) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

/// A start that is waiting tells nothing of the log, but for the nodes that it waits for. Never empty.
Result<std::vector<const Node*>> awaited_spares(const Config& config, const ClusterStatus& status) {
  if (!status.trigger || status.trigger->awaited.empty()) {
    return failure("no trigger node says which spares are in service; see `pluck status`, and repeat this");
  }
  const std::span<const Node> storage = config.nodes_of(Role::storage);
  std::vector<const Node*> nodes;
  for (const StorageId node : status.trigger->awaited) {
    if (node.value >= storage.size() || !storage[node.value].is_spare) {
      return failure("the start waits for storage-{}, which is not spare; start or retire that first", node);
    }
    nodes.push_back(&storage[node.value]);
  }
  return nodes;
}

/// Copies lie on two nodes, so giving up two at once may give up records.
Result<> check_one_is_out_at_most(std::span<const Node* const> nodes, const ClusterStatus& status) {
  std::vector<std::string_view> absent;
  for (const Node* node : nodes) {
    if (is_absent(status, *node)) {
      absent.push_back(node->name);
    }
  }
  if (absent.size() > 1) {
    return failure(
        "{} have been in service and are out, so they may have both copies of some records. Run `pluck up "
        "--detach` on their hosts, and repeat this to drain them. If they are gone for good, retire each by "
        "its name",
        some_of(absent, max_named));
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
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  return (*client)->command(SetRetired{StorageId{node.index}, false});
}

Result<std::vector<std::string>> retire_spares(const Config& config) {
  std::vector<std::string> names;
  // Those that run are known to be in service only once a start has gone on without the one that is out.
  for (bool has_seen_log = false; !has_seen_log;) {
    const Result<ClusterStatus> status = Client::connect(config).and_then(&Client::status);
    PLUCK_TRY(status);
    has_seen_log = log_state(*status) != nullptr;
    const Result<std::vector<const Node*>> due =
        has_seen_log ? spares_in_service(config, *status) : awaited_spares(config, *status);
    PLUCK_TRY(due);
    PLUCK_TRY(check_one_is_out_at_most(*due, *status));
    for (const Node* node : *due) {
      PLUCK_TRY(retire_node(config, *node));
      names.push_back(node->name);
    }
  }
  return names;
}

}  // namespace pluck
