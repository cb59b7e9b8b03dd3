#include "net/send_queue.h"

namespace pluck {

bool SendQueue::push(MessageKind kind, Bytes body, std::span<const Bytes> payload) {
  const size_t payload_bytes = total_size(payload);
  const size_t size = sizeof(FrameHeader) + body.size() + payload_bytes;
  if (body.size() > max_body_bytes || payload_bytes > max_payload_bytes || bytes_ + size > max_bytes ||
      parts_.size() >= max_parts) {
    return false;
  }
  const FrameHeader header = FrameHeader::of(kind, body.view(), payload_bytes);
  parts_.push_back({header, std::move(body)});
  for (const Bytes& bytes : payload) {
    if (!bytes.empty()) {
      parts_.push_back({std::nullopt, bytes});
    }
  }
  bytes_ += size;
  return true;
}

std::span<iovec> SendQueue::front(std::span<iovec> vectors) const {
  size_t used = 0;
  size_t skip = sent_;
  for (const Part& part : parts_) {
    for (const ByteView bytes : {part.header_bytes(), part.bytes.view()}) {
      if (skip >= bytes.size()) {
        skip -= bytes.size();
        continue;
      }
      const ByteView unsent = bytes.subspan(std::exchange(skip, 0));
      vectors[used++] = {const_cast<std::byte*>(unsent.data()), unsent.size()};
      if (used == vectors.size()) {
        return vectors;
      }
    }
  }
  return vectors.first(used);
}

void SendQueue::pop(size_t count) {
  PLUCK_CHECK(count <= bytes_);
  bytes_ -= count;
  sent_ += count;
  while (!parts_.empty() && sent_ >= parts_.front().size()) {
    sent_ -= parts_.front().size();
    parts_.pop_front();
  }
}

}  // namespace pluck
