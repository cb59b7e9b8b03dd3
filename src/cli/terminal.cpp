#include "cli/terminal.h"

#include <unistd.h>

#include <array>
#include <stdexcept>

#include "core/wording.h"
#include "output/standard_output.h"

namespace pluck {

void RunOptions::add_to(CLI::App& command) {
  add_integer<uint32_t>(command, "--run", "The run's number",
                        [this](uint32_t number) {
                          run = RunNumber{number};
                          names_run = true;
                        })
      ->required()
      ->type_name("R");
  command.add_flag("--json", json, "Print one JSON object a line");
}

void print_bulk(std::string_view text) {
  static std::array<char, 256U << 10> buffer;
  [[maybe_unused]] static const int once = std::setvbuf(stdout, buffer.data(), _IOFBF, buffer.size());
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size()) {
    throw std::runtime_error(output_failure(errno).value().message);
  }
}

Result<> report_faults(const Faults& faults, RunNumber run) {
  if (faults.count == 0) {
    return {};
  }
  std::fflush(stdout);
  for (const std::string& fault : faults.described) {
    fmt::print(stderr, "{}\n", fault);
  }
  return failure("run {} has {}", run, counted(faults.count, "fault"));
}

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) == 1) {}

void ProgressLine::show(std::string_view text) {
  if (is_terminal_) {
    std::fputs(fmt::format("\r{}\033[K", text).c_str(), stderr);
    is_shown_ = true;
  }
}

void ProgressLine::clear() {
  if (std::exchange(is_shown_, false)) {
    std::fputs("\r\033[K", stderr);
  }
}

}  // namespace pluck
