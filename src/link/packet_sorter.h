// Puts one link's packets back in order, as a RingWriter needs them, and keeps out those with a wrong
// timestamp.
//
// A packet that is next goes straight to the ring. Any other is held, and the ring moves on to it only once
// the link itself has: when most of the link's latest packets lie beyond it. So one timestamp cannot drag the
// link ahead. A packet that is stamped too late is still held when the true one for its place comes, and
// loses to it. A LeapWatch keeps out whole runs of packets with a wrong clock, and a RivalWatch those of two
// boards.
//
// A hole is waited for until the packet after it has been held for `patience`, or no more can be held. It is
// then a gap for good, since records may already list it.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "link/copy_watch.h"
#include "link/rival_watch.h"
#include "ring/leap_watch.h"
#include "ring/ring_writer.h"

namespace pluck {

/// Both of the host's clocks, read together.
struct Moment {
  Instant now;
  DetectorTime clock;
  Duration queued{};  ///< How long the packet at hand had waited in the kernel by then.
};

class PacketSorter {
 public:
  PacketSorter(const RingLayout& layout, Memory memory, size_t index, Duration patience,
               const CurrentHolds* holds = nullptr);

  void add(SampleRange range, ByteView samples, Moment moment);
  /// Gives up the holes that have been waited for long enough. All that had come by then has been added.
  void expire(Moment moment);
  /// Leaves a gap before whatever is added next, so that no complete record has samples from both sides.
  void break_stream(Moment moment);

  LinkHealth& health() { return writer_.health(); }

 private:
  struct Arrival {
    SampleRange range;
    Instant at;
    Instant reached_host_at;  ///< Before it waited in the kernel.
    int64_t samples_before =
        0;  ///< That the link had brought. It is a clock that no pause of this process moves.
    bool in_sequence = false;  ///< It began where one of the last few packets had ended.
    bool is_early = false;     ///< For the host's clock, or for the pace of its link.
    int64_t distance = 0;      ///< From where the link was, in samples.
    bool is_punctual = false;  ///< As in LeapWatch.
    bool is_on_pace = false;   ///< It came no earlier than the link's packets usually do.
    bool is_suspect = false;   ///< It is ahead of the host's clock, and may be the first of a leap.
    bool is_unlikely = false;  ///< A suspect that is used only if it has swapped, and loses to any rival.
    /// The packet whose turn it may have taken.
    std::optional<SampleIndex> came_instead_of = std::nullopt;
    bool has_swapped = false;  ///< That packet has come in just this one's turn.

    /// Whether its timestamp is clearly the more credible.
    bool beats(const Arrival& rival) const;
  };
  struct Held {
    Arrival arrival;
    std::pmr::string bytes;  ///< A pmr::vector would be filled a byte at a time.

    ByteView samples() const { return std::as_bytes(std::span(bytes)); }
  };
  struct Written {
    SampleIndex end;
    int64_t samples_before = 0;  ///< As in Arrival.
  };
  /// What a new packet is, beside those that are held.
  enum class Conflict : uint8_t { wanted, repeated, contradicted, went_back };
  using HeldPackets = std::pmr::map<SampleIndex, Held>;  ///< By their end. They do not overlap.

  ByteView part_of(ByteView samples, SampleRange range, SampleRange part) const;
  HeldPackets::iterator first_ending_after(SampleIndex sample);
  SampleIndex front() const;
  SampleIndex furthest() const;
  bool was_overtaken(const Arrival& arrival) const;
  bool has_hole_within(Duration reach, const Arrival& arrival) const;
  bool follows_an_earlier_one(const Arrival& arrival) const;
  bool is_borne_out(const Arrival& arrival) const;
  void note_written(const Arrival& arrival);
  Duration lone_wait(const Arrival& arrival) const;

  void start_afresh();
  void drop_misstamped(SampleRange range);
  bool is_in_sequence(SampleRange range) const;
  bool is_well_ahead(SampleRange range) const;
  void set_aside(SampleRange range, ByteView samples);
  void end_trial(bool is_passed);
  void give_up_before(SampleIndex sample);
  void sort(Arrival arrival, ByteView samples);
  void drop_suspects();
  bool has_come(SampleIndex sample) const;
  bool may_stand_in(const Arrival& arrival) const;
  void drop_passed(SampleRange whole, SampleRange passed, ByteView samples);
  void note_stand_in(SampleRange next);
  void note_swap(SampleRange next);
  bool is_established(HeldPackets::const_iterator held) const;
  bool is_gone_back_over(const Arrival& held, const Arrival& arrival) const;
  Conflict settle_conflicts(const Arrival& arrival, ByteView samples);
  void hold(const Arrival& arrival, ByteView samples);
  void release_ready();
  void release_first();
  HeldPackets::iterator discard(HeldPackets::iterator held);
  HeldPackets::iterator forget(HeldPackets::iterator held);
  void write(const Arrival& arrival, ByteView samples);

  Ring ring_;
  RingWriter writer_;
  Geometry geometry_;
  Duration clock_offset_;
  Duration patience_;
  uint64_t max_held_bytes_;

  SampleIndex next_;  ///< The samples before this one are written or given up.
  LeapWatch leaps_;
  RivalWatch rivals_;
  CopyWatch copies_;  ///< It sees only the packets of probations.
  Arrival last_written_;
  int64_t samples_brought_ = 0;
  /// After a loss every packet is held for a while, and the links' threads would queue for the process's
  /// heap.
  std::pmr::unsynchronized_pool_resource pool_{{.largest_required_pool_block = 64U << 10}};
  HeldPackets held_{&pool_};
  /// Of the packets in the last `patience` of the ring, each that came before all above it. In order.
  std::pmr::deque<Written> earliest_written_{&pool_};
  uint64_t held_bytes_ = 0;
  bool has_suspects_ = false;            ///< Whether some may be held.
  std::array<SampleRange, 3> latest_{};  ///< The last packets to come, the newest first.
  Instant latest_at_;
  Instant added_at_;     ///< Of the last packet, whatever became of it.
  HostTime arrived_at_;  ///< When that reached the host. All that is held was in time by then.
  SampleSet holes_;      ///< What had not come when it was given up. Older ones are merged.
  /// Packets in sequence that the LeapWatch has not yet decided on.
  std::vector<std::pair<SampleRange, std::vector<std::byte>>> on_trial_;
  uint64_t trial_bytes_ = 0;
  std::vector<std::byte> scratch_;  ///< One frame.
};

}  // namespace pluck
