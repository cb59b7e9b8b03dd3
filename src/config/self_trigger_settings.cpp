#include "config/self_trigger_settings.h"

#include "config/outside_plan.h"
#include "format/decision.h"
#include "format/hit_messages.h"
#include "format/search_log.h"

namespace pluck {
namespace {

constexpr Duration usual_before = 2ms;
constexpr Duration usual_after = 5ms;
constexpr int64_t usual_gap_samples = 32;
constexpr Duration least_usual_gap = 20us;
constexpr Duration longest_gap = search_period / 2;
constexpr int64_t usual_max_rate_hz = 100;
/// As admission.dump_s is by default, if the links are real.
constexpr Duration usual_dump = 100s;
constexpr Duration usual_simulated_dump_after = 2s;

Duration read_nanoseconds(Section& section, std::string_view key, Bounds<Duration> bounds, Duration usual) {
  return Duration{section.integer(key, {bounds.least.count(), bounds.most.count()},
                                  std::clamp(usual, bounds.least, bounds.most).count())};
}

void read_dump(Section& section, const Config& config, SelfTriggerSettings& settings) {
  const int64_t channels = int64_t{config.detector.links()} * config.detector.channels;
  settings.dump_clusters = section.integer("dump_clusters", {0, INT32_MAX}, 0);
  if (settings.dump_clusters == 1 || settings.dump_clusters > channels) {
    section.refuse("dump_clusters",
                   fmt::format("must be 0, or from 2 to the detector's {} channels: the clusters of a burst "
                               "begin on different channels, so that no bad one can fake it",
                               channels));
  }
  settings.dump_before = section.duration("dump_before_s", {0s, config.buffer},
                                          std::min<Duration>(config.buffer * 3 / 4, burst_span * 3 / 2));
  settings.dump_after = section.duration(
      "dump_after_s", {1ms, max_dump_lead - max_lead},
      config.links.are_simulated() ? usual_simulated_dump_after
                                   : std::max<Duration>(usual_dump - settings.dump_before, burst_span));
}

/// One link counts for half of a burst at most, unless the detector has no other.
void check_burst_can_come(Section& root, const Config& config) {
  const Geometry& detector = config.detector;
  const uint64_t links = detector.links() - length_of(detector.links_of(config.uninstalled));
  const uint64_t most = links == 1 && detector.links() > 1 ? 0 : links * detector.channels;
  if (config.self_trigger.dump_clusters > most) {
    root.refuse("self_trigger",
                fmt::format("dump_clusters can be at most {} with the modules of detector.installed: a burst "
                            "needs that many channels, on two links or more",
                            most));
  }
}

}  // namespace

SelfTriggerSettings read_self_trigger(Section& root, const Config& config) {
  Section& section = root.section("self_trigger");
  SelfTriggerSettings settings;
  if (!root.has("self_trigger")) {
    return settings;
  }
  if (!root.has("hits")) {
    root.refuse("self_trigger", "needs the finders; set `threshold` in [hits] (docs/operate/hits.md)");
  }
  const Geometry& detector = config.detector;
  settings.min_hits = section.integer("min_hits", {1, INT32_MAX}, 1);
  settings.min_charge = section.integer("min_charge", {0, max_hit_samples * UINT16_MAX}, 0);
  settings.min_samples = section.integer("min_samples", {1, max_hit_samples}, 1);
  settings.max_rate_hz = section.integer("max_rate_hz", {1, 100'000'000}, usual_max_rate_hz);
  settings.gap =
      read_nanoseconds(section, "gap", {std::min(detector.sample_period, longest_gap), longest_gap},
                       std::max(usual_gap_samples * detector.sample_period, least_usual_gap));
  settings.before = read_nanoseconds(section, "before", {0s, config.buffer / 2}, usual_before);
  settings.after = read_nanoseconds(section, "after", {1ns, max_lead / 2}, usual_after);
  if (settings.before + settings.after > config.hold) {
    section.refuse("after", fmt::format("with `before`, the window has {} s, and detector.hold_s allows {}",
                                        seconds(settings.before + settings.after), seconds(config.hold)));
  }
  settings.neighbours = section.integer("neighbours", {0, detector.modules}, 0);
  read_dump(section, config, settings);
  return settings;
}

void add_self_triggers(Section& root, Config& config) {
  if (!config.self_trigger.is_on()) {
    return;
  }
  if (config.format.value_or(newest_version) < NoteSearch::added_in) {
    root.refuse("self_trigger",
                fmt::format("needs format {}; raise cluster.format first", NoteSearch::added_in));
  }
  check_burst_can_come(root, config);
  if (!add_outside_plan(Role::self_trigger, config)) {
    root.refuse("self_trigger",
                fmt::format("its ports would run past {}; lower cluster.base_port", UINT16_MAX));
  }
}

}  // namespace pluck
