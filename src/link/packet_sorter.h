// Puts the packets that a link's clock keeps back in order, as a RingWriter needs them.
//
// A packet that is next goes straight to the ring, and any other is held. A hole is waited for until the
// packet after it has been held for `patience`, or no more can be held. It is then a gap for good, since
// records may already list it.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory_resource>
#include <string>
#include <vector>

#include "ring/ring_writer.h"

namespace pluck {

class PacketSorter {
 public:
  PacketSorter(const RingLayout& layout, Memory memory, size_t index, Duration patience,
               const CurrentHolds* holds = nullptr);

  /// `queued` is how long the packet had waited in the kernel by `now`.
  void add(const LinkPacket& packet, HostTime now, Duration queued = {});
  /// Gives up the holes that have been waited for long enough. All that had come by then has been added.
  void expire(HostTime now);
  /// Call it before the first packet of another sender is added. The link's clock is forgotten, unless it is
  /// the same board and goes on with its count.
  void change_sender(const LinkPacket& first, bool is_same_board, HostTime now);

  LinkHealth& health() { return writer_.health(); }

 private:
  struct Held {
    Instant since;
    Instant arrived;         ///< In the kernel.
    std::pmr::string bytes;  ///< A pmr::vector would be filled a byte at a time.

    ByteView samples() const { return std::as_bytes(std::span(bytes)); }
  };

  void hold(const LinkPacket& packet, HostTime now, Instant arrived);
  void put(SampleIndex first, ByteView samples, HostTime now);
  void leave_out(SampleIndex first, ByteView samples, HostTime now);
  void compare_with_ring(SampleIndex first, ByteView samples);
  void compare(ByteView samples, ByteView known);
  void note_contradiction(uint64_t samples);
  void release(HostTime now, Instant held_by);
  void release_first(HostTime now);

  Ring ring_;
  RingWriter writer_;
  Duration patience_;
  uint64_t usual_held_bytes_;
  uint64_t max_held_bytes_;  ///< In a burst.
  /// After a loss every packet is held for a while, and the links' threads would queue for the process's
  /// heap.
  std::pmr::unsynchronized_pool_resource pool_{{.largest_required_pool_block = 64U << 10}};
  std::pmr::map<SampleIndex, Held> held_{&pool_};  ///< By their first sample. All have the trusted offset.
  uint64_t held_bytes_ = 0;
  int64_t contest_samples_;
  int64_t taken_ = 0;               ///< All new samples so far, which is the measure of the next two.
  int64_t contradicted_until_ = 0;  ///< For a while after each contradiction,
  int64_t contested_until_ = 0;     ///< and after each that comes in that while.
  absl::btree_map<SampleIndex, Checksum>
      left_out_;                    ///< Of the trusted offset, as far back as the ring reaches.
  std::vector<std::byte> scratch_;  ///< One frame.
};

}  // namespace pluck
