// pluck retire and pluck reinstate
#include <fmt/ranges.h>
#include <unistd.h>

#include <iostream>

#include "cli/command_line.h"
#include "client/lockout.h"
#include "launch/retirement.h"
#include "logbook/logbook_calls.h"

namespace pluck {
namespace {

constexpr std::string_view storage_risk =
    R"(Retiring {0} declares its disk gone for good. It gets no more data, the other storage nodes make new
second copies of what it held, and the cluster starts without waiting for it.

The risk: until those copies are made, {0} counts as the one disk that may be lost. If another storage disk
was wiped or rolled back as well, samples that were only on those two are lost, and so may be the end of the
log. A start without {0} then asks for `pluck salvage`, unless no host that answers has heard of the
lost pages. If {0} can be brought back with its data, do that instead.
)";

constexpr std::string_view etcd_risk =
    R"(Retiring {0} declares it gone for good, so that the other two etcd nodes may form a cluster without it.

The risk: no record is at stake, but until {0} is replaced there is no spare. While either of the other two is
down, nothing is accepted or saved.
)";

Result<const Node*> find_retirable(const Config& config, const std::string& name) {
  const std::optional<NodeId> id = config.find_node(name);
  if (!id) {
    return bad_input("there is no node {:?}; `pluck nodes` lists them", name);
  }
  const Node& node = config.node(*id);
  if (node.role != Role::storage && node.role != Role::etcd) {
    return bad_input("only storage and etcd nodes are retired; {} holds nothing, so just start it anew",
                     name);
  }
  return &node;
}

Result<> confirm(const Node& node) {
  if (isatty(STDIN_FILENO) != 1) {
    return bad_input("nothing was changed; give --yes to retire {}", node.name);
  }
  fmt::print(stderr, "Type the node's name to retire it: ");
  std::string answer;
  std::getline(std::cin, answer);
  return answer == node.name ? Result<>() : failure("nothing was changed");
}

/// The leader does that for a storage node.
void enter_if_etcd(const Config& config, const Node& node, std::string text) {
  if (node.role == Role::etcd) {
    enter_command(config, std::move(text));
  }
}

Result<> retire(const Config& config, const Node& node, bool confirmed) {
  fmt::print(stderr, "{}\n",
             fmt::format(fmt::runtime(node.role == Role::storage ? storage_risk : etcd_risk), node.name));
  if (!confirmed) {
    PLUCK_TRY(confirm(node));
  }
  PLUCK_TRY(check_admitted(config));
  PLUCK_TRY(retire_node(config, node));
  enter_if_etcd(config, node, fmt::format("retire: {} was declared gone", node.name));
  fmt::print("{0} is retired. `pluck reinstate {0}` brings in its replacement.\n", node.name);
  if (node.role == Role::storage) {
    fmt::print("Every record has two copies again once `pluck status` shows no single copies.\n");
  }
  return {};
}

/// Etcd goes first, since no storage node can be retired without it.
Result<> retire_all(const Config& config, const std::vector<std::string>& names, bool confirmed) {
  std::vector<const Node*> nodes;
  for (const std::string& name : names) {
    const Result<const Node*> node = find_retirable(config, name);
    PLUCK_TRY(node);
    nodes.push_back(*node);
  }
  std::ranges::stable_partition(nodes, [](const Node* node) { return node->role == Role::etcd; });
  for (const Node* node : nodes) {
    PLUCK_TRY(retire(config, *node, confirmed));
  }
  return {};
}

Result<> retire_all_spares(const Config& config, bool confirmed) {
  if (!confirmed) {
    return bad_input(
        "nothing was changed. Spare storage nodes that run are drained, and one that is out is given up with "
        "any data that only it has; give --yes to accept that");
  }
  PLUCK_TRY(check_admitted(config));
  return retire_spares(config).map([](const std::vector<std::string>& names) {
    fmt::print("{}\n", names.empty() ? "No spare storage node is in service."
                                     : fmt::format("Retired: {}.", fmt::join(names, ", ")));
  });
}

Result<> reinstate(const Config& config, const Node& node) {
  PLUCK_TRY(reinstate_node(config, node));
  enter_if_etcd(
      config, node,
      fmt::format("reinstate: nothing changed, since {} is in service whenever it runs", node.name));
  fmt::print("{} is in service again, and a cold start waits for it. `pluck up` starts it.\n", node.name);
  return {};
}

void describe(CommandLine& line) {
  auto name = std::make_shared<std::string>();
  auto confirmed = std::make_shared<bool>();
  auto names = std::make_shared<std::vector<std::string>>();
  auto spares = std::make_shared<bool>();
  CLI::App& retiring = line.add(
      "retire", "Declare storage or etcd nodes gone for good", [=](const Config& config) -> Result<> {
        if (*spares == !names->empty()) {
          return bad_input("name a node, such as storage-2, or else give --spare");
        }
        return *spares ? retire_all_spares(config, *confirmed) : retire_all(config, *names, *confirmed);
      });
  retiring.add_option("name", *names, "Such as storage-2");
  retiring.add_flag("--spare", *spares, "All storage nodes of cluster.spare that are still in service");
  retiring.add_flag("--yes", *confirmed, "Accept the risk without being asked");

  CLI::App& reinstating = line.add("reinstate", "Take a retired node, or its replacement, into service",
                                   [=](const Config& config) {
                                     return find_retirable(config, *name).and_then([&](const Node* node) {
                                       return reinstate(config, *node);
                                     });
                                   });
  reinstating.add_option("name", *name, "Such as storage-2")->required();
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
