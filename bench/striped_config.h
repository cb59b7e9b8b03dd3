#pragma once

#include "config/load.h"
#include "config/profiles.h"

namespace pluck {

/// `full`, striped, with so many modules for each readout host. Each of those has a builder and a storage
/// node too, unless there are `apart` of each on machines of their own.
inline Config striped_config(uint32_t hosts, uint32_t apart = 0, uint32_t modules_per_host = 1) {
  Profile profile = *find_profile("wide");
  profile.detector = find_profile("full")->detector;
  profile.readouts = hosts;
  profile.detector.modules = hosts * modules_per_host;
  Config config = parse_config(config_text(profile), "pluck.toml").value();
  config.buffer = 10s;
  config.hold = 3s;
  config.layout = LinkLayout::striped;
  config.nodes.clear();
  const auto add = [&](Role role, uint32_t count, bool is_apart) {
    for (uint32_t index = 0; index < count; ++index) {
      const NodeId id{static_cast<uint32_t>(config.nodes.size())};
      const std::string host = fmt::format("{:03}", is_apart ? id.value : index);
      config.nodes.push_back({.id = id, .role = role, .index = index, .host = host});
    }
  };
  add(Role::readout, hosts, false);
  add(Role::trigger, 1, true);
  add(Role::builder, apart > 0 ? apart : hosts, apart > 0);
  add(Role::storage, apart > 0 ? apart : hosts, apart > 0);
  return config;
}

}  // namespace pluck
