// pluck apply
#include <thread>

#include "check/change_checks.h"
#include "check/stage_checks.h"
#include "cli/command_line.h"
#include "cli/restart.h"
#include "client/client.h"
#include "config/host_copy.h"
#include "config/live_keys.h"
#include "core/wording.h"
#include "launch/census.h"
#include "launch/copy_keeping.h"
#include "launch/own_state.h"
#include "launch/process.h"
#include "logbook/logbook_calls.h"
#include "output/json.h"

namespace pluck {
namespace {

struct ApplyOptions {
  bool dry_run = false;
  bool no_restart = false;
  bool json = false;
};

void print(const Difference& difference, bool json) {
  if (json) {
    fmt::print("{}\n", json_text(nlohmann::ordered_json{{"key", difference.key},
                                                        {"in_force", difference.in_force},
                                                        {"file", difference.proposed},
                                                        {"needs_restart", !difference.is_live()}}));
  } else {
    fmt::print("{}: {:.200} -> {:.200}{}\n", difference.key, difference.in_force, difference.proposed,
               difference.is_live() ? "" : " (needs `pluck down`)");
  }
}

/// The supervisor would fetch it from the leader within seconds, so a failure does no harm.
void update_copy(Config config, const std::filesystem::path& file) {
  config.standing = Standing::in_force;
  if (copy_in_force(config.dir, file)) {
    store_copy(config, file).map_error([](const Error& error) {
      fmt::print(stderr, "pluck: {}\n", error.message);
    });
  }
}

void tell_of_change(const Config& before, const Proposal& proposal) {
  std::string text = "Applied.";
  if (std::ranges::any_of(proposal.differences, &Difference::is_selection)) {
    text += " The selection holds from the next `pluck run start` or `pluck run roll`.";
  }
  if (format_of(proposal.config) != format_of(before)) {
    text += fmt::format(" The log has format {} from now on.", format_of(proposal.config));
  } else if (std::ranges::count(proposal.differences, format_key, &Difference::key) > 0) {
    text += fmt::format(" The cluster's format stays {}.", format_of(before));
  }
  fmt::print(stderr, "{}\n", text);
}

void tell_of_next_steps(const Config& before, const Config& after) {
  std::ignore = Client::connect(before).and_then(&Client::head).map([&](const Head& head) {
    for (const std::string& step : steps_after(before, after, head.state)) {
      fmt::print(stderr, "{}\n", step);
    }
  });
}

/// Supervisors start them once they have the new copy. A restart passes over those that stay silent.
void await_new_nodes(const Config& before, const Config& after) {
  const auto is_new = [&](const Node& node) { return node.id.value >= before.nodes.size(); };
  const Result<std::unique_ptr<Client>> client = Client::connect(after);
  const auto all_answer = [&] {
    const Result<ClusterStatus> status = (*client)->poll(StatusDetail::brief, is_new);
    return !status || std::ranges::all_of(after.nodes, [&](const Node& node) {
      return !is_new(node) || status->reports.at(node.id.value);
    });
  };
  if (client && after.nodes.size() > before.nodes.size()) {
    wait_until(all_answer, 2 * follow_interval);
  }
}

/// Also those that have no stale node. A supervisor of release 972fa891 that found an earlier copy, as in a
/// roll-back, would end the link processes (C6).
Result<> await_copies(const Config& in_force, const std::filesystem::path& file) {
  const Result<ClusterStatus> status = Client::connect(in_force).and_then(&Client::status);
  PLUCK_TRY(status);
  const Result<std::unique_ptr<Census>> census = Census::create(in_force, in_force, file);
  PLUCK_TRY(census);
  const Checksum wanted = checksum_of(in_force.source);
  const auto has_it = [&](const auto& entry) {
    return entry.second.is_of_last_release || entry.second.copy == wanted;
  };
  const Instant deadline = std::chrono::steady_clock::now() + 2 * follow_interval;
  Residents behind = (*census)->take(*status);
  for (std::erase_if(behind, has_it); !behind.empty(); std::erase_if(behind, has_it)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return failure("host {0} has not taken up the file yet; see logs/supervisor-{0}.log there",
                     in_force.node(behind.begin()->first).host);
    }
    std::this_thread::sleep_for(200ms);
    behind = (*census)->take([&](const Node& node) { return behind.contains(node.id); });
  }
  return {};
}

Result<> take_into_use(const Config& in_force, const std::filesystem::path& file, ApplyOptions options) {
  if (options.no_restart) {
    fmt::print(stderr, "Nodes keep their settings until `pluck restart`.\n");
    return {};
  }
  const Result<size_t> count = restart_stale_nodes(
      in_force, {.config_file = file, .is_for_settings = true, .on_restart = tell_of_restart});
  if (!count) {
    return failure(
        "the file is in force, but not all nodes have it yet: {}\n`pluck restart` goes on from here.",
        count.error().message);
  }
  configuration_in_force(in_force, file)
      .and_then([&](const Config& present) { return await_copies(present, file); })
      .map_error([](const Error& error) { fmt::print(stderr, "pluck: {}\n", error.message); });
  if (*count > 0) {
    fmt::print(stderr, "Restarted {}. The settings are in use.\n", counted(*count, "node"));
  }
  return {};
}

Result<> apply_file(const Config& own, const std::filesystem::path& file, ApplyOptions options) {
  // A mistake in the file is told at once, and not after a wait for the leader.
  PLUCK_TRY(read_proposal(own, file));
  PLUCK_TRY(options.dry_run || !copy_in_force(own.dir, file) ? Result<>() : take_charge(own, file));
  const Result<Config> in_force = configuration_in_force(own, file);
  PLUCK_TRY(in_force);
  const Result<Proposal> proposal = read_proposal(*in_force, file);
  PLUCK_TRY(proposal);
  for (const auto& differences : {proposal->differences, moved_links(*in_force, proposal->config)}) {
    for (const Difference& difference : differences) {
      print(difference, options.json);
    }
  }
  std::fflush(stdout);
  PLUCK_TRY(check_change(*in_force, *proposal, file));
  if (proposal->differences.empty()) {
    fmt::print(stderr, "The file does not differ from the configuration in force.\n");
  }
  if (options.dry_run) {
    return {};
  }
  if (proposal->differences.empty()) {
    enter_command(*in_force, "apply: nothing changed, since the file was in force already");
    // An earlier one may have been cut short.
    return options.no_restart ? Result<>() : take_into_use(*in_force, file, options);
  }
  PLUCK_TRY(Client::connect(*in_force).and_then([&](const auto& client) {
    return client->command(Reconfigure{checksum_of(in_force->source), configured_by(proposal->config)});
  }));
  update_copy(proposal->config, file);
  tell_of_change(*in_force, *proposal);
  if (std::ranges::all_of(proposal->differences, &Difference::is_selection)) {
    return {};
  }
  await_new_nodes(*in_force, proposal->config);
  Result<> in_use = take_into_use(*in_force, file, options);
  if (std::ranges::any_of(proposal->differences, is_of_stage)) {
    tell_of_next_steps(*in_force, proposal->config);
  }
  return in_use;
}

void describe(CommandLine& line) {
  auto options = std::make_shared<ApplyOptions>();
  CLI::App& command = line.add(
      "apply", "Show how the file differs from the configuration in force, and take it into use",
      [options, &line](const Config& config) { return apply_file(config, line.config_file(), *options); });
  command.add_flag("--dry-run", options->dry_run, "Only show the differences");
  command.add_flag("--no-restart", options->no_restart, "Leave the stale nodes to a later `pluck restart`");
  command.add_flag("--json", options->json, "Print one JSON object for each difference");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
