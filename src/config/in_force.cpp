#include "config/in_force.h"

#include <algorithm>
#include <set>

#include "config/copied_folder.h"
#include "config/inquiry.h"
#include "config/live_keys.h"
#include "config/load.h"
#include "config/parse.h"
#include "core/wording.h"
#include "format/decision.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_keys_named = 5;

std::vector<Difference> compare(const KeyValues& in_force, const KeyValues& proposed) {
  std::set<std::string> keys;
  for (const KeyValues* values : {&in_force, &proposed}) {
    for (const auto& [key, value] : *values) {
      keys.insert(key);
    }
  }
  std::vector<Difference> differences;
  for (const std::string& key : keys) {
    const auto value_in = [&](const KeyValues& values) {
      return values.contains(key) ? values.at(key) : "none";
    };
    if (value_in(in_force) != value_in(proposed)) {
      differences.push_back({key, value_in(in_force), value_in(proposed)});
    }
  }
  return differences;
}

Result<LoadedConfig> load_from(HostCopy copy, const fs::path& file) {
  PLUCK_TRY(check_not_a_duplicate(copy, file));
  PLUCK_TRY(check_is_same_cluster(copy, file));
  PLUCK_TRY(check_not_taken_away(copy.origin, copy.config));
  return LoadedConfig{std::move(copy.config), true};
}

}  // namespace

Result<LoadedConfig> find_config(const fs::path& file) {
  const Result<std::string> text = read_config_file(file);
  if (std::optional<HostCopy> copy = trace_copy_in_force(file, text.value_or(""))) {
    return load_from(std::move(*copy), file);
  }
  PLUCK_TRY(text);
  Result<Config> config = parse_config(*text, file);
  PLUCK_TRY(config);
  if (std::optional<HostCopy> copy = copy_in_force(config->dir, file)) {
    return load_from(std::move(*copy), file);
  }
  PLUCK_TRY(check_copy_is_readable(config->dir, file));
  if (const std::optional<HostCopy> copy = latest_copy(config->dir, file)) {
    PLUCK_TRY(check_not_a_duplicate(*copy, file));
    config = parse_source({*text, copy->settled}, file);
    PLUCK_TRY(config);
    PLUCK_TRY(check_not_taken_away(copy->origin, *config));
    config->standing = copy->settled.empty() ? Standing::first_proposal : Standing::proposal;
    if (!copy->settled.empty() || !config->format) {
      config->format = std::max(config->format, copy->config.format);
    }
    if (!config->prescales.empty() && format_of(*config) < first_version_with_menu) {
      return bad_input(
          "{}: admission.prescales needs format {}, and the cluster has {}; raise cluster.format, or take "
          "that key out",
          file.native(), first_version_with_menu, format_of(*config));
    }
    return LoadedConfig{std::move(*config)};
  }
  // A new host, or a machine that only runs clients, cannot tell from the file what ports the nodes have
  // kept.
  const auto knows_past = [](const KnownConfiguration& known) {
    return known.standing != Standing::first_proposal;
  };
  if (const auto known = inquire(*config, inquiry_limit, knows_past); known && must_follow(*config, *known)) {
    config = config_from(*known, *config, file);
    PLUCK_TRY(config);
  } else if (known) {
    config->format = format_after(*known, *config);
  }
  return LoadedConfig{std::move(*config)};
}

Result<Config> load_config(const fs::path& file) {
  return find_config(file).map([](LoadedConfig loaded) { return std::move(loaded.config); });
}

Result<Config> config_from(const KnownConfiguration& known, const Config& own, const fs::path& file) {
  Result<Config> config = parse_source(known.source, file, own.dir);
  if (!config) {
    return failure("this program cannot read the cluster's configuration: {}", config.error().message);
  }
  config->standing = known.standing;
  config->format = format_after(known, own);
  return config;
}

FormatVersion format_after(const KnownConfiguration& known, const Config& own) {
  // A status may not show yet that the logged text has raised it.
  const FormatVersion told = std::max(known.format, format_in(known.source.text).value_or(0));
  return std::min(own.standing == Standing::in_force ? std::max(told, format_of(own)) : told, newest_version);
}

bool must_follow(const Config& own, const KnownConfiguration& known) {
  const bool knows_better = own.standing == Standing::first_proposal && known.standing != own.standing;
  return (known.is_logged || knows_better) && known.shape != shape_of(own);
}

/// Accepted triggers and dumps have been promised room within the quota.
bool Difference::is_live() const {
  const auto bytes_of = [](const std::string& quota) {
    return quota == "0" ? UINT64_MAX : std::stoull(quota);
  };
  return key == quota_key ? bytes_of(proposed) > bytes_of(in_force) : is_live_key(key);
}

bool have_one_plan(const Config& left, const Config& right, const fs::path& file) {
  if (checksum_of(left.source) == checksum_of(right.source)) {
    return true;
  }
  const Result<ParsedConfig> one = parse_values(left.source, file, left.dir);
  const Result<ParsedConfig> other = parse_values(right.source, file, left.dir);
  return one && other && shape_of(left) == shape_of(right) &&
         std::ranges::all_of(compare(one->values, other->values), is_live_key, &Difference::key);
}

Result<Proposal> read_proposal(const Config& in_force, const fs::path& file) {
  const Result<std::string> text = read_config_file(file);
  PLUCK_TRY(text);
  Result<ParsedConfig> proposed = parse_values({*text, in_force.source.places}, file, std::nullopt);
  PLUCK_TRY(proposed);
  const Result<ParsedConfig> present = parse_values(in_force.source, file, in_force.dir);
  PLUCK_TRY(present);
  proposed->config.format = std::max(proposed->config.format.value_or(0), format_of(in_force));
  return Proposal{std::move(proposed->config), compare(present->values, proposed->values)};
}

std::optional<std::string> describe_edits(const Config& own, const fs::path& file, bool ask_leader) {
  if (std::error_code ignored; fs::is_other(file, ignored)) {
    return std::nullopt;  // A pipe cannot be read again.
  }
  const std::optional<KnownConfiguration> logged = ask_leader ? logged_configuration(own) : std::nullopt;
  const Result<Proposal> proposal =
      read_proposal(logged ? config_from(*logged, own, file).value_or(own) : own, file);
  if (!proposal) {
    const std::string& mistake = proposal.error().message;
    return fmt::format("the file differs from the configuration in force, and cannot be used: {}",
                       mistake.substr(0, mistake.find('\n')));
  }
  if (proposal->differences.empty()) {
    return std::nullopt;
  }
  std::vector<std::string_view> keys;
  std::ranges::transform(proposal->differences, std::back_inserter(keys), &Difference::key);
  return fmt::format("{} differs from the configuration in force in {}; {} takes it into use", file.native(),
                     some_of(keys, max_keys_named),
                     std::ranges::all_of(proposal->differences, &Difference::is_live)
                         ? "`pluck apply`"
                         : "`pluck down` and then `pluck up`, on every host,");
}

}  // namespace pluck
