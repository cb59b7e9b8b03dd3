// What the leader works on has mostly left the processor's cache, or was written by another core. Asking for
// it ahead lets many such reads overlap.
#pragma once

#include <cstddef>

namespace pluck {

/// How many triggers ahead to ask.
inline constexpr size_t prefetch_distance = 8;

template <class T>
void prefetch(const T* first, size_t count = 1) {
  constexpr size_t cache_line = 64;
  for (size_t offset = 0; offset < count * sizeof(T); offset += cache_line) {
    __builtin_prefetch(reinterpret_cast<const char*>(first) + offset);
  }
}

}  // namespace pluck
