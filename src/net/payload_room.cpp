#include "net/payload_room.h"

#include "net/frame_reader.h"
#include "net/payload_arena.h"

namespace pluck {

struct PayloadRoom::Block {
  Block() = default;
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;
  ~Block() { keep(0); }

  void keep(size_t bytes) { pages = pages.empty() ? pages : arena->shrink(pages, bytes); }

  std::shared_ptr<PayloadArena> arena;
  std::span<std::byte> pages;  ///< Of the arena. Otherwise it is on the heap.
  Buffer heap;
};

PayloadRoom::PayloadRoom(size_t most_bytes) : block_(std::make_shared<Block>()) {
  block_->arena = most_bytes >= least_aligned_payload_bytes ? PayloadArena::current() : nullptr;
  if (block_->arena) {
    block_->pages = block_->arena->allocate(payload_lead_bytes + most_bytes);
  }
  if (block_->pages.empty()) {
    block_->heap = Buffer(most_bytes);
    room_ = block_->heap.span();
  } else {
    room_ = block_->pages.subspan(payload_lead_bytes);
  }
}

Bytes PayloadRoom::take(size_t bytes) {
  return Bytes(block_, room_).slice(std::exchange(filled_, filled_ + bytes), bytes);
}

Bytes PayloadRoom::finish(std::span<const Bytes> parts) && {
  PayloadRoom own = std::exchange(*this, {});
  std::span<const Bytes> rest = parts;
  size_t in_place = 0;
  for (; !rest.empty() && rest.front().data() == own.room_.data() + in_place; rest = rest.subspan(1)) {
    in_place += rest.front().size();
  }
  // The heap cannot take back a part of a block.
  const size_t size = total_size(parts);
  const bool stays =
      own.block_ && !own.block_->pages.empty() && in_place == own.filled_ && size <= own.room_.size();
  return stays ? own.finish_with(rest) : PayloadRoom(size).finish_with(parts);
}

Bytes PayloadRoom::finish_with(std::span<const Bytes> rest) {
  for (const Bytes& part : rest) {
    std::copy_n(part.data(), part.size(), unfilled().data());
    filled_ += part.size();
  }
  block_->keep(payload_lead_bytes + filled_);
  return {block_, room_.first(filled_)};
}

}  // namespace pluck
