// Byte strings that are shared, not copied, on their way from socket to socket or disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "core/result.h"

namespace pluck {

using ByteView = std::span<const std::byte>;

/// An immutable view that keeps its memory alive.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, ByteView view) : owner_(std::move(owner)), view_(view) {}

  static Bytes copy_of(ByteView view);
  static Bytes copy_of(std::string_view text) { return copy_of(std::as_bytes(std::span(text))); }
  static Bytes join(std::span<const Bytes> parts);

  const std::byte* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  ByteView view() const { return view_; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data()), size()}; }

  Bytes slice(size_t offset, size_t length) const {
    PLUCK_CHECK(offset <= size() && length <= size() - offset);
    return {owner_, view_.subspan(offset, length)};
  }

 private:
  std::shared_ptr<const void> owner_;
  ByteView view_;
};

/// Uninitialised memory that one owner fills and then shares as Bytes.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size) : memory_(std::make_shared_for_overwrite<std::byte[]>(size)), size_(size) {}

  std::byte* data() { return memory_.get(); }
  size_t size() const { return size_; }
  std::span<std::byte> span() { return {data(), size_}; }

  /// The owner must not write to the shared part again.
  Bytes share(size_t offset, size_t length) const {
    return Bytes(memory_, {memory_.get(), size_}).slice(offset, length);
  }
  Bytes share() const { return share(0, size_); }

 private:
  std::shared_ptr<std::byte[]> memory_;
  size_t size_ = 0;
};

size_t total_size(std::span<const Bytes> parts);

/// Without it, call only the `_base` CRCs of ISA-L, which takes SSE4.2 to imply carry-less multiplication.
bool has_fast_crc();

/// A CRC-64. `checksum(b, checksum(a))` is the checksum of a followed by b.
enum class Checksum : uint64_t {};
Checksum checksum(ByteView bytes, Checksum so_far = {});
Checksum checksum(std::span<const Bytes> parts);

}  // namespace pluck
