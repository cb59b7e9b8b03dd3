// pluck nodes

#include <unistd.h>

#include "cli/command_line.h"
#include "client/client.h"
#include "launch/census.h"
#include "launch/host.h"
#include "output/json.h"

namespace pluck {
namespace {

void print_json(const Node& node, std::optional<pid_t> pid, bool leader, const Resident* resident) {
  using Json = nlohmann::ordered_json;
  const Json object{
      {"name", node.name},
      {"role", name_of(node.role)},
      {"pid", pid},
      {"dir", node.dir.native()},
      {"leader", leader},
      {"host", node.host},
      {"address", node.address},
      {"port", node.port != 0 ? Json(node.port) : Json()},
      {"version", resident != nullptr ? Json(resident->version) : Json()},
      {"stale", resident != nullptr && !resident->is_unknown() ? Json(resident->is_stale()) : Json()}};
  fmt::print("{}\n", json_text(object));
}

void print_row(std::string_view name, std::string_view host, std::string_view address, std::string_view pid,
               std::string_view version, std::string_view dir) {
  fmt::print("{:<19} {:<12} {:<21} {:>7}  {:<30} {}\n", name, host, address, pid, version, dir);
}

std::string version_in_words(const Resident* resident) {
  return resident != nullptr ? resident->version + (resident->is_stale() ? ", stale" : "") : "-";
}

Result<> list_nodes(const Config& config, const std::filesystem::path& file, bool json) {
  if (access(lock_dir(config).c_str(), X_OK) != 0 && errno == EACCES) {
    fmt::print(stderr, "pluck: no processes are listed, since only the owner of {} can see them\n",
               lock_dir(config).native());
  }
  // There is none if the cluster was never up.
  const Result<ClusterStatus> status = Client::connect(config).and_then(&Client::status);
  const Residents residents = status ? residents_of(config, *status, file) : Residents{};
  if (!json) {
    print_row("NAME", "HOST", "ADDRESS", "PID", "VERSION", "FOLDER");
  }
  for (const Node& node : config.nodes) {
    const std::optional<pid_t> pid = pid_of(config, node);
    const Resident* const resident = residents.contains(node.id) ? &residents.at(node.id) : nullptr;
    const bool leads = status && status->leader == node.id;
    if (json) {
      print_json(node, pid, leads, resident);
    } else {
      print_row(node.name + (leads ? " (leader)" : ""), node.host,
                node.port != 0 ? fmt::format("{}:{}", node.address, node.port) : "-",
                pid ? fmt::to_string(*pid) : "-", version_in_words(resident), node.dir.native());
    }
  }
  return {};
}

void describe(CommandLine& line) {
  auto json = std::make_shared<bool>();
  line.add("nodes", "List the nodes, with the processes of those that run on this machine",
           [json, &line](const Config& config) { return list_nodes(config, line.config_file(), *json); })
      .add_flag("--json", *json, "Print one JSON object a line");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
