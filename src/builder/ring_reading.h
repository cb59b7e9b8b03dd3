#pragma once

#include "builder/local_rings.h"
#include "builder/request_list.h"
#include "net/payload_room.h"

namespace pluck {

/// Requests of one part for the rings of the builder's own host. It owns all that it touches, so any thread
/// may run it.
struct RingReading {
  struct Read {
    Request request;
    std::shared_ptr<const LocalRings> rings;
    Fetched reply;                 ///< At first, which pieces to read.
    std::optional<Bytes> payload;  ///< Nothing if any of their samples was not in the rings.
  };

  void run();

  std::vector<Read> reads;
  std::unique_ptr<PieceWriter> writer;
  PayloadRoom room;  ///< With the payloads, one after another as in a pack.
};

}  // namespace pluck
