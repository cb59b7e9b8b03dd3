#include "config/profiles.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "core/waveform.h"

namespace pluck {
namespace {

constexpr std::array all_profiles{
    Profile{
        "demo", "all 1,500 links, slowed to fit 2 cores and 8 GB", {150, 10, 1, 10240ns}, 4s, 2, 2, 3, 3s},
    Profile{"wide", "trigger and fragment rate on one large machine", {150, 10, 1, 2560ns}, 10s, 10, 4, 3},
    Profile{"deep",
            "bytes on one large machine: 5 modules at the full rate",
            {5, 10, 64, 640ns},
            1500ms,
            5,
            4,
            3},
    Profile{"full",
            "the whole detector, on many hosts",
            {150, 10, 64, 640ns},
            10s,
            150,
            150,
            153,
            3s,
            LinkLayout::striped,
            true},
    Profile{"array",
            "600 modules, on 200 hosts in ten racks",
            {600, 10, 64, 640ns},
            10s,
            200,
            200,
            203,
            std::nullopt,
            LinkLayout::striped,
            true,
            10},
};

constexpr std::string_view pattern = R"(# Pluck's "{name}" profile: {purpose}.
# Keys that are commented out are optional. docs/reference/configuration.md describes them all.

[detector]
modules = {modules}
links_per_module = {links_per_module}
# A sample is one 16-bit value for each channel, so each link carries {link_rate:.3g} MB/s.
channels = {channels}
sample_period_ns = {period}
# At least this much of each link is always readable.
buffer_s = {buffer}
# How much more of each link can be kept for triggers that are not saved yet. Also the longest window.
{hold}
# A link that is silent for this long has stalled, and records stop waiting for it.
# link_wait_s = 2
# The modules that exist so far. See docs/operate/growing.md.
# installed = "0-4"

[cluster]
# Relative to this file. It holds a folder for each node, the logs and the credentials.
dir = "state"
# Ports count up from here.
base_port = {base_port}
{counts}# "by_module" gives each readout node a block of links, and "striped" deals them out in turn.
{layout}
# The most that each storage node keeps; 0 is what its disk holds.
# storage_quota_bytes = 0
# Whether both copies of real links' records may lie on one disk, as on a test stand.
# same_disk = false
# Hosts and nodes that may be absent, and can join within a run. See docs/operate/growing.md.
# spare = []

[selection]
# The activity selector ignores hits with less charge.
# min_charge = 0

[admission]
# A trigger is refused as busy if the backlog ahead of it would take longer than this.
# max_wait_s = 2
# Parts of the backlog and of the disks that only triggers of one type may use. See docs/operate/menu.md.
# shares = {{ beam = 0.2 }}
# Of these types, only one decision in so many is taken.
# prescales = {{ noisy = 100 }}
# Triggers leave the room for a dump of this length. The default is 100, or 0 with simulated links.
# dump_s = 100

# Two folders on different disks, to which records move by themselves. See docs/operate/archive.md.
# [archive]
# dirs = ["/mnt/first/archive", "/mnt/second/archive"]

# Searches every sample for hits, which are so many counts from their pedestal. See docs/operate/hits.md.
# [hits]
# threshold = 60

[links]
# "udp" has the link nodes receive real links' packets. See docs/operate/links.md.
# source = "simulated"

[simulation]
seed = {seed}
# Particle tracks a second. `pluck tracks` prints a decision for each.
# tracks_hz = 0
{waveform}
{hosts})";

constexpr std::string_view example_hosts =
    R"(# Without [[host]] tables, every node runs on this machine and listens on loopback only. With them, the counts
# in [cluster] may be left out. See docs/operate/deployment.md.
#
# [[host]]
# name = "daq{1..3}"
# address = "10.0.0.{1..3}"
# triggers = 1
# etcd = 1
# storage = 1
)";

constexpr std::string_view hosts_pattern =
    R"(# Put your machines' names here. A name that does not resolve needs an `address`. See docs/operate/deployment.md.
# The control hosts' storage nodes keep the log, and the others keep the samples.
[[host]]
name = "control1"
{}triggers = 1
etcd = 1
storage = 1
monitor = 1

[[host]]
name = "control{{2..3}}"
{}triggers = 1
etcd = 1
storage = 1

# Each builder reads its own host's links, and stores the first copy there.
{})";

constexpr std::string_view rack_pattern = R"([[host]]
name = "daq{{{:03}..{:03}}}"
{}readouts = 1
builders = 1
storage = 1
)";

constexpr std::string_view counts_pattern =
    R"(# There are also 3 trigger nodes, 3 etcd members, a monitor, and a link process for each readout node.
readouts = {}
builders = {}
storage = {}
)";

/// A table for each rack. The control hosts are in the first three.
std::string host_tables(const Profile& profile) {
  const uint32_t each = profile.readouts / profile.racks;
  const auto key = [&](std::string_view name) {
    return profile.racks > 1 ? fmt::format("rack = \"{}\"\n", name) : "";
  };
  std::vector<std::string> racks;
  racks.reserve(profile.racks);
  for (uint32_t rack = 0; rack < profile.racks; ++rack) {
    racks.push_back(
        fmt::format(rack_pattern, rack * each + 1, (rack + 1) * each, key(fmt::format("r{}", rack + 1))));
  }
  return fmt::format(hosts_pattern, key("r1"), key("r{2..3}"), fmt::join(racks, "\n"));
}

std::string waveform_keys(const WaveformFile& waveform) {
  return fmt::format(
      "# The links replay this file. The readout hosts need it, and so does `pluck verify`.\n"
      "waveform = {:?}\nwaveform_checksum = \"{}\"\n",
      waveform.path.native(), checksum_text(waveform.checksum));
}

}  // namespace

std::span<const Profile> profiles() {
  return all_profiles;
}

Result<Profile> find_profile(std::string_view name) {
  const auto* found = std::ranges::find(all_profiles, name, &Profile::name);
  if (found == all_profiles.end()) {
    return bad_input("there is no profile \"{}\"; choose demo, wide, deep, full or array", name);
  }
  return *found;
}

std::string config_text(const Profile& profile, const std::optional<WaveformFile>& waveform) {
  using namespace fmt::literals;
  const Geometry& detector = profile.detector;
  const std::string hold = fmt::format("{}hold_s = {}", profile.hold ? "" : "# ",
                                       seconds(profile.hold.value_or(profile.buffer / 2)));
  const std::string counts =
      profile.has_hosts ? ""
                        : fmt::format(counts_pattern, profile.readouts, profile.builders, profile.storage);
  const std::string hosts = profile.has_hosts ? host_tables(profile) : std::string(example_hosts);
  return fmt::format(
      pattern, "name"_a = profile.name, "purpose"_a = profile.purpose, "modules"_a = detector.modules,
      "links_per_module"_a = detector.links_per_module, "channels"_a = detector.channels,
      "link_rate"_a = static_cast<double>(detector.sample_bytes()) / seconds(detector.sample_period) / 1e6,
      "period"_a = detector.sample_period.count(), "buffer"_a = seconds(profile.buffer), "hold"_a = hold,
      "base_port"_a = profile.base_port, "counts"_a = counts, "hosts"_a = hosts,
      "layout"_a =
          profile.layout == LinkLayout::striped ? R"(layout = "striped")" : R"(# layout = "by_module")",
      "seed"_a = profile.seed, "waveform"_a = waveform ? waveform_keys(*waveform) : "");
}

Result<std::string> config_text_replaying(const Profile& profile, const std::filesystem::path& waveform) {
  if (waveform.empty()) {
    return config_text(profile);
  }
  return describe_waveform(waveform, profile.detector).map([&](const WaveformFile& file) {
    return config_text(profile, file);
  });
}

}  // namespace pluck
