// A cluster's configuration, checked and with all defaults filled in. src/config reads it from a file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/bytes.h"
#include "core/geometry.h"
#include "core/self_trigger_settings.h"
#include "core/units.h"

namespace pluck {

enum class Role : uint8_t {
  link,
  readout,
  trigger,
  etcd,
  builder,
  storage,
  monitor,
  archiver,
  finder,
  self_trigger
};
/// Finders and self-triggers have no NodePlace, so their roles are never stored or sent.
constexpr Role last_of(Role /*type*/) {
  return Role::archiver;
}
std::string_view name_of(Role role);

struct Node {
  NodeId id;
  Role role = Role::link;
  uint32_t index = 0;   ///< Its number within its role. link-N writes the rings that readout-N reads.
  std::string name;     ///< Such as "storage-2".
  std::string host;     ///< The name of its machine in the configuration.
  std::string address;  ///< Where it listens and is reached.
  /// An etcd node also has port + 1 (etcd's clients) and port + 2 (etcd's peers), and a monitor port + 1 (the
  /// web page).
  uint16_t port = 0;
  std::filesystem::path dir;
  std::string rack;       ///< Hosts that may fail together have the same. Empty if its host has none.
  bool is_spare = false;  ///< It may be absent, and is left out while the log has no use for it.
};

/// How many ports a node has, counting up from Node::port.
constexpr uint32_t ports_of(Role role) {
  switch (role) {
    case Role::link:
      return 0;
    case Role::etcd:
      return 3;
    case Role::monitor:
      return 2;
    default:
      return 1;
  }
}

/// How links are dealt to readout nodes.
enum class LinkLayout : uint8_t {
  by_module,  ///< In blocks of consecutive links.
  striped     ///< Link L goes to node L modulo the number of nodes.
};
constexpr LinkLayout last_of(LinkLayout /*type*/) {
  return LinkLayout::striped;
}
/// The index of the readout node that serves a link, if there are so many of them.
uint32_t deal(LinkId link, const Geometry& detector, LinkLayout layout, uint64_t readouts);

/// What selection depends on, apart from the decision and the geometry. Each run logs its own.
struct SelectionSettings {
  std::vector<uint32_t> weights;  ///< One for each module, for random draws.
  int64_t min_charge = 0;
  uint64_t seed = 0;
};

/// A trigger type with a part of the backlog that other types cannot use.
struct TypeShare {
  std::string type;
  double share = 0;
};

/// Of this trigger type, one decision in `factor` is taken.
struct TypePrescale {
  std::string type;
  uint32_t factor = 1;

  friend bool operator==(const TypePrescale&, const TypePrescale&) = default;
};

/// A fault that simulated links inject.
struct LinkFault {
  enum class Kind : uint8_t {
    drop,       ///< The frames of `length` are skipped.
    stall,      ///< Nothing is written for `length`; then the link goes on from the present.
    clock_jump  ///< The link's clock is off by `offset` for `length`.
  };
  Kind kind = Kind::drop;
  LinkId link;
  Duration start{};  ///< Since the link process started.
  Duration length{};
  Duration every{};  ///< The period of repeats, or zero for none.
  Duration offset{};
};

struct WaveformFile {
  std::filesystem::path path;
  Checksum checksum{};
};

struct Simulation {
  uint32_t seed = 1;
  /// Particle tracks a second, whose pulses the links add to their samples.
  uint32_t tracks_hz = 0;
  std::vector<LinkFault> faults;
  std::optional<WaveformFile> waveform;  ///< Replayed in place of noise.

  std::optional<Checksum> waveform_checksum() const {
    return waveform ? std::optional(waveform->checksum) : std::nullopt;
  }
};

/// Where the links' samples come from.
struct LinkSettings {
  enum class Source : uint8_t {
    simulated,
    udp,      ///< Link nodes receive them.
    external  ///< Other programs write the rings, and link nodes do not run.
  };
  enum class Listen : uint8_t { loopback, host, any };
  Source source = Source::simulated;
  Listen listen = Listen::loopback;
  /// How long a UDP receiver waits for a packet that others have overtaken.
  Duration reorder = 20ms;
  /// Detector time less the hosts' time, such as 37 s for links on TAI.
  Duration clock_offset{};

  bool are_simulated() const { return source == Source::simulated; }
};

/// The part of a node's placement that depends on the cluster's past, and not on the file alone.
struct NodePlace {
  Role role = Role::link;
  uint32_t index = 0;
  std::string host;
  std::string disk;          ///< The folder that the host's table gives for it, as written, if it gives one.
  uint32_t port_offset = 0;  ///< From cluster.base_port.
};

/// What a Config is made from, in a form that means the same on every host.
struct ConfigSource {
  std::string text;
  std::vector<NodePlace> places;  ///< Link nodes have none.
};

enum class Standing : uint8_t {
  first_proposal,  ///< Taken from the file by a host that knows nothing of the cluster's past.
  proposal,        ///< Taken from the file after `pluck down`. The first leader logs it.
  in_force         ///< A leader has been seen to work with it.
};
constexpr Standing last_of(Standing /*type*/) {
  return Standing::in_force;
}

/// Where closed volumes go by themselves.
struct ArchiveSettings {
  std::vector<std::filesystem::path> dirs;  ///< Two, or none if nothing is archived unasked.
  bool same_filesystem = false;
  Duration volume_length = 10min;  ///< The longest that a volume is open.

  bool is_on() const { return !dirs.empty(); }
};

struct LinkChannel {
  LinkId link;
  uint32_t channel = 0;

  friend auto operator<=>(const LinkChannel&, const LinkChannel&) = default;
};

/// What the finders look for.
struct HitSettings {
  /// A sample that is further than this from its channel's pedestal is part of a hit. 0 if no finders run.
  uint32_t threshold = 0;
  uint32_t max_rate_hz = 0;         ///< A channel with more hits screams, and is masked.
  std::vector<LinkChannel> masked;  ///< Whatever they do. Ascending.
  double times_noise = 0;  ///< If so many times a channel's noise is more than `threshold`, that is its own.

  bool is_on() const { return threshold != 0; }
};

struct Config {
  Geometry detector;
  /// What `detector.installed` leaves out. A run has its own, in RunSettings.
  ModuleSet uninstalled;
  /// At least this much of each link is always readable.
  Duration buffer{};
  /// How much of each link can be kept for unsaved triggers once the ring overwrites it. Also the longest
  /// window.
  Duration hold{};
  /// A link that writes nothing for this long has stalled, and records stop waiting for it.
  Duration link_wait = 2s;

  SelectionSettings selection;
  /// A trigger is refused if the backlog ahead of it would take longer than this.
  Duration max_wait = 2s;
  std::vector<TypeShare> shares;
  std::vector<TypePrescale> prescales;  ///< Ascending by type. Leaders take them from the log.
  /// An alarm stands while a dump of the whole detector that is this long would be refused.
  Duration expected_dump{};

  /// The most bytes that one builder has asked for and not yet received, or 0 to fit it to the network.
  uint64_t credit_bytes = 0;
  /// The most that one storage node stores, or 0 for what its disk holds.
  uint64_t storage_quota_bytes = 0;
  /// Whether all storage nodes may share one disk although the links are real.
  bool same_disk = false;
  /// The cluster's format, by the file or as this host has known it. Nothing for a new cluster.
  std::optional<uint32_t> format;

  std::filesystem::path dir;
  LinkLayout layout = LinkLayout::by_module;
  Simulation simulation;
  LinkSettings links;
  ArchiveSettings archive;
  HitSettings hits;
  SelfTriggerSettings self_trigger;
  /// Grouped by role, in the order of Role, and by index within a role.
  std::vector<Node> nodes;
  ConfigSource source;
  Standing standing = Standing::first_proposal;

  /// The length of a ring: `buffer`, and a margin in which claimed samples move to the hold area.
  Duration ring_length() const { return buffer + std::max<Duration>(buffer / 16, 500ms); }

  /// How far a link, or a readout host's clock, may be behind a window and still be waited for. It covers a
  /// window that is announced as far ahead as it may be.
  Duration longest_lag() const { return std::max<Duration>({buffer, link_wait, 11s}); }

  const Node& node(NodeId id) const { return nodes.at(id.value); }
  std::span<const Node> nodes_of(Role role) const;
  /// Those that all hosts must agree on: all but the finders and self-triggers, which come and go with a
  /// setting.
  std::span<const Node> planned_nodes() const;
  std::optional<NodeId> find_node(std::string_view name) const;

  /// The index of the readout node that serves a link.
  uint32_t readout_of(LinkId link) const;
  std::vector<LinkId> links_of_readout(uint32_t readout) const;
};

/// Detector time by this host's clock. A Machine asks its World instead.
inline DetectorTime detector_now(Duration clock_offset) {
  return std::chrono::system_clock::now() + clock_offset;
}

/// Where this cluster keeps, on each host, what outlives a process but not the host: rings, claims and etcd's
/// data.
std::filesystem::path shared_memory_dir(const Config& config);

/// Consecutive links of one module that one readout node serves.
struct LinkRun {
  uint32_t readout = 0;
  LinkRange links;
};

/// For each module, where its links are served.
std::vector<std::vector<LinkRun>> link_runs_by_module(const Config& config);

}  // namespace pluck
