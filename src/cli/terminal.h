// What the commands that print runs and records have in common.
#pragma once

#include <string_view>

#include "cli/command_line.h"
#include "records/dates.h"
#include "verify/verify.h"

namespace pluck {

/// Adds --run, which is required, and --json.
struct RunOptions {
  RunNumber run;
  bool json = false;
  bool names_run = false;   ///< Whether --run was given.
  Duration clock_offset{};  ///< Of what is read, for the dates that are given and shown.

  void add_to(CLI::App& command);
};

/// Writes to standard output in large blocks. Like fmt::print, it throws if that fails.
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
