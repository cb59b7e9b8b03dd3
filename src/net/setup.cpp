#include "net/setup.h"

namespace pluck {
namespace {

template <class T>
Setting setting(std::string key, const T& value) {
  return {std::move(key), checksum(encode(value, stored_version).view())};
}

std::string placement_of(const Config& config) {
  std::string text;
  for (const Node& node : config.nodes) {
    text += fmt::format("{} {} {}\n", node.host, node.address, node.port);
  }
  return text;
}

}  // namespace

std::vector<Setting> shared_settings(const Config& config) {
  return {setting("detector.link_wait_s", config.link_wait),
          setting("cluster.credit_bytes", config.credit_bytes),
          setting("cluster.storage_quota_bytes", config.storage_quota_bytes),
          setting("selection.weights", config.selection.weights),
          setting("selection.min_charge", config.selection.min_charge),
          setting("selection.seed", config.selection.seed),
          setting("admission.max_wait_s", config.max_wait),
          setting("admission.shares", config.shares),
          setting("simulation.seed", config.simulation.seed),
          setting("simulation.tracks_hz", config.simulation.tracks_hz),
          setting("links.source", config.links.source),
          setting("the [[host]] tables", placement_of(config))};
}

Setting newest_format_setting() {
  return {"the program's newest format", Checksum{newest_version}};
}

FormatVersion newest_format_of(const Setup& setup) {
  constexpr FormatVersion last_that_does_not_tell = 5;
  const auto told = std::ranges::find(setup.settings, newest_format_setting().key, &Setting::key);
  return told != setup.settings.end() ? static_cast<FormatVersion>(told->value) : last_that_does_not_tell;
}

}  // namespace pluck
