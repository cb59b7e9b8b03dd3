#pragma once

#include <array>
#include <functional>
#include <span>

#include "net/frame.h"

namespace pluck {

/// A payload of this size or more starts `payload_lead_bytes` into a page of memory. A storage node can then
/// write it, behind a header of that size, without copying it.
inline constexpr size_t least_aligned_payload_bytes = 128U << 10;
inline constexpr size_t payload_lead_bytes = 72;
inline constexpr size_t payload_page_bytes = 4096;

/// Cuts one connection's bytes into messages.
///
/// It has no buffer of its own, since a process may have thousands of connections. Each read goes first into
/// what the current message still lacks, and then into scratch memory that all connections share. So one read
/// takes many small messages, most of a large one lands where it stays, and no message keeps another's
/// memory alive.
class FrameReader {
 public:
  using Room = std::span<std::byte>;
  /// Returns whether to go on.
  using Deliver = std::function<bool(Message)>;

  /// Where the next read should put its bytes, in order. The last is a part of `scratch`.
  std::array<Room, 3> rooms(Room scratch);
  /// Takes the `count` bytes that were read into rooms(scratch). False if they are damaged or malformed, or
  /// if `deliver` said to stop. The reader must not be used after that.
  bool take(size_t count, Room scratch, const Deliver& deliver);
  /// How many bytes must come before a message is whole, as far as its header has told.
  size_t lacking() const { return body_.size() + payload_.size() - filled_; }

 private:
  bool has_header() const { return header_filled_ == sizeof header_; }
  std::array<Room, 2> message_rooms();
  bool start_message();
  Message finish_message();

  FrameHeader header_;
  size_t header_filled_ = 0;
  Buffer body_;
  Buffer payload_memory_;
  Room payload_;
  size_t filled_ = 0;  ///< Of the body and then the payload.
  bool expects_large_ = false;
};

}  // namespace pluck
