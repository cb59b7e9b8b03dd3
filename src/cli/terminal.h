// What the commands that submit and read have in common.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

#include "cli/command_line.h"
#include "verify/verify.h"

namespace pluck {

/// Decimal only, and nothing if it overflows.
template <class Integer>
std::optional<Integer> parse_integer(std::string_view text) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

/// An option that passes a decimal integer to `take`. CLI11's own would read 010 as 8.
template <class Integer, class Take>
CLI::Option* add_integer(CLI::App& command, const std::string& name, const std::string& purpose, Take take) {
  const auto parse = [name, take](const std::string& text) {
    const std::optional<Integer> value = parse_integer<Integer>(text);
    if (!value) {
      throw CLI::ValidationError(
          name, fmt::format("{:?} is not a whole number from {} to {}", text,
                            std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max()));
    }
    take(*value);
  };
  return command.add_option_function<std::string>(name, parse, purpose);
}

/// Adds --run and --json.
struct RunOptions {
  RunNumber run;
  bool json = false;

  void add_to(CLI::App& command);
};

/// Such as "2027-01-05 12:30:00.250000000Z".
std::string in_utc(DetectorTime time);

/// Writes to standard output in large blocks.
void print_bulk(std::string_view text);

/// Lists the faults on standard error, and fails if there are any.
Result<> report_faults(const Faults& faults, RunNumber run);

/// One line on standard error that is rewritten in place, if that is a terminal.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { clear(); }

  void show(std::string_view text);
  void clear();

 private:
  bool is_terminal_;
  bool is_shown_ = false;
};

}  // namespace pluck
