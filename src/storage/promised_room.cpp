#include "storage/promised_room.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <charconv>

#include "storage/disk.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view prefix = "ballast-promised";
constexpr uint64_t most_file_bytes = 64U << 20;
constexpr uint32_t most_files = 1U << 16;

bool allocate(const fs::path& file, uint64_t offset, uint64_t bytes) {
  const int fd = ::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (fd < 0) {
    return false;
  }
  const bool is_done = ::fallocate(fd, 0, static_cast<off_t>(offset), static_cast<off_t>(bytes)) == 0;
  ::close(fd);
  return is_done;
}

}  // namespace

uint64_t size_of_file(const fs::path& file) {
  std::error_code error;
  const uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

fs::path PromisedRoom::file(uint32_t number) const {
  return folder_ / (number == 0 ? std::string(prefix) : fmt::format("{}{}", prefix, number));
}

/// An earlier process may have left any of the files.
uint32_t PromisedRoom::count() {
  if (!count_) {
    count_ = 1;
    std::error_code error;
    for (fs::directory_iterator entry(folder_, error); entry != fs::directory_iterator();
         entry.increment(error)) {
      if (const std::string name = entry->path().filename(); name.starts_with(prefix)) {
        uint32_t number = 0;
        std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
        count_ = std::max(*count_, number < most_files ? number + 1 : 0);
      }
    }
  }
  return *count_;
}

std::vector<fs::path> PromisedRoom::files() {
  std::vector<fs::path> all;
  all.reserve(count());
  for (uint32_t number = 0; number < count(); ++number) {
    all.push_back(file(number));
  }
  return all;
}

uint64_t PromisedRoom::bytes() {
  uint64_t sum = 0;
  for (const fs::path& each : files()) {
    sum += size_of_file(each);
  }
  return sum;
}

void PromisedRoom::resize(uint64_t wanted) {
  const uint64_t file_bytes = std::clamp(round_up(wanted / 2, block_bytes), block_bytes, most_file_bytes);
  if (const uint64_t held = bytes(); wanted > held) {
    grow(wanted - held, file_bytes);
  } else {
    trim(held - wanted, wanted / file_bytes, file_bytes);
  }
}

void PromisedRoom::grow(uint64_t missing, uint64_t file_bytes) {
  for (uint32_t number = 0; missing > 0 && number < most_files; ++number) {
    const uint64_t size = size_of_file(file(number));
    const uint64_t added = std::min(missing, file_bytes - std::min(file_bytes, size));
    count_ = std::max(count(), number + 1);
    if (added > 0 && !allocate(file(number), size, added)) {
      return;
    }
    missing -= added;
  }
}

/// The first `files` keep `file_bytes` each.
void PromisedRoom::trim(uint64_t excess, uint64_t files, uint64_t file_bytes) {
  for (uint32_t number = count(); excess > 0 && number-- > 0;) {
    const uint64_t size = size_of_file(file(number));
    const uint64_t cut = std::min(excess, size - std::min(size, number < files ? file_bytes : 0));
    std::error_code error;
    if (cut < size) {
      fs::resize_file(file(number), size - cut, error);
    } else if (fs::remove(file(number), error); !error && number + 1 == count_) {
      count_ = number;
    }
    excess -= cut;
  }
}

}  // namespace pluck
