// pluck tracks
#include "core/tracks.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/terminal.h"
#include "output/standard_output.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

/// Decisions are printed this long before their tracks start, and `submit` holds them until they are due.
constexpr Duration lead = 100ms;
/// Quiet samples on each side of a track.
constexpr int64_t margin_samples = 16;

struct TrackOptions {
  double seconds = 1e9;
  uint32_t neighbours = 0;
};

/// One for each link, on the first wire that the track has there.
Json hits_of(const Track& track, const Geometry& detector) {
  Json hits = Json::array();
  for (WireId wire = track.wires.begin; wire < track.wires.end;) {
    const int64_t link = wire.value / detector.channels;
    const Track::Pulse pulse = track.pulse_on(wire);
    hits.push_back({{"link", link},
                    {"t", nanoseconds(detector.time_of(track.peak_of(pulse)))},
                    {"charge", pulse.height}});
    wire = WireId{(link + 1) * detector.channels};
  }
  return hits;
}

Json decision_for(const Track& track, const Geometry& detector, uint32_t neighbours) {
  const SampleRange samples = track.samples();
  return {{"key", fmt::format("track-{}-{}", track.round, track.module)},
          {"type", "track"},
          {"t", nanoseconds(detector.time_of(track.start))},
          {"before", (detector.sample_period * (track.start - samples.begin + margin_samples)).count()},
          {"after", (detector.sample_period * (samples.end - track.start + margin_samples)).count()},
          {"activity", {{"hits", hits_of(track, detector)}, {"neighbours", neighbours}}}};
}

Result<> print_tracks(const Config& config, const TrackOptions& options) {
  if (config.simulation.tracks_hz == 0) {
    return bad_input("the links simulate no tracks; set tracks_hz in [simulation], and restart the cluster");
  }
  const Geometry& detector = config.detector;
  const Tracks tracks({config.simulation.seed, config.simulation.tracks_hz}, detector);
  const DetectorTime start = detector_now(config.links.clock_offset);
  const DetectorTime end = start + from_seconds(options.seconds);
  for (DetectorTime from = start; from < end; from += lead) {
    std::this_thread::sleep_for(from - lead - detector_now(config.links.clock_offset));
    for (const Track& track : tracks.starting_in(detector.samples_in({from, std::min(from + lead, end)}))) {
      if (!config.uninstalled.contains(
              detector.module_of(LinkId(track.wires.begin.value / detector.channels)))) {
        print_bulk(decision_for(track, detector, options.neighbours).dump() + "\n");
      }
    }
    PLUCK_TRY(flush_output());
  }
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<TrackOptions>();
  CLI::App& command =
      line.add("tracks", "Print a decision for each simulated track, for `pluck submit --origin 0 -`",
               [options](const Config& config) { return print_tracks(config, *options); });
  command.add_option("--seconds", options->seconds, "How long to go on (default: until interrupted)")
      ->check(within(0, 1e9));
  bind_integer<uint32_t>(command, "--neighbours", options->neighbours,
                         "Also read this many modules to each side (default 0)");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
