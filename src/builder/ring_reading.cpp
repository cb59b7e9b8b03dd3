#include "builder/ring_reading.h"

namespace pluck {

void RingReading::run() {
  ReadAhead& ahead = writer->plan_reading();
  uint64_t bytes = 0;
  uint64_t needed = 0;
  for (const Read& read : reads) {
    read.rings->plan_reading(read.request.pieces, ahead);
    needed = std::max(needed, bytes + writer->room_needed(read.request.bytes));
    bytes += read.request.bytes;
  }
  room = PayloadRoom(needed);
  for (Read& read : reads) {
    writer->start_in(room.unfilled());
    if (read.rings->complete(read.request.pieces, read.reply, *writer)) {
      read.payload = room.take(writer->filled());
    }
  }
}

}  // namespace pluck
