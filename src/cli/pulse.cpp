// pluck pulse
#include <absl/time/time.h>

#include <random>

#include "cli/playing.h"

namespace pluck {
namespace {

constexpr double most_seconds = 1e9;

Result<> pulse(const Config& config, Pulses pulses) {
  std::random_device device;
  pulses.seed = std::uniform_int_distribution<uint64_t>()(device);
  pulses.model.key = fmt::format("pulse-{:08x}-", device());
  pulses.model.t = detector_now(config.links.clock_offset);
  PLUCK_TRY(check_given_decision(pulses.model, config));
  pulses.is_stopped = watch_for_interrupt();
  return watch_playing({.is_interrupted = pulses.is_stopped},
                       [&](const PlayOptions& options) { return play_pulses(config, options, pulses); });
}

void add_length(CLI::App& command, const std::string& name, Duration& length, const std::string& purpose) {
  const auto parse = [name, &length](const std::string& text) {
    absl::Duration given;
    if (int64_t count = 0; absl::SimpleAtoi(text, &count)) {
      given = absl::Nanoseconds(count);
    } else if (!absl::ParseDuration(text, &given)) {
      throw CLI::ValidationError(name, "must be whole nanoseconds, or have a unit as in 40us or 1.5ms");
    }
    length = absl::ToChronoNanoseconds(given);
  };
  command.add_option_function<std::string>(name, parse, purpose)->type_name("LENGTH");
}

void describe(CommandLine& line) {
  auto pulses = std::make_shared<Pulses>();
  pulses->model = {.before = 10us, .after = 40us, .type = "pulse", .selector = AllModules{}};
  CLI::App& command = line.add("pulse", "Submit periodic or random-time triggers, and print events",
                               [pulses](const Config& config) { return pulse(config, *pulses); });
  command.add_option("--hz", pulses->hz, "Triggers a second")
      ->required()
      ->check(within(least_pulse_hz, most_pulse_hz))
      ->type_name("N");
  command.add_flag("--poisson", pulses->is_poisson, "At random times, with that mean rate");
  add_length(command, "--before", pulses->model.before,
             "The window before each trigger's time (default 10us)");
  add_length(command, "--after", pulses->model.after, "The window after it (default 40us)");
  command.add_option("--type", pulses->model.type, "The triggers' type (default pulse)");
  add_selector(command, pulses->model.selector);
  bind_integer<uint64_t>(command, "--count", pulses->count, "End after this many (default: at Ctrl-C)");
  command
      .add_option_function<double>(
          "--seconds", [pulses](double length) { pulses->length = from_seconds(length); },
          "End after this long")
      ->check(within(0, most_seconds))
      ->type_name("SECONDS");
  command.add_flag("--json")->description("Changes nothing: events are always JSON");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
