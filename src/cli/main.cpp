#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/command_line.h"
#include "launch/supervisors_program.h"

namespace {

/// Otherwise the first file or socket would get a closed stream's number, and be read or written in its
/// place. Using the stream still fails.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) {
      open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
    }
  }
}

}  // namespace

// SIGPIPE keeps its default, so `pluck list | head` ends quietly. Sockets never raise it, and nodes ignore
// it.
int main(int argc, char** argv) {
  occupy_closed_streams();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("pluck"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  pluck::run_supervisors_program(argv);
  return pluck::CommandLine().run(argc, argv);
}
