#include "ring/mappings.h"

#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <mutex>

namespace pluck {
namespace {

/// Each call holds up the process's other changes to its address space.
constexpr size_t piece_bytes = 2U << 20;

struct Mappings {
  std::mutex mutex;
  std::map<std::byte*, size_t> sizes;
};

/// Never destroyed, since threads may unmap while the process exits.
Mappings& mappings() {
  static auto* const all = new Mappings;
  return *all;
}

}  // namespace

void note_mapping(std::span<std::byte> memory) {
  const std::scoped_lock lock(mappings().mutex);
  mappings().sizes[memory.data()] = memory.size();
}

void forget_mapping(std::span<std::byte> memory) {
  const std::scoped_lock lock(mappings().mutex);
  mappings().sizes.erase(memory.data());
}

void shed_page_tables() {
  const std::scoped_lock lock(mappings().mutex);
  for (const auto& [begin, size] : mappings().sizes) {
    for (size_t at = 0; at < size; at += piece_bytes) {
      ::madvise(begin + at, std::min(piece_bytes, size - at), MADV_DONTNEED);
    }
  }
}

}  // namespace pluck
