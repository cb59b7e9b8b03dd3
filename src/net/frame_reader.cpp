#include "net/frame_reader.h"

#include <algorithm>

namespace pluck {
namespace {

/// After a message this large the next probably is too, so little of it is read by way of the scratch memory.
constexpr size_t large_message_bytes = 32U << 10;
constexpr size_t scratch_after_large_bytes = 4U << 10;

size_t move_bytes(ByteView& from, FrameReader::Room to) {
  const size_t count = std::min(from.size(), to.size());
  std::copy_n(from.begin(), count, to.begin());
  from = from.subspan(count);
  return count;
}

Buffer buffer_of(size_t size) {
  return size == 0 ? Buffer() : Buffer(size);
}

}  // namespace

std::array<FrameReader::Room, 3> FrameReader::rooms(Room scratch) {
  const auto [body, payload] = message_rooms();
  return {body, payload,
          expects_large_ ? scratch.first(std::min(scratch.size(), scratch_after_large_bytes)) : scratch};
}

bool FrameReader::take(size_t count, Room scratch, const Deliver& deliver) {
  const size_t in_place = std::min(count, lacking());
  filled_ += in_place;
  ByteView rest = scratch.first(count - in_place);
  while (true) {
    if (!has_header()) {
      header_filled_ +=
          move_bytes(rest, std::as_writable_bytes(std::span(&header_, 1)).subspan(header_filled_));
      if (!has_header()) {
        return true;
      }
      if (!start_message()) {
        return false;
      }
    }
    for (const Room room : message_rooms()) {
      filled_ += move_bytes(rest, room);
    }
    if (lacking() > 0) {
      return true;
    }
    if (checksum(body_.span()) != header_.body_checksum || !deliver(finish_message())) {
      return false;
    }
  }
}

std::array<FrameReader::Room, 2> FrameReader::message_rooms() {
  const size_t in_body = std::min(filled_, body_.size());
  return {body_.span().subspan(in_body), payload_.subspan(filled_ - in_body)};
}

bool FrameReader::start_message() {
  if (!header_.valid()) {
    return false;
  }
  body_ = buffer_of(header_.body_bytes);
  const size_t slack = header_.payload_bytes >= least_aligned_payload_bytes ? payload_page_bytes : 0;
  payload_memory_ = buffer_of(header_.payload_bytes + slack);
  const auto address = reinterpret_cast<uintptr_t>(payload_memory_.data());
  payload_ = payload_memory_.span().subspan(slack > 0 ? (payload_lead_bytes - address) % slack : 0,
                                            header_.payload_bytes);
  expects_large_ = lacking() >= large_message_bytes;
  return true;
}

Message FrameReader::finish_message() {
  header_filled_ = 0;
  filled_ = 0;
  const Room payload = std::exchange(payload_, {});
  const size_t start = payload.data() - payload_memory_.data();
  return {header_.kind, std::exchange(body_, {}).share(),
          std::exchange(payload_memory_, {}).share(start, payload.size())};
}

}  // namespace pluck
