#include "launch/badge.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "config/host_copy.h"
#include "format/codec.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// A badge is among the first files that its process opens, and other programs may have thousands.
constexpr int descriptors_searched = 16;
constexpr size_t max_badge_bytes = 16U << 10;

/// It has the pid, since a process that is reading another's badge has that open too.
std::string badge_name(pid_t wearer) {
  return fmt::format("pluck-badge-2-{}", wearer);
}

std::optional<Badge> badge_of(pid_t pid) {
  const fs::path process = fmt::format("/proc/{}", pid);
  const std::string wanted = fmt::format("/memfd:{} (deleted)", badge_name(pid));
  std::error_code error;
  if (!fs::equivalent(process / "root", "/", error)) {
    return std::nullopt;  // In a container, the same path is another file.
  }
  for (int descriptor = 0; descriptor < descriptors_searched; ++descriptor) {
    const fs::path file = process / "fd" / std::to_string(descriptor);
    if (fs::read_symlink(file, error) == wanted) {
      std::string text(max_badge_bytes, '\0');
      text.resize(std::ifstream(file).read(text.data(), std::ssize(text)).gcount());
      return decode<Badge>(std::as_bytes(std::span(text)), stored_version);
    }
  }
  return std::nullopt;
}

}  // namespace

void wear_badge(const std::string& name, const fs::path& config_file, const Config& config) {
  const Bytes badge = encode(Badge{name, full_path_of(config_file), config.dir}, stored_version);
  const int file = ::memfd_create(badge_name(::getpid()).c_str(), MFD_CLOEXEC);
  if (file < 0 || ::write(file, badge.data(), badge.size()) != std::ssize(badge)) {
    spdlog::warn("`pluck down` will miss this process if cluster.dir moves: {}", std::strerror(errno));
  }
}

std::map<pid_t, Badge> read_badges() {
  std::map<pid_t, Badge> badges;
  std::error_code error;
  for (fs::directory_iterator process("/proc", error), end; process != end; process.increment(error)) {
    if (pid_t pid = 0; absl::SimpleAtoi(process->path().filename().native(), &pid)) {
      if (std::optional<Badge> badge = badge_of(pid)) {
        badges.emplace(pid, std::move(*badge));
      }
    }
  }
  return badges;
}

}  // namespace pluck
