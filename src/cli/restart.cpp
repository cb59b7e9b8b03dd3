// pluck restart
#include "cli/restart.h"

#include "cli/command_line.h"
#include "client/client.h"
#include "core/wording.h"
#include "launch/host.h"
#include "launch/process_lock.h"
#include "launch/successor.h"
#include "output/json.h"

namespace pluck {
namespace {

struct Arguments {
  bool here = false;
  bool json = false;
  double timeout_s = seconds(RestartOptions{}.limit);
  bool has_timeout = false;
};

void print_json(const Node& node, const std::string& version, Duration took) {
  const nlohmann::ordered_json line{
      {"name", node.name}, {"host", node.host}, {"version", version}, {"took_s", seconds(took)}};
  fmt::print("{}\n", json_text(line));
  std::fflush(stdout);
}

/// After an upgrade, nodes are not stale before their supervisor has been replaced.
void tell_of_replaced_supervisor(const Host& host) {
  const std::optional<pid_t> supervisor = living_lock_holder(lock_file(host.config(), host.supervisor()));
  if (supervisor && is_replaced(*supervisor)) {
    fmt::print(stderr,
               "Another version is installed at {}. To change to it, run `pluck up --detach` first.\n",
               program_path_of(*supervisor).native());
  }
}

Result<> restart(const Config& config, const CommandLine& line, const Arguments& arguments) {
  const Result<Host> host = Host::find(config, line.host());
  PLUCK_TRY(arguments.here ? host.map([](const Host& /*found*/) {}) : Result<>());
  PLUCK_TRY(Client::connect(config).and_then(&Client::check_is_up));
  const Result<size_t> count =
      restart_stale_nodes(config, {.config_file = line.config_file(),
                                   .host = arguments.here ? std::optional(host->name()) : std::nullopt,
                                   .limit = from_seconds(arguments.timeout_s),
                                   .outlasts_dumps = !arguments.has_timeout,
                                   .on_restart = arguments.json ? print_json : tell_of_restart});
  PLUCK_TRY(count);
  fmt::print(stderr, "{}\n",
             *count == 0 ? "No node is stale." : "Restarted " + counted(*count, "node") + ".");
  if (host) {
    tell_of_replaced_supervisor(*host);
  }
  return {};
}

void describe(CommandLine& line) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      line.add("restart", "Restart the stale nodes one at a time, while the run goes on",
               [arguments, &line](const Config& config) { return restart(config, line, *arguments); });
  command.add_flag("--here", arguments->here, "Only those of this host, which may be of release 972fa891");
  command
      .add_option("--timeout", arguments->timeout_s,
                  "Seconds to wait for each node's turn, and then for it to be ready")
      ->each([arguments](const std::string& /*value*/) { arguments->has_timeout = true; })
      ->check(within(1, 1e6))
      ->capture_default_str();
  command.add_flag("--json", arguments->json, "Print one JSON object for each node that is restarted");
}

const Registration registration(describe);

}  // namespace

void tell_of_restart(const Node& node, const std::string& version, Duration took) {
  fmt::print(stderr, "{} on host {} is back after {:.1f} s, with version {}.\n", node.name, node.host,
             seconds(took), version);
}

}  // namespace pluck
