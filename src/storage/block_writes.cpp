#include "storage/block_writes.h"

#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <utility>
#include <vector>

#include "storage/disk.h"

namespace pluck {
namespace {

/// Each write costs a wake-up. But a page waits for the writes that the device already has.
constexpr uint64_t most_write_bytes = 2U << 20;

/// The blocks of one system call.
class GatheredWrite {
 public:
  explicit GatheredWrite(uint64_t bytes_left)
      : staging_(std::min(round_up(bytes_left, block_bytes), most_write_bytes) + block_bytes),
        free_(staging_.data() + (block_bytes - place_in_block(staging_.data()))) {}

  bool is_full() const { return bytes_ == most_write_bytes; }

  /// Returns what is left of `part`.
  ByteView take(ByteView part) {
    while (!part.empty() && !is_full()) {
      part = part.subspan(take_some(part.first(std::min(part.size(), most_write_bytes - bytes_))));
    }
    return part;
  }

  int write(int fd, uint64_t offset) {
    const size_t padding = round_up(bytes_, block_bytes) - bytes_;
    std::fill_n(free_, padding, std::byte{0});
    add(free_, padding);
    for (std::span<iovec> rest = vectors_; !rest.empty();) {
      const ssize_t written =
          ::pwritev(fd, rest.data(), static_cast<int>(rest.size()), static_cast<off_t>(offset));
      if (written < 0 && errno != EINTR) {
        return errno;
      }
      rest = skip(rest, std::max<ssize_t>(written, 0));
      offset += std::max<ssize_t>(written, 0);
    }
    return 0;
  }

 private:
  static size_t place_in_block(const std::byte* memory) {
    return reinterpret_cast<uintptr_t>(memory) % block_bytes;
  }

  static std::span<iovec> skip(std::span<iovec> vectors, size_t bytes) {
    for (; !vectors.empty() && bytes >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
      bytes -= vectors.front().iov_len;
    }
    if (!vectors.empty()) {
      vectors.front() = {static_cast<std::byte*>(vectors.front().iov_base) + bytes,
                         vectors.front().iov_len - bytes};
    }
    return vectors;
  }

  size_t take_some(ByteView bytes) {
    const size_t place = bytes_ % block_bytes;
    const bool lies_right = place_in_block(bytes.data()) == place;
    if (lies_right && place == 0 && bytes.size() >= block_bytes) {
      return add(bytes.data(), bytes.size() / block_bytes * block_bytes);
    }
    const size_t length = lies_right ? std::min(bytes.size(), block_bytes - place) : bytes.size();
    return add(std::exchange(free_, std::copy_n(bytes.data(), length, free_)), length);
  }

  size_t add(const std::byte* memory, size_t length) {
    if (memory != end_) {
      vectors_.push_back({const_cast<std::byte*>(memory), 0});
    }
    vectors_.back().iov_len += length;
    end_ = memory + length;
    bytes_ += length;
    return length;
  }

  Buffer staging_;
  std::byte* free_;  ///< In `staging_`.
  std::vector<iovec> vectors_;
  const std::byte* end_ = nullptr;  ///< Of the last vector.
  uint64_t bytes_ = 0;
};

}  // namespace

int write_in_blocks(int fd, std::span<const Bytes> parts, uint64_t offset) {
  const uint64_t end = offset + total_size(parts);
  GatheredWrite gathered(end - offset);
  for (const Bytes& part : parts) {
    for (ByteView rest = gathered.take(part.view()); !rest.empty(); rest = gathered.take(rest)) {
      if (const int error = gathered.write(fd, offset)) {
        return error;
      }
      offset += most_write_bytes;
      gathered = GatheredWrite(end - offset);
    }
  }
  return gathered.write(fd, offset);
}

}  // namespace pluck
