// pluck submit
#include "cli/playing.h"
#include "cli/read_options.h"

namespace pluck {
namespace {

constexpr double max_timeout_seconds = 1e9;

struct SubmitOptions : PlayOptions {
  std::optional<GivenTime> given_origin;
};

Result<> submit(const Config& config, SubmitOptions options) {
  if (options.given_origin) {
    options.origin = options.given_origin->with(config.links.clock_offset);
  }
  return watch_playing(options, [&](const PlayOptions& watched) { return play(config, watched); });
}

void describe(CommandLine& line) {
  auto options = std::make_shared<SubmitOptions>();
  CLI::App& command = line.add("submit", "Play decisions at their times, and print events",
                               [options](const Config& config) { return submit(config, *options); });
  command.add_option("file", options->file, "One JSON decision a line, or - for standard input")->required();
  add_time(command, "--origin", "What the times count from (default: the start; 0 for detector times)",
           [options](GivenTime origin) {
             if (origin.with(0s) < DetectorTime{}) {
               throw CLI::ValidationError("--origin", "must not be negative");
             }
             options->given_origin = std::move(origin);
           });
  const auto set_timeout = [options](double length) {
    if (!(length > 0 && length <= max_timeout_seconds)) {
      throw CLI::ValidationError("--timeout", "must be a number of seconds above 0, and at most 1e9");
    }
    options->timeout = from_seconds(length);
  };
  command
      .add_option_function<double>("--timeout", set_timeout,
                                   "End this long after the start (default: never give up)")
      ->type_name("SECONDS");
  command.add_flag("--json")->description("Changes nothing: events are always JSON");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
