// A value as a small file holds it: with its version and a checksum.
#pragma once

#include <optional>

#include "format/codec.h"
#include "format/version.h"

namespace pluck {

struct Envelope {
  FormatVersion version = stored_version;
  Checksum sum{};
  Bytes contents;
};

/// Release 2f0afab takes a note or bookmark of a later version for none, and would then use run numbers again
/// after a restore. So what has gained no field since keeps that release's version.
template <class Value>
Bytes in_envelope(const Value& value) {
  constexpr FormatVersion first_with_notes = 4;
  Envelope envelope;
  envelope.contents = encode(value, envelope.version);
  if (encode(value, first_with_notes).text() == envelope.contents.text()) {
    envelope.version = first_with_notes;
  }
  envelope.sum = checksum(envelope.contents.view());
  return encode(envelope, stored_version);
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
