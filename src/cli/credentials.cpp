// pluck credentials
#include "net/credentials.h"

#include "cli/command_line.h"
#include "launch/own_state.h"

namespace pluck {
namespace {

Result<> make_credentials(const Config& config, const std::filesystem::path& file) {
  PLUCK_TRY(std::filesystem::exists(credentials_dir(config)) ? Result<>() : take_charge(config, file));
  PLUCK_TRY(ensure_credentials(config));
  fmt::print("{}\n", credentials_dir(config).native());
  return {};
}

void describe(CommandLine& line) {
  line.add("credentials", "Make the credentials unless they exist, and print the folder to copy to each host",
           [&line](const Config& config) { return make_credentials(config, line.config_file()); });
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
