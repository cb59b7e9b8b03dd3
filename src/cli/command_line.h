// Each file of src/cli describes its commands in a function, and registers it with one line:
//
//   void describe(CommandLine& line) {
//     auto json = std::make_shared<bool>();
//     line.add("hello", "Say hello", [=](const Config& config) { return hello(config, *json); })
//         .add_flag("--json", *json, "Print one JSON object a line");
//   }
//   const Registration registration(describe);
//
// A command's error is printed for it, and decides the exit status.
#pragma once

#include <absl/strings/numbers.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

class CommandLine {
 public:
  using Action = std::function<Result<>(const Config&)>;

  CommandLine();

  /// A command that needs the configuration. Add its options to the result.
  CLI::App& add(const std::string& name, const std::string& purpose, Action action);
  /// The same inside a group, such as `start` in `run`.
  CLI::App& add(CLI::App& group, const std::string& name, const std::string& purpose, Action action);
  CLI::App& add_group(const std::string& name, const std::string& purpose);
  CLI::App& add_without_config(const std::string& name, const std::string& purpose,
                               std::function<Result<>()> action);

  /// Loads the configuration, and gives it to `action`.
  Result<> with_config(const Action& action) const;

  /// From -c, or else PLUCK_CONFIG, or else "pluck.toml". Known once a command runs.
  std::filesystem::path config_file() const { return config_file_; }
  /// Whether the user named the configuration.
  bool has_config_file() const { return app_.count("--config") > 0; }
  /// From --host or PLUCK_HOST, or else empty.
  const std::string& host() const { return host_; }

  /// Returns the exit status.
  int run(int argc, char** argv);

 private:
  CLI::App& attach(CLI::App& parent, const std::string& name, const std::string& purpose,
                   std::function<Result<>()> action);

  CLI::App app_;
  std::string config_file_ = "pluck.toml";
  std::string host_;
  std::function<Result<>()> chosen_;
};

/// Checks an option's range. Unlike CLI::Range, it refuses NaN.
CLI::Validator within(double least, double most);

/// An option that passes a decimal integer to `take`. CLI11's own would read 010 as 8.
template <class Integer, class Take>
CLI::Option* add_integer(CLI::App& command, const std::string& name, const std::string& purpose, Take take) {
  const auto parse = [name, take](const std::string& text) {
    std::common_type_t<Integer, int> value = 0;
    if (!absl::SimpleAtoi(text, &value) || !std::in_range<Integer>(value)) {
      throw CLI::ValidationError(
          name, fmt::format("{:?} is not a whole number from {} to {}", text,
                            std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max()));
    }
    take(static_cast<Integer>(value));
  };
  return command.add_option_function<std::string>(name, parse, purpose);
}

/// The same, for an option that only sets `value`.
template <class Integer, class Value>
CLI::Option* bind_integer(CLI::App& command, const std::string& name, Value& value,
                          const std::string& purpose) {
  return add_integer<Integer>(command, name, purpose, [&value](Integer given) { value = given; })
      ->type_name("N");
}

class Registration {
 public:
  using Describe = void (*)(CommandLine&);
  explicit Registration(Describe describe);
};

}  // namespace pluck
