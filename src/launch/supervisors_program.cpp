#include "launch/supervisors_program.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>

namespace pluck {

void run_supervisors_program(char** arguments) {
  if (arguments[0] == nullptr || arguments[1] == nullptr || std::string_view(arguments[1]) != "node") {
    return;
  }
  const std::filesystem::path parent = fmt::format("/proc/{}", ::getppid());
  std::ifstream words(parent / "cmdline");
  std::string program;
  std::string command;
  std::getline(std::getline(words, program, '\0'), command, '\0');
  words.close();
  std::error_code error;
  if (program != arguments[0] || command != "supervise" ||
      std::filesystem::equivalent(parent / "exe", "/proc/self/exe", error) || error) {
    return;
  }
  spdlog::info("{} has been replaced; this node runs the version that its supervisor runs", program);
  ::execv((parent / "exe").c_str(), arguments);
  spdlog::warn("cannot run that version: {}", std::strerror(errno));
}

}  // namespace pluck
