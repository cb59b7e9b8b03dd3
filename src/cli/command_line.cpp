#include "cli/command_line.h"

#include <cstdio>
#include <vector>

#include "cli/version.h"
#include "config/load.h"
#include "output/standard_output.h"

namespace pluck {
namespace {

constexpr int exit_failed = 1;
constexpr int exit_bad_input = 2;

std::vector<Registration::Describe>& registered() {
  static std::vector<Registration::Describe> all;
  return all;
}

/// Last first, as CLI11 takes them. It would give `--type=` the next argument as its value.
std::vector<std::string> arguments_of(int argc, char** argv) {
  std::vector<std::string> arguments;
  for (int place = argc - 1; place > 0; --place) {
    std::string_view argument = argv[place];
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      arguments.emplace_back();
      argument.remove_suffix(1);
    }
    arguments.emplace_back(argument);
  }
  return arguments;
}

}  // namespace

CLI::Validator within(double least, double most) {
  const std::string range = fmt::format("from {} to {}", least, most);
  return {[=](const std::string& text) {
            double value = 0;
            const bool fits = CLI::detail::lexical_cast(text, value) && value >= least && value <= most;
            return fits ? std::string() : "must be a number " + range;
          },
          ""};
}

Registration::Registration(Describe describe) {
  registered().push_back(describe);
}

CommandLine::CommandLine()
    : app_("Pluck turns each trigger decision into one exact, saved record.", "pluck") {
  app_.require_subcommand(0, 1);
  app_.fallthrough();
  app_.set_version_flag("--version", program_version());
  app_.add_option("-c,--config", config_file_, "The configuration file (default pluck.toml)")
      ->envname("PLUCK_CONFIG")
      ->type_name("FILE")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast);
  app_.add_option("--host", host_, "Which [[host]] this machine is (default: by its name or addresses)")
      ->envname("PLUCK_HOST")
      ->type_name("NAME");
  app_.footer("Every command takes -c FILE. Exit status: 0 done, 1 failed, 2 bad usage or input.");
  for (const Registration::Describe describe : registered()) {
    describe(*this);
  }
}

CLI::App& CommandLine::add(const std::string& name, const std::string& purpose, Action action) {
  return add(app_, name, purpose, std::move(action));
}

CLI::App& CommandLine::add(CLI::App& group, const std::string& name, const std::string& purpose,
                           Action action) {
  return attach(group, name, purpose, [this, action = std::move(action)] { return with_config(action); });
}

Result<> CommandLine::with_config(const Action& action) const {
  const Result<Config> config = load_config(config_file());
  if (!config && !has_config_file() && !std::filesystem::exists(config_file())) {
    return bad_input("there is no {} here: give -c FILE, set PLUCK_CONFIG, or run `pluck init`",
                     config_file_);
  }
  return config.and_then(action);
}

CLI::App& CommandLine::add_group(const std::string& name, const std::string& purpose) {
  return *app_.add_subcommand(name, purpose)->require_subcommand(1);
}

CLI::App& CommandLine::add_without_config(const std::string& name, const std::string& purpose,
                                          std::function<Result<>()> action) {
  return attach(app_, name, purpose, std::move(action));
}

CLI::App& CommandLine::attach(CLI::App& parent, const std::string& name, const std::string& purpose,
                              std::function<Result<>()> action) {
  return *parent.add_subcommand(name, purpose)->callback([this, action = std::move(action)] {
    chosen_ = action;
  });
}

int CommandLine::run(int argc, char** argv) {
  try {
    app_.parse(arguments_of(argc, argv));
  } catch (const CLI::ParseError& error) {
    return app_.exit(error) == 0 ? 0 : exit_bad_input;
  }
  if (!chosen_) {
    fmt::print(stderr, "{}", app_.help());
    return exit_bad_input;
  }
  Result<> result;
  try {
    result = chosen_().and_then(flush_output);
  } catch (const std::exception& error) {
    // Libraries report a full disk or a lack of memory this way.
    result = failure("{}", error.what());
  }
  if (result) {
    return 0;
  }
  std::fflush(stdout);
  std::fputs(fmt::format("pluck: {}\n", result.error().message).c_str(), stderr);
  return result.error().kind == Error::Kind::bad_input ? exit_bad_input : exit_failed;
}

}  // namespace pluck
