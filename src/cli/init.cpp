// pluck init
#include <cerrno>
#include <cstring>
#include <fstream>

#include "cli/command_line.h"
#include "config/load.h"
#include "config/profiles.h"

namespace pluck {
namespace {

struct InitOptions {
  std::string profile = "demo";
  std::string file;
  std::string waveform;
  uint16_t base_port = Profile{}.base_port;
  bool force = false;
};

Result<> init(const InitOptions& options, const std::filesystem::path& file) {
  Result<Profile> profile = find_profile(options.profile);
  PLUCK_TRY(profile);
  profile->base_port = options.base_port;
  const Result<std::string> text = config_text_replaying(*profile, options.waveform);
  PLUCK_TRY(text);
  PLUCK_TRY(parse_config(*text, file));
  if (file == "-") {
    fmt::print("{}", *text);
    return {};
  }
  if (!options.force && std::filesystem::exists(file)) {
    return failure("{} exists already; give --force to replace it", file.native());
  }
  if (!(std::ofstream(file) << *text << std::flush)) {
    return failure("cannot write {}: {}", file.native(), std::strerror(errno));
  }
  fmt::print("Wrote {} with the {} profile. {}\n", file.native(), profile->name,
             profile->has_hosts ? "Put your machines' names in it, then run `pluck up --detach` on each."
                                : "`pluck up --detach` starts the cluster.");
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command =
      line.add_without_config("init", "Write a commented configuration file", [options, &line] {
        return init(*options,
                    options->file.empty() ? line.config_file() : std::filesystem::path(options->file));
      });
  command.add_option("file", options->file, "Where to write it, or - to print it (default: as for -c)");
  command.add_option("--profile", options->profile, "demo, wide, deep, full or array")->capture_default_str();
  bind_integer<uint16_t>(command, "--base-port", options->base_port, "The cluster's first port")
      ->default_str(fmt::to_string(options->base_port));
  command.add_option("--waveform", options->waveform, "A file of samples for the simulated links to replay");
  command.add_flag("--force", options->force, "Replace the file if it exists");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
