#include "core/bytes.h"

#include <isa-l/crc64.h>

#include <algorithm>

namespace pluck {
namespace {

/// ISA-L returns with the upper halves of the vector registers in use, which can make the vector code that
/// follows several times slower.
void clear_upper_vector_halves() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) {
    asm volatile("vzeroupper");
  }
#endif
}

}  // namespace

Bytes Bytes::copy_of(ByteView view) {
  Buffer buffer(view.size());
  // Not std::ranges::copy, which in GCC 12 moves constant bytes one at a time.
  std::copy_n(view.data(), view.size(), buffer.data());
  return buffer.share();
}

Bytes Bytes::join(std::span<const Bytes> parts) {
  if (parts.size() == 1) {
    return parts.front();
  }
  Buffer buffer(total_size(parts));
  std::byte* out = buffer.data();
  for (const Bytes& part : parts) {
    out = std::copy_n(part.data(), part.size(), out);
  }
  return buffer.share();
}

size_t total_size(std::span<const Bytes> parts) {
  size_t total = 0;
  for (const Bytes& part : parts) {
    total += part.size();
  }
  return total;
}

bool has_fast_crc() {
#ifdef __x86_64__
  return __builtin_cpu_supports("pclmul");
#else
  return true;
#endif
}

Checksum checksum(ByteView bytes, Checksum so_far) {
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  const Checksum sum{(has_fast_crc() ? crc64_ecma_refl : crc64_ecma_refl_base)(static_cast<uint64_t>(so_far),
                                                                               data, bytes.size())};
  clear_upper_vector_halves();
  return sum;
}

Checksum checksum(std::span<const Bytes> parts) {
  Checksum sum{};
  for (const Bytes& part : parts) {
    sum = checksum(part.view(), sum);
  }
  return sum;
}

}  // namespace pluck
