#include "core/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace pluck {

std::span<std::byte> map_for_huge_pages(int descriptor, size_t size, int protection) {
  const auto page = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  const size_t whole = (size + page - 1) / page * page;
  void* const room = ::mmap(nullptr, whole + huge_page_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) {
    return {};
  }
  const size_t lead = -reinterpret_cast<uintptr_t>(room) % huge_page_bytes;
  std::byte* const start = static_cast<std::byte*>(room) + lead;
  if (::mmap(start, size, protection, MAP_SHARED | MAP_FIXED, descriptor, 0) == MAP_FAILED) {
    ::munmap(room, whole + huge_page_bytes);
    return {};
  }
  if (lead > 0) {
    ::munmap(room, lead);
  }
  ::munmap(start + whole, huge_page_bytes - lead);
  return {start, size};
}

bool gather_into_huge_pages(std::span<std::byte> memory) {
  constexpr int collapse = 25;  // MADV_COLLAPSE, which glibc names only from 2.37 on.
  return ::madvise(memory.data(), memory.size() / huge_page_bytes * huge_page_bytes, collapse) == 0;
}

}  // namespace pluck
