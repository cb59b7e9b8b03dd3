#include "config/live_keys.h"

#include <algorithm>
#include <set>

#include "config/parse.h"
#include "format/configuration.h"

namespace pluck {
namespace {

constexpr uint32_t roles(std::same_as<Role> auto... role) {
  return (0U | ... | (1U << static_cast<uint32_t>(role)));
}

struct LiveKeys {
  std::string_view prefix;
  uint32_t readers = 0;
};

/// The first that matches counts. Leaders take the selection and the installed modules from the log.
constexpr std::array live_keys{
    LiveKeys{"selection.", roles()},
    LiveKeys{installed_key, roles()},
    LiveKeys{spare_key, roles(Role::monitor)},
    LiveKeys{"admission.prescales.", roles()},
    LiveKeys{"admission.dump_s", roles(Role::monitor)},
    LiveKeys{"admission.", roles(Role::trigger)},
    LiveKeys{"archive.same_filesystem", roles(Role::archiver)},
    LiveKeys{"archive.volume_s", roles(Role::trigger)},
    LiveKeys{"cluster.credit_bytes", roles(Role::builder, Role::monitor)},
    LiveKeys{"cluster.same_disk", roles()},
    LiveKeys{format_key, ~roles(Role::link)},
    LiveKeys{quota_key, roles(Role::storage, Role::trigger)},
    LiveKeys{"hits.", roles(Role::finder, Role::monitor)},
    LiveKeys{"self_trigger.", roles(Role::monitor)},  // The others have it from the log.
};

const LiveKeys* find_live(std::string_view key) {
  const auto* found =
      std::ranges::find_if(live_keys, [&](const LiveKeys& some) { return key.starts_with(some.prefix); });
  return found != live_keys.end() ? found : nullptr;
}

}  // namespace

bool is_live_key(std::string_view key) {
  return find_live(key) != nullptr;
}

bool is_read_by(std::string_view key, Role role) {
  return is_live_key(key) && (find_live(key)->readers & roles(role)) != 0;
}

std::vector<Setting> settings_of(const Config& config, const std::filesystem::path& file) {
  const auto sum_of = [](std::string_view text) { return checksum(std::as_bytes(std::span(text))); };
  std::string placement;
  for (const Node& node : config.planned_nodes()) {
    placement += fmt::format("{} {} {} {}\n", node.host, node.address, node.port, node.rack);
  }
  std::vector<Setting> settings{{std::string(format_key), Checksum{format_of(config)}},
                                {"the [[host]] tables", sum_of(placement)}};
  const ParsedConfig parsed = parse_values(config.source, file, config.dir).value_or(ParsedConfig{});
  for (const auto& [key, value] : parsed.values) {
    const bool is_of_a_host = key == "cluster.dir" || key.find('.') > key.find(' ');
    if (!is_of_a_host && key != format_key) {
      settings.push_back({key, sum_of(value)});
    }
  }
  return settings;
}

FormatVersion format_among(std::span<const Setting> settings) {
  const auto found = std::ranges::find(settings, format_key, &Setting::key);
  return found != settings.end() ? static_cast<FormatVersion>(found->value) : oldest_spoken_version;
}

std::vector<std::string> differing_keys(std::span<const Setting> left, std::span<const Setting> right) {
  std::set<std::string> keys;
  for (const auto& [one, other] : {std::pair(left, right), {right, left}}) {
    for (const Setting& setting : one) {
      if (std::ranges::find(other, setting) == other.end()) {
        keys.insert(setting.key);
      }
    }
  }
  return {keys.begin(), keys.end()};
}

std::vector<std::string> stale_keys(Role role, std::span<const Setting> started,
                                    std::span<const Setting> wanted) {
  std::vector<std::string> keys = differing_keys(started, wanted);
  std::erase_if(keys, [&](const std::string& key) { return !is_read_by(key, role); });
  return keys;
}

}  // namespace pluck
