// Huge pages for files in memory, which Linux gives only when asked. They spare each reader of a page a walk
// through the page tables, and a direct write the pinning of 512 pages.
#pragma once

#include <cstddef>
#include <span>

namespace pluck {

inline constexpr size_t huge_page_bytes = 2U << 20;

/// Maps the file's first bytes, shared, at an address where they can be huge pages. Empty on failure, with
/// errno set.
std::span<std::byte> map_for_huge_pages(int descriptor, size_t size, int protection);

/// Moves whole huge pages' worth of such a mapping into huge pages, for all who have it mapped. Each must
/// have a page already. False if any stays as it was, as before Linux 6.1 or when none is free.
bool gather_into_huge_pages(std::span<std::byte> memory);

}  // namespace pluck
