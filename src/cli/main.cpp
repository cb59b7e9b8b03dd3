#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "archive/worker_process.h"
#include "cli/command_line.h"
#include "core/standard_streams.h"
#include "launch/limits.h"
#include "launch/supervisors_program.h"

// SIGPIPE keeps its default, so `pluck list | head` ends quietly. Sockets never raise it, and nodes ignore
// it.
int main(int argc, char** argv) {
  pluck::reset_inherited_state();
  pluck::occupy_closed_streams();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("pluck"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  pluck::run_supervisors_program(argv);
  // It is this very program, even if an upgrade has replaced its file.
  pluck::set_worker_program("/proc/self/exe");
  return pluck::CommandLine().run(argc, argv);
}
