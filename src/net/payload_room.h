#pragma once

#include "core/bytes.h"

namespace pluck {

/// Memory in which a payload is put together from the front. A large one lies in the process's PayloadArena
/// if that has room, and a SocketWorld then passes it to a node of the same host without a copy.
class PayloadRoom {
 public:
  PayloadRoom() = default;
  explicit PayloadRoom(size_t most_bytes);

  bool empty() const { return filled_ == 0; }
  std::span<std::byte> unfilled() const { return room_.subspan(filled_); }
  /// The next bytes of unfilled(), which must not be written again.
  Bytes take(size_t bytes);

  /// Joins the parts, and gives up the room that is left. If they begin with all that was taken, in order,
  /// only the others need be copied.
  Bytes finish(std::span<const Bytes> parts) &&;

 private:
  struct Block;

  Bytes finish_with(std::span<const Bytes> rest);

  std::shared_ptr<Block> block_;
  std::span<std::byte> room_;
  size_t filled_ = 0;
};

}  // namespace pluck
