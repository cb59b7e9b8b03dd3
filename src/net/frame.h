// A message on the wire is this header, then its body, then its payload.
//
// TCP's own checksum lets about one damaged segment in 65,536 through, so the header and the body each have
// one here. A payload is samples or a blob, whose checksums travel in bodies and are checked from end to end.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "format/message.h"

namespace pluck {

struct FrameHeader {
  Checksum body_checksum{};
  MessageKind kind = 0;
  uint16_t unused = 0;
  uint32_t body_bytes = 0;
  uint32_t payload_bytes = 0;
  /// Of the fields above. It is checked before the body has come, which a damaged length would wait for in
  /// vain.
  uint32_t own_checksum = 0;

  static FrameHeader of(MessageKind kind, ByteView body, size_t payload_bytes) {
    FrameHeader header{checksum(body), kind, 0, static_cast<uint32_t>(body.size()),
                       static_cast<uint32_t>(payload_bytes)};
    header.own_checksum = header.expected_checksum();
    return header;
  }

  bool valid() const {
    return own_checksum == expected_checksum() && body_bytes <= max_body_bytes &&
           payload_bytes <= max_payload_bytes;
  }

  /// It does not start from 0, or a stream of zeros would pass.
  uint32_t expected_checksum() const {
    const ByteView fields = std::as_bytes(std::span(this, 1)).first(offsetof(FrameHeader, own_checksum));
    return static_cast<uint32_t>(checksum(fields, Checksum{0xf7a3}));
  }
};
static_assert(sizeof(FrameHeader) == 24 && std::endian::native == std::endian::little);

}  // namespace pluck
