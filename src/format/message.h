// A message is a struct with a `kind`, encoded by codec.h, and an optional payload of raw bytes beside it.
//
// Kinds by header: 1-9 here and in net/setup.h, 10-29 readout, 30-39 builder, 40-69 storage, 70-99 trigger,
// 100-119 etcd nodes.
#pragma once

#include <string>
#include <vector>

#include "core/bytes.h"
#include "core/range.h"
#include "format/blob.h"
#include "format/codec.h"

namespace pluck {

inline constexpr uint64_t max_body_bytes = 16U << 20;
inline constexpr uint64_t max_payload_bytes = max_blob_bytes;

using MessageKind = uint16_t;

struct Message {
  MessageKind kind = 0;
  Bytes body;
  Bytes payload;
  FormatVersion version = newest_version;  ///< That of its connection.
};

/// Calls `handle` with the message decoded as the one of `Bodies` that has its kind. False if none has, or if
/// the message is malformed; the receiver then closes the connection.
template <class... Bodies, class Handle>
bool dispatch(const Message& message, Handle handle) {
  const auto attempt = [&]<class Body>(std::type_identity<Body>) {
    std::optional<Body> body = decode<Body>(message.body.view(), message.version);
    if (body) {
      handle(std::move(*body));
    }
    return body.has_value();
  };
  return ((message.kind == Bodies::kind && attempt(std::type_identity<Bodies>{})) || ...);
}

/// Every node but a link answers this at once with a Report, however busy it is.
struct AskReport {
  static constexpr MessageKind kind = 1;
};

/// Named as in Prometheus, without the prefix: a counter's name ends in `_total`.
struct Metric {
  std::string name;
  double value = 0;
};

struct Report {
  static constexpr MessageKind kind = 2;
  bool ready = false;  ///< Whether the node is doing its job.
  DetectorTime clock;  ///< Its host's clock.
  std::vector<Metric> metrics;
  std::vector<std::string> alarms;  ///< In plain words.
  /// From a storage node: the others that could be gone now without its `single_copy_blobs` being too low.
  /// Those that it knows to be retired are among them.
  RangeSet<StorageId> covered;
};

}  // namespace pluck
