// From a configuration's text to a Config. Most programs want load_config() instead.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "core/config.h"
#include "core/result.h"
#include "format/version.h"

namespace pluck {

/// The value of each key, written or by default, and where each node runs.
using KeyValues = std::map<std::string, std::string>;

struct ParsedConfig {
  Config config;
  KeyValues values;
};

/// The keys of [admission] that a leader takes from the log.
struct MenuSettings {
  std::vector<TypePrescale> prescales;
  Duration dump_length{};
};

Result<std::string> read_config_file(const std::filesystem::path& file);

/// Nodes keep the numbers and ports of `source.places` where they can. `dir` overrides cluster.dir, which
/// each machine has for itself.
Result<ParsedConfig> parse_values(const ConfigSource& source, const std::filesystem::path& file,
                                  const std::optional<std::filesystem::path>& dir);
/// For a file that was in force once, and whose other keys may mean nothing on this machine.
Result<Duration> clock_offset_in(std::string_view text);
/// Its cluster.format, if it has one that this program knows.
std::optional<FormatVersion> format_in(std::string_view text);
/// What its detector.installed leaves out of so many modules. Nothing if that has a mistake.
std::optional<ModuleSet> uninstalled_in(std::string_view text, const Geometry& detector);
/// For a text that differs from that of `own` only in live keys. If it has a mistake, `own` counts.
MenuSettings menu_in(std::string_view text, const Config& own);
Result<Config> parse_source(const ConfigSource& source, const std::filesystem::path& file,
                            const std::optional<std::filesystem::path>& dir = std::nullopt);

/// `alike` may differ from the text in live keys. Nothing if the table is wrong.
std::optional<SelfTriggerSettings> self_trigger_in(std::string_view text, const Config& alike);

}  // namespace pluck
