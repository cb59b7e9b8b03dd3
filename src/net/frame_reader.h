#pragma once

#include <array>
#include <functional>
#include <span>

#include "net/frame.h"

namespace pluck {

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

 private:
  bool has_header() const { return header_filled_ == sizeof header_; }
  size_t lacking() const { return body_.size() + payload_.size() - filled_; }
  std::array<Room, 2> message_rooms();
  bool start_message();
  Message finish_message();

  FrameHeader header_;
  size_t header_filled_ = 0;
  Buffer body_;
  Buffer payload_;
  size_t filled_ = 0;  ///< Of the body and then the payload.
  bool expects_large_ = false;
};

}  // namespace pluck
