// Ready-made detectors, for `pluck init` and the benchmarks.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Copy one and change its fields to vary it.
struct Profile {
  std::string_view name;
  std::string_view purpose;
  Geometry detector;
  Duration buffer{};
  uint32_t readouts = 0;
  uint32_t builders = 0;
  uint32_t storage = 0;
  std::optional<Duration> hold;
  LinkLayout layout = LinkLayout::by_module;
  /// Whether each readout node has a host of its own, with a builder and a storage node, beside three control
  /// hosts. Otherwise all nodes run on this machine.
  bool has_hosts = false;
  uint32_t racks = 1;  ///< They have equal numbers of those hosts.
  uint16_t base_port = 7000;
  uint32_t seed = 1;
};

/// demo, wide, deep, full and array.
std::span<const Profile> profiles();
Result<Profile> find_profile(std::string_view name);

/// A commented configuration file that keeps its data in the folder "state" beside it.
std::string config_text(const Profile& profile, const std::optional<WaveformFile>& waveform = {});
/// The same, but reads the waveform for its checksum, unless the path is empty.
Result<std::string> config_text_replaying(const Profile& profile, const std::filesystem::path& waveform);

}  // namespace pluck
