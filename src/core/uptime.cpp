#include "core/uptime.h"

#include <ctime>
#include <fstream>
#include <sstream>
#include <string>

#include "core/bytes.h"

namespace pluck {
namespace {

std::string contents_of(const char* path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

/// Containers share their host's boot id, but may each shift its clocks.
uint64_t read_boot() {
  const std::string id = contents_of("/proc/sys/kernel/random/boot_id");
  const std::string name = id + contents_of("/proc/self/timens_offsets");
  return id.empty() ? 0 : static_cast<uint64_t>(checksum(std::as_bytes(std::span(name))));
}

}  // namespace

Uptime read_uptime() {
  static const uint64_t boot = read_boot();
  timespec time{};
  if (clock_gettime(CLOCK_BOOTTIME, &time) != 0) {
    return {};
  }
  return {boot, std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)};
}

}  // namespace pluck
