// pluck nodes

#include <unistd.h>

#include "cli/command_line.h"
#include "client/client.h"
#include "launch/host.h"
#include "output/json.h"

namespace pluck {
namespace {

/// None if the cluster is down or was never up.
std::optional<NodeId> find_leader(const Config& config) {
  const auto status = Client::connect(config).and_then([](const auto& client) { return client->status(); });
  return status ? status->leader : std::nullopt;
}

void print_json(const Node& node, std::optional<pid_t> pid, bool leader) {
  using Json = nlohmann::ordered_json;
  const Json object{{"name", node.name},
                    {"role", name_of(node.role)},
                    {"pid", pid},
                    {"dir", node.dir.native()},
                    {"leader", leader},
                    {"host", node.host},
                    {"address", node.address},
                    {"port", node.port != 0 ? Json(node.port) : Json()}};
  fmt::print("{}\n", json_text(object));
}

void print_row(std::string_view name, std::string_view host, std::string_view address, std::string_view pid,
               std::string_view dir) {
  fmt::print("{:<19} {:<12} {:<21} {:>7}  {}\n", name, host, address, pid, dir);
}

Result<> list_nodes(const Config& config, bool json) {
  if (access(lock_dir(config).c_str(), X_OK) != 0 && errno == EACCES) {
    fmt::print(stderr, "pluck: no processes are listed, since only the owner of {} can see them\n",
               lock_dir(config).native());
  }
  const std::optional<NodeId> leader = find_leader(config);
  if (!json) {
    print_row("NAME", "HOST", "ADDRESS", "PID", "FOLDER");
  }
  for (const Node& node : config.nodes) {
    const std::optional<pid_t> pid = pid_of(config, node);
    if (json) {
      print_json(node, pid, node.id == leader);
    } else {
      print_row(node.name + (node.id == leader ? " (leader)" : ""), node.host,
                node.port != 0 ? fmt::format("{}:{}", node.address, node.port) : "-",
                pid ? fmt::to_string(*pid) : "-", node.dir.native());
    }
  }
  return {};
}

void describe(CommandLine& line) {
  auto json = std::make_shared<bool>();
  line.add("nodes", "List the nodes, with the processes of those that run on this machine",
           [=](const Config& config) { return list_nodes(config, *json); })
      .add_flag("--json", *json, "Print one JSON object a line");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
