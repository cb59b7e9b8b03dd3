#include "config/hit_settings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "config/outside_plan.h"
#include "format/hit_messages.h"

namespace pluck {
namespace {

/// By default a channel screams if it has more than one hit in so many samples.
constexpr int64_t usual_samples_per_hit = 200;
constexpr double most_times_noise = 1000;
/// A finder works in blocks of max_hit_samples, looks one ahead, and may wait for half of the buffer.
constexpr int64_t least_buffer_samples = 8 * max_hit_samples;

void read_masked(Section& section, Config& config) {
  const Geometry& detector = config.detector;
  std::vector<LinkChannel>& masked = config.hits.masked;
  for (const std::string& text : section.texts("masked")) {
    const std::vector<std::string> parts = absl::StrSplit(text, ':');
    LinkChannel named;
    if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &named.link.value) ||
        !absl::SimpleAtoi(parts[1], &named.channel)) {
      section.refuse("masked", fmt::format("\"{:.32}\" is not a link and a channel, such as \"30:5\"", text));
      return;
    }
    if (named.link.value >= detector.links() || named.channel >= detector.channels) {
      section.refuse("masked", fmt::format("there is no channel {}:{}; the last is {}:{}", named.link,
                                           named.channel, detector.links() - 1, detector.channels - 1));
      return;
    }
    masked.push_back(named);
  }
  std::ranges::sort(masked);
}

}  // namespace

void read_hits(Section& root, Config& config) {
  Section& section = root.section("hits");
  if (!root.has("hits")) {
    return;
  }
  const int64_t sample_rate = 1s / config.detector.sample_period;
  config.hits.threshold = section.integer("threshold", {1, UINT16_MAX - 1});
  config.hits.max_rate_hz = section.integer("max_rate_hz", {1, sample_rate},
                                            std::max<int64_t>(1, sample_rate / usual_samples_per_hit));
  config.hits.times_noise = section.number("times_noise", {0, most_times_noise}, 0);
  read_masked(section, config);
}

void add_finders(Section& root, Config& config) {
  if (!config.hits.is_on()) {
    return;
  }
  const Geometry& detector = config.detector;
  if (const Duration least = least_buffer_samples * detector.sample_period; config.buffer < least) {
    root.refuse("hits", fmt::format("finders need a buffer of {} samples; raise detector.buffer_s to {}",
                                    least_buffer_samples, seconds(least)));
  }
  const std::span<const Node> readouts = config.nodes_of(Role::readout);
  if (const uint64_t channels =
          (detector.links() + readouts.size() - 1) / readouts.size() * detector.channels;
      channels > max_finder_channels) {
    root.refuse("hits", fmt::format("a readout node has {} channels, and a finder searches {} at most; use "
                                    "more readout nodes",
                                    channels, max_finder_channels));
  }
  if (!add_outside_plan(Role::finder, config)) {
    root.refuse("hits",
                fmt::format("the finders' ports would run past {}; lower cluster.base_port", UINT16_MAX));
  }
}

}  // namespace pluck
