#include "net/thread_times.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace pluck {
namespace {

namespace fs = std::filesystem;

std::string name_in(const fs::path& folder) {
  std::string name;
  std::getline(std::ifstream(folder / "comm"), name);
  return name;
}

}  // namespace

std::vector<ThreadTime> read_thread_times() {
  const std::string program = name_in("/proc/self");
  std::vector<ThreadTime> threads;
  std::error_code error;
  for (fs::directory_iterator task("/proc/self/task", error); task != fs::directory_iterator();
       task.increment(error)) {
    int64_t running = 0;
    int64_t waiting = 0;
    // A thread that has just ended has no files.
    if (std::ifstream(task->path() / "schedstat") >> running >> waiting) {
      const int id = std::stoi(task->path().filename());
      std::string name = id == getpid() ? "main" : name_in(task->path());
      threads.push_back({static_cast<uint32_t>(id), name == program ? "other" : std::move(name),
                         Duration{running}, Duration{waiting}});
    }
  }
  return threads;
}

}  // namespace pluck
