#include "config/load.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <limits>
#include <ranges>

#include "config/earlier_detector.h"
#include "config/hit_settings.h"
#include "config/limits.h"
#include "config/parse.h"
#include "config/placement.h"
#include "config/section.h"
#include "config/self_trigger_settings.h"
#include "config/spares.h"
#include "core/number_text.h"
#include "core/tracks.h"
#include "core/waveform.h"
#include "format/configuration.h"
#include "format/decision.h"
#include "format/link_packet.h"

namespace pluck {
namespace {

constexpr int64_t max_int64 = std::numeric_limits<int64_t>::max();
constexpr int64_t max_uint32 = std::numeric_limits<uint32_t>::max();
constexpr int64_t max_module_channels = max_module_frame_bytes / frame_samples / sizeof(uint16_t);
constexpr double default_hold_bytes = 2ULL << 30;
constexpr Duration year = 24h * 365;

double bytes_per_second(const Geometry& detector) {
  return static_cast<double>(detector.links() * detector.sample_bytes()) / seconds(detector.sample_period);
}

Duration default_hold(const Config& config) {
  const double fitting = default_hold_bytes / bytes_per_second(config.detector);
  const double length = std::clamp(fitting, seconds(config.buffer / 2), seconds(3 * config.buffer + 10s));
  return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(length));
}

ModuleSet read_uninstalled(Section& section, const Geometry& detector) {
  if (!section.has("installed")) {
    return {};
  }
  const Result<RangeSet<uint64_t>> numbers =
      parse_number_list(section.text("installed"), detector.modules - 1);
  if (!numbers) {
    section.refuse("installed",
                   fmt::format("must name modules as in \"0-14,30\": {}", numbers.error().message));
    return {};
  }
  ModuleSet installed;
  for (const auto [begin, end] : numbers->ranges) {
    installed.add({ModuleId(begin), ModuleId(end)});
  }
  return detector.modules_but(installed);
}

void read_detector(Section& section, Config& config) {
  Geometry& detector = config.detector;
  detector.modules = section.integer("modules", {1, max_modules});
  detector.links_per_module = section.integer("links_per_module", {1, max_module_channels});
  detector.channels = section.integer("channels", {1, max_module_channels});
  detector.sample_period = Duration{section.integer("sample_period_ns", {1, max_sample_period.count()})};
  config.buffer = section.duration("buffer_s", {10ms, max_buffer});
  config.hold = section.duration("hold_s", {10ms, max_hold}, default_hold(config));
  config.link_wait = section.duration("link_wait_s", {10ms, 1h}, config.link_wait);
}

void check_detector(Section& section, const Config& config) {
  const Geometry& detector = config.detector;
  if (detector.links() > max_links) {
    section.refuse("links_per_module",
                   fmt::format("makes {} links in all, and the limit is {}", detector.links(), max_links));
  }
  if (const int64_t channels = int64_t{detector.links_per_module} * detector.channels;
      channels > max_module_channels) {
    section.refuse("channels", fmt::format("makes {} channels in a module, and the limit is {}", channels,
                                           max_module_channels));
  }
  if (bytes_per_second(detector) > max_detector_bytes_per_second) {
    section.refuse("sample_period_ns",
                   fmt::format("makes {:.0f} TB/s in all, and the limit is {:.0f}",
                               bytes_per_second(detector) / 1e12, max_detector_bytes_per_second / 1e12));
  }
  if (const Duration frame = detector.sample_period * frame_samples; config.link_wait < 2 * frame) {
    section.refuse("link_wait_s", fmt::format("must be at least {}, the length of two frames of {} samples",
                                              seconds(2 * frame), frame_samples));
  }
}

std::optional<FormatVersion> read_format(Section& cluster) {
  if (!cluster.has("format")) {
    return std::nullopt;
  }
  return cluster.integer("format", {oldest_spoken_version, newest_version});
}

void check_keys_of_format_6(Section& detector, Section& cluster, const Config& config) {
  for (const auto& [section, key] : {std::pair(&detector, "installed"), {&cluster, "spare"}}) {
    if (section->has(key) && config.format.value_or(newest_version) < 6) {
      section->refuse(key, "needs format 6; raise cluster.format, or take this key out");
    }
  }
}

void read_cluster(Section& section, Config& config) {
  config.dir = section.folder("dir", section.text("dir", "state"));
  config.layout = static_cast<LinkLayout>(section.choice("layout", {"by_module", "striped"}, 0));
  config.credit_bytes = section.integer("credit_bytes", {0, int64_t{1} << 40}, 0);
  config.storage_quota_bytes = section.integer("storage_quota_bytes", {0, int64_t{1} << 60}, 0);
  config.same_disk = section.flag("same_disk", false);
  config.format = read_format(section);
}

LinkFault read_fault(Section& section, const Geometry& detector) {
  LinkFault fault;
  fault.kind = static_cast<LinkFault::Kind>(section.choice("kind", {"drop", "stall", "clock_jump"}));
  fault.link = LinkId(section.integer("link", {0, detector.links() - 1}));
  fault.start = section.duration("start_s", {0s, year}, 0s);
  fault.length = section.duration("length_s", {1ns, year});
  fault.every = section.duration("every_s", {0s, year}, 0s);
  if (fault.every != 0s && fault.every < fault.length) {
    section.refuse("every_s", "must be 0, for no repeats, or at least length_s");
  }
  if (fault.kind == LinkFault::Kind::clock_jump) {
    fault.offset = section.duration("offset_s", {-year, year});
  } else if (section.has("offset_s")) {
    section.refuse("offset_s", "only a clock_jump has an offset");
  }
  return fault;
}

std::optional<WaveformFile> read_waveform(Section& section) {
  if (!section.has("waveform") && !section.has("waveform_checksum")) {
    return std::nullopt;
  }
  const std::optional<Checksum> sum = parse_checksum(section.text("waveform_checksum", ""));
  if (!sum) {
    section.refuse("waveform_checksum", "must be the 16 digits that `pluck init --waveform FILE -` prints");
  }
  return WaveformFile{section.folder("waveform", section.text("waveform")), sum.value_or(Checksum{})};
}

void read_simulation(Section& section, Config& config) {
  config.simulation.seed = section.integer("seed", {0, max_uint32}, config.simulation.seed);
  const auto most_tracks = static_cast<int64_t>(std::min<uint64_t>(Tracks::max_hz(config.detector), 100'000));
  config.simulation.tracks_hz = section.integer("tracks_hz", {0, most_tracks}, 0);
  config.simulation.waveform = read_waveform(section);
  for (Section* fault : section.sections("fault")) {
    config.simulation.faults.push_back(read_fault(*fault, config.detector));
  }
}

Duration read_clock_offset(Section& links) {
  return links.duration("clock_offset_s", {-24h, 24h}, 0s);
}

void read_links(Section& section, Config& config) {
  LinkSettings& links = config.links;
  links.source =
      static_cast<LinkSettings::Source>(section.choice("source", {"simulated", "udp", "external"}, 0));
  links.listen = static_cast<LinkSettings::Listen>(section.choice("listen", {"loopback", "host", "any"}, 0));
  // A link that waits for a packet must not be taken for stalled.
  const Duration longest = std::min<Duration>(config.link_wait / 4, 1s);
  links.reorder = section.duration("reorder_s", {0s, longest}, std::min(links.reorder, longest));
  links.clock_offset = read_clock_offset(section);
  if (links.source == LinkSettings::Source::udp && config.detector.channels > max_link_packet_channels) {
    section.refuse("source", fmt::format("a UDP packet has room for {} channels, and the links have {}",
                                         max_link_packet_channels, config.detector.channels));
  }
  if (!links.are_simulated() && !config.simulation.faults.empty()) {
    section.refuse("source", "must be \"simulated\" for [[simulation.fault]] to have an effect");
  }
}

void read_selection(Section& section, Config& config) {
  SelectionSettings& selection = config.selection;
  selection.min_charge = section.integer("min_charge", {-max_int64, max_int64}, 0);
  selection.seed = section.integer("seed", {0, max_int64}, config.simulation.seed);
  if (!section.has("weights")) {
    selection.weights.assign(config.detector.modules, 1);
    return;
  }
  const std::vector<int64_t> weights = section.integers("weights", {0, max_uint32});
  selection.weights.assign(weights.begin(), weights.end());
  if (weights.size() != config.detector.modules) {
    section.refuse("weights", fmt::format("must list one for each of the {} modules, not {}",
                                          config.detector.modules, weights.size()));
  } else if (std::ranges::max(weights) == 0) {
    section.refuse("weights", "at least one must be above 0");
  }
}

void check_type_name(Section& types, const std::string& type) {
  if (type.empty() || type.size() > max_type_bytes) {
    types.refuse(type, fmt::format("a type's name has from 1 to {} bytes", max_type_bytes));
  }
}

MenuSettings read_menu(Section& admission, const LinkSettings& links) {
  MenuSettings menu{.dump_length = admission.duration("dump_s", {0s, 300s},
                                                      links.are_simulated() ? Duration{} : Duration{100s})};
  Section& prescales = admission.section("prescales");
  for (const std::string& type : prescales.keys()) {
    check_type_name(prescales, type);
    menu.prescales.emplace_back(type, prescales.integer(type, {1, max_prescale}));
  }
  std::ranges::sort(menu.prescales, {}, &TypePrescale::type);
  if (menu.prescales.size() > max_prescales) {
    admission.refuse("prescales", fmt::format("the limit is {} types", max_prescales));
  }
  return menu;
}

void read_admission(Section& section, Config& config) {
  config.max_wait = section.duration("max_wait_s", {10ms, 1h}, config.max_wait);
  MenuSettings menu = read_menu(section, config.links);
  config.expected_dump = menu.dump_length;
  config.prescales = std::move(menu.prescales);
  if (!config.prescales.empty() && format_of(config) < first_version_with_menu) {
    section.refuse("prescales", "needs format 6; raise cluster.format, or take this key out");
  }
  Section& shares = section.section("shares");
  double total = 0;
  for (const std::string& type : shares.keys()) {
    check_type_name(shares, type);
    config.shares.push_back({type, shares.number(type, {0.001, 0.99})});
    total += config.shares.back().share;
  }
  if (config.shares.size() > max_type_shares) {
    section.refuse("shares", fmt::format("the limit is {} types", max_type_shares));
  } else if (total > 0.9901) {
    section.refuse("shares",
                   fmt::format("add up to {:.3}; the most is 0.99, to leave room for other types", total));
  }
}

void read_archive(Section& root, Config& config) {
  Section& section = root.section("archive");
  ArchiveSettings& archive = config.archive;
  for (const std::string& written : section.texts("dirs")) {
    archive.dirs.push_back(section.unvisited_folder("dirs", written));
  }
  archive.same_filesystem = section.flag("same_filesystem", false);
  archive.volume_length = section.duration("volume_s", {1s, 24h}, archive.volume_length);
  if (root.has("archive") && archive.dirs.size() != 2) {
    section.refuse("dirs", fmt::format("must list two folders, not {}", archive.dirs.size()));
  } else if (archive.is_on() && archive.dirs[0] == archive.dirs[1]) {
    section.refuse("dirs", "names one folder twice, and each copy needs its own");
  }
}

Result<> check_nesting(std::string_view text, const std::filesystem::path& file) {
  size_t number = 0;
  for (const auto line : std::views::split(text, '\n')) {
    ++number;
    if (std::ranges::count(line, '.') > max_dots_in_line) {
      return bad_input("{}:{}: a line may have at most {} dots; break it", file.native(), number,
                       max_dots_in_line);
    }
  }
  return {};
}

}  // namespace

Result<ParsedConfig> parse_values(const ConfigSource& source, const std::filesystem::path& file,
                                  const std::optional<std::filesystem::path>& dir) {
  PLUCK_TRY(check_nesting(source.text, file));
  Document document(source.text, file);
  PLUCK_TRY(document.verdict());

  Config config;
  Section& root = document.root();
  Section& detector = root.section("detector");
  Section& cluster = root.section("cluster");
  read_detector(detector, config);
  if (!document.verdict()) {
    // Other keys' ranges depend on the detector's size. Without it they would be refused for no fault of
    // theirs.
    config.detector = {max_modules, max_links / max_modules, 1, 1us};
  }
  config.uninstalled = read_uninstalled(detector, config.detector);
  read_cluster(cluster, config);
  config.dir = dir.value_or(config.dir);
  read_simulation(root.section("simulation"), config);
  read_links(root.section("links"), config);
  read_selection(root.section("selection"), config);
  read_admission(root.section("admission"), config);
  read_archive(root, config);
  read_hits(root, config);
  config.self_trigger = read_self_trigger(root, config);
  const Placement placement(root, cluster, config);
  const std::vector<std::string> spares = read_spares(cluster);
  document.refuse_unknown_keys();
  PLUCK_TRY(document.verdict());

  check_detector(detector, config);
  check_keys_of_format_6(detector, cluster, config);
  PLUCK_TRY(document.verdict());
  config.source = {source.text, placement.places(source.places)};
  PLUCK_TRY(document.verdict());
  config.nodes = placement.nodes(config.source.places);
  mark_spares(cluster, spares, config);
  add_finders(root, config);
  add_self_triggers(root, config);
  PLUCK_TRY(document.verdict());

  KeyValues values = document.values();
  values["cluster.dir"] = config.dir;
  placement.describe(config, values);
  return ParsedConfig{std::move(config), std::move(values)};
}

Result<Duration> clock_offset_in(std::string_view text) {
  PLUCK_TRY(check_nesting(text, {}));
  Document document(text, {});
  const Duration offset = read_clock_offset(document.root().section("links"));
  return document.verdict().map([&] { return offset; });
}

std::optional<FormatVersion> format_in(std::string_view text) {
  if (!check_nesting(text, {})) {
    return std::nullopt;
  }
  Document document(text, {});
  const std::optional<FormatVersion> format = read_format(document.root().section("cluster"));
  return document.verdict() ? format : std::nullopt;
}

std::optional<uint32_t> links_per_module_in(std::string_view text) {
  if (!check_nesting(text, {})) {
    return std::nullopt;
  }
  Document document(text, {});
  const uint32_t links =
      document.root().section("detector").integer("links_per_module", {1, max_module_channels});
  return document.verdict() ? std::optional(links) : std::nullopt;
}

std::optional<ModuleSet> uninstalled_in(std::string_view text, const Geometry& detector) {
  if (!check_nesting(text, {})) {
    return std::nullopt;
  }
  Document document(text, {});
  const ModuleSet modules = read_uninstalled(document.root().section("detector"), detector);
  return document.verdict() ? std::optional(modules) : std::nullopt;
}

std::optional<SelfTriggerSettings> self_trigger_in(std::string_view text, const Config& alike) {
  if (!check_nesting(text, {})) {
    return std::nullopt;
  }
  Document document(text, {});
  const SelfTriggerSettings settings = read_self_trigger(document.root(), alike);
  return document.verdict() ? std::optional(settings) : std::nullopt;
}

MenuSettings menu_in(std::string_view text, const Config& own) {
  if (check_nesting(text, {})) {
    Document document(text, {});
    if (MenuSettings menu = read_menu(document.root().section("admission"), own.links); document.verdict()) {
      return menu;
    }
  }
  return {own.prescales, own.expected_dump};
}

Result<Config> parse_source(const ConfigSource& source, const std::filesystem::path& file,
                            const std::optional<std::filesystem::path>& dir) {
  return parse_values(source, file, dir).map([](ParsedConfig parsed) { return std::move(parsed.config); });
}

Result<Config> parse_config(std::string_view text, const std::filesystem::path& file) {
  return parse_source({std::string(text)}, file);
}

Result<std::string> read_config_file(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  std::string text;
  for (std::array<char, 4096> piece{}; stream && text.size() <= max_config_bytes;) {
    stream.read(piece.data(), piece.size());
    text.append(piece.data(), stream.gcount());
  }
  if (text.size() > max_config_bytes) {
    return bad_input("{}: a configuration may have at most {} bytes", file.native(), max_config_bytes);
  }
  if (!stream.eof()) {
    return bad_input("{}: cannot read the configuration: {}", file.native(), std::strerror(errno));
  }
  return text;
}

}  // namespace pluck
