// pluck dump
#include <absl/time/time.h>

#include "cli/playing.h"
#include "cli/read_options.h"
#include "format/codec.h"

namespace pluck {
namespace {

struct DumpOptions {
  Decision decision{.type = "dump", .selector = AllModules{}, .dump = true};
  std::optional<std::string> key;
  std::optional<GivenTime> at;
  bool ends_when_accepted = false;
};

Result<> dump(const Config& config, const DumpOptions& options) {
  Decision decision = options.decision;
  const Duration clock_offset = config.links.clock_offset;
  decision.t = options.at ? options.at->with(clock_offset) : detector_now(clock_offset);
  // So the same command with the same --at is a retry, and any other is no conflict.
  decision.key = options.key.value_or(
      fmt::format("dump-{:08x}", static_cast<uint32_t>(checksum(encode(decision, stored_version).view()))));
  PLUCK_TRY(check_given_decision(decision, config));
  bool is_refused = false;
  const auto play = [&](const PlayOptions& watched) {
    return play_one(config, watched, decision).map([&](const EventCounts& counts) {
      is_refused = counts.refused > 0;
      return counts;
    });
  };
  PLUCK_TRY(watch_playing({.origin = decision.t,
                           .is_interrupted = watch_for_interrupt(),
                           .ends_when_accepted = options.ends_when_accepted},
                          play));
  return is_refused ? failure("the dump was refused; its `refused` event has the reason") : Result<>();
}

void add_seconds(CLI::App& command, const std::string& name, Duration& length, const std::string& purpose) {
  const auto parse = [name, &length](const std::string& text) {
    absl::Duration given;
    if (!absl::ParseDuration(text, &given) && !absl::ParseDuration(text + "s", &given)) {
      throw CLI::ValidationError(name, "must be seconds, or have a unit as in 500ms");
    }
    length = absl::ToChronoNanoseconds(given);
  };
  command.add_option_function<std::string>(name, parse, purpose)->type_name("S")->required();
}

void describe(CommandLine& line) {
  auto options = std::make_shared<DumpOptions>();
  CLI::App& command = line.add("dump", "Ask for one long record, as of a supernova, and print events",
                               [options](const Config& config) { return dump(config, *options); });
  add_seconds(command, "--before", options->decision.before,
              "Seconds before its time, as far back as the buffer");
  add_seconds(command, "--after", options->decision.after,
              fmt::format("Seconds after it, up to {} s from now", max_dump_lead / 1s));
  add_time(command, "--at", "Its time, in nanoseconds or as 2027-01-08T10:34:50.25Z (default: now)",
           [options](GivenTime at) { options->at = std::move(at); });
  add_selector(command, options->decision.selector);
  command.add_option("--key", options->key, "The decision's key (default: one that follows from the rest)");
  command.add_option("--type", options->decision.type, "Its type (default dump)");
  command.add_flag("--no-wait", options->ends_when_accepted,
                   "End once it is accepted; saving may take hours");
  command.add_flag("--json")->description("Changes nothing: events are always JSON");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
