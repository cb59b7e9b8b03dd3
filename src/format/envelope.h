// A value as a small file holds it: with its version and a checksum.
#pragma once

#include <optional>

#include "format/codec.h"
#include "format/version.h"

namespace pluck {

struct Envelope {
  FormatVersion version = newest_version;
  Checksum sum{};
  Bytes contents;
};

template <class Value>
Bytes in_envelope(const Value& value) {
  Envelope envelope;
  envelope.contents = encode(value, envelope.version);
  envelope.sum = checksum(envelope.contents.view());
  return encode(envelope);
}

/// Nothing if it is damaged, or of a later version. Padding may follow it.
inline std::optional<Envelope> sound_envelope(ByteView bytes) {
  Decoder decoder(bytes);
  Envelope envelope;
  decoder.get(envelope);
  if (!decoder.ok() || envelope.version > newest_version ||
      envelope.sum != checksum(envelope.contents.view())) {
    return std::nullopt;
  }
  return envelope;
}

template <class Value>
std::optional<Value> open_envelope(ByteView bytes) {
  const std::optional<Envelope> envelope = sound_envelope(bytes);
  return envelope ? decode<Value>(envelope->contents.view(), envelope->version) : std::nullopt;
}

}  // namespace pluck
