// pluck apply
#include "check/format_change.h"
#include "cli/command_line.h"
#include "client/client.h"
#include "client/lockout.h"
#include "config/host_copy.h"
#include "config/in_force.h"
#include "config/inquiry.h"
#include "config/parse.h"
#include "core/wording.h"
#include "launch/own_state.h"
#include "logbook/logbook_calls.h"
#include "output/json.h"

namespace pluck {
namespace {

constexpr size_t max_keys_named = 8;

struct ApplyOptions {
  bool dry_run = false;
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
               difference.is_live() ? "" : " (needs a restart)");
  }
}

Result<> check_all_live(const std::vector<Difference>& differences) {
  std::vector<std::string_view> keys;
  for (const Difference& difference : differences) {
    if (!difference.is_live()) {
      keys.push_back(difference.key);
    }
  }
  if (keys.empty()) {
    return {};
  }
  return failure(
      "nothing was applied, since a change of {} needs a restart: `pluck down` and then `pluck up`, on "
      "every host",
      some_of(keys, max_keys_named));
}

/// The leader takes the selection from the log, so a copy that is left as it was does no harm.
void update_copy(Config config, const std::filesystem::path& file) {
  config.standing = Standing::in_force;
  if (copy_in_force(config.dir, file)) {
    store_copy(config, file).map_error([](const Error& error) {
      fmt::print(stderr, "pluck: {}\n", error.message);
    });
  }
}

void tell_of_format(FormatVersion before, FormatVersion after) {
  if (after == before) {
    fmt::print(stderr, "Applied. The cluster's format stays {}.\n", after);
  } else {
    fmt::print(stderr,
               "Applied. The log has format {} from now on. Each host's nodes speak it after the host's next "
               "`pluck down` and `pluck up`.\n",
               after);
  }
}

Result<> apply_file(const Config& own, const std::filesystem::path& file, ApplyOptions options) {
  // A mistake in the file is told at once, and not after a wait for the leader.
  PLUCK_TRY(read_proposal(own, file));
  PLUCK_TRY(options.dry_run || !copy_in_force(own.dir, file) ? Result<>() : take_charge(own, file));
  std::optional<KnownConfiguration> logged = logged_configuration(own);
  if (!logged) {
    PLUCK_TRY(check_admitted(own));
    logged = relayed_configuration(own, 10s);
  }
  if (!logged) {
    return failure(
        "no leader has answered; see `pluck status`. After `pluck down`, `pluck up` takes the file into "
        "use.");
  }
  const Result<Config> in_force = config_from(*logged, own, file);
  PLUCK_TRY(in_force);
  const Result<Proposal> proposal = read_proposal(*in_force, file);
  PLUCK_TRY(proposal);
  for (const Difference& difference : proposal->differences) {
    print(difference, options.json);
  }
  PLUCK_TRY(check_all_live(proposal->differences));
  const bool changes_format = std::ranges::any_of(proposal->differences, &Difference::is_format);
  if (const auto asked = format_in(proposal->config.source.text); asked && changes_format) {
    PLUCK_TRY(check_format_change(*in_force, *asked));
  }
  if (proposal->differences.empty()) {
    fmt::print(stderr, "The file does not differ from the configuration in force.\n");
    if (!options.dry_run) {
      enter_command(*in_force, "apply: nothing changed, since the file was in force already");
    }
  } else if (!options.dry_run) {
    const auto client = Client::connect(*in_force);
    PLUCK_TRY(client);
    PLUCK_TRY((*client)->command(Reconfigure{checksum_of(logged->source), configured_by(proposal->config)}));
    update_copy(proposal->config, file);
    if (!changes_format || proposal->differences.size() > 1) {
      fmt::print(stderr, "Applied. It holds from the next `pluck run start` or `pluck run roll`.\n");
    }
    if (changes_format) {
      tell_of_format(format_of(*in_force), format_of(proposal->config));
    }
  }
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<ApplyOptions>();
  CLI::App& command = line.add(
      "apply", "Show how the file differs from the configuration in force, and take it into use",
      [options, &line](const Config& config) { return apply_file(config, line.config_file(), *options); });
  command.add_flag("--dry-run", options->dry_run, "Only show the differences");
  command.add_flag("--json", options->json, "Print one JSON object for each difference");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
