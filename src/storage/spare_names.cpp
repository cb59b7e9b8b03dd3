#include "storage/spare_names.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "storage/disk.h"

namespace pluck {
namespace {

constexpr uint32_t names_per_block = 8;
constexpr uint32_t most_blocks = 128;

}  // namespace

std::filesystem::path SpareNames::name(uint32_t number) const {
  return folder_ / fmt::format("ballast-name-{:051}", number);
}

uint32_t SpareNames::wanted() const {
  struct stat status{};
  const uint64_t bytes = ::stat(folder_.c_str(), &status) == 0 ? status.st_size : 0;
  return names_per_block * static_cast<uint32_t>(std::clamp<uint64_t>(bytes / block_bytes, 1, most_blocks));
}

void SpareNames::replenish(uint64_t most) {
  most = std::min<uint64_t>(most, names_per_block);  // Other nodes may be counting on the same inodes.
  for (const uint32_t count = wanted(); made_ < count && most > 0; ++made_, --most) {
    const int result = made_ == 0 ? ::mknod(name(0).c_str(), S_IFREG | 0600, 0)
                                  : ::link(name(0).c_str(), name(made_).c_str());
    if (result != 0 && errno != EEXIST) {
      made_ = errno == ENOENT ? 0 : made_;
      return;
    }
  }
}

bool SpareNames::give_up() {
  bool were_any = false;
  for (uint32_t number = std::max(std::exchange(made_, 0), wanted()); number-- > 0;) {
    were_any |= ::unlink(name(number).c_str()) == 0;
  }
  return were_any;
}

}  // namespace pluck
