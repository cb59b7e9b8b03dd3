// How a link, real or simulated, puts samples into its ring. ring.h says why readers are safe from it.
#pragma once

#include <absl/functional/function_ref.h>

#include "ring/current_rings.h"
#include "ring/hold_writer.h"
#include "ring/link_clock.h"
#include "ring/ring.h"

namespace pluck {

/// The one writer of one ring, for one thread. It may be killed at any point, and another may then carry on.
///
/// Give it samples in the order of their time; whatever is left out becomes a gap. It drops, without harm,
///  - samples whose count it has passed, such as repeats;
///  - samples whose timestamps a LinkClock does not believe, so a wrong clock makes no record wrong;
///  - the rest of a frame that has too many holes, or any hole if the links are simulated.
///
/// Every `now` is the host's own clock, to which the writer adds `clock_offset_s`. If that clock is set back
/// under a link that keeps its own time, the writer goes on with the link. If the link follows the clock
/// back, so does the writer. It uses a timestamp a second time only once the readout node has said that no
/// trigger needs the first sample of that name, and leaves a gap wherever two passes of the clock meet.
///
/// Given the hold areas, it overwrites no claimed frame for which they have room.
class RingWriter {
 public:
  /// Puts a range of samples, all in one frame, into exactly as much room.
  using Fill = absl::FunctionRef<void(SampleRange, Memory)>;

  /// The writer of `layout.links[index]`, in memory that attach_block() has accepted.
  RingWriter(const RingLayout& layout, Memory memory, size_t index, const CurrentHolds* holds = nullptr);
  /// The same, but it moves with `rings` to each new file, and drops all samples while there is none.
  RingWriter(const CurrentRings& rings, size_t index, const CurrentHolds* holds);

  /// Copies whole samples. The first has the timestamp `first` and the count `count`. `now` is a
  /// HostTime::now() from after the last was taken.
  void write(SampleIndex first, SampleCount count, ByteView samples, HostTime now);
  /// The same, but has `fill` produce the samples in place.
  void write(SampleRange range, SampleCount count, HostTime now, Fill fill);
  /// Says that the link has dropped these samples, so that readers need not wait for the next ones to learn
  /// it.
  void skip(SampleRange range, SampleCount count, HostTime now);
  template <class First = SampleIndex, class Second, class Third>
  void write(First /*first*/, Second&& /*second*/, Third&& /*third*/) {
    static_assert(
        sizeof(First) == 0,
        "RingWriter::write now needs the link's boot number and count of samples: call write(first, "
        "SampleCount{boot, count}, samples, HostTime::now()). See docs/reference/link-protocol.md.");
  }

  /// write() in two steps, for a source that undoes reordering. It screens each piece as it comes, and puts
  /// those that are `kept` in order. `put_the_rest` is called when all that it still has must be put.
  /// While there are no rings, every piece is `unproven`.
  LinkClock::Verdict screen(SampleRange range, SampleCount count, HostTime now, Duration queued,
                            absl::FunctionRef<void()> put_the_rest);
  void put(SampleIndex first, ByteView samples, HostTime now);
  /// In place of put(), to make the piece a gap.
  void leave_out(SampleRange range, HostTime now);
  /// A piece that begins here or earlier leaves no hole.
  SampleIndex next() const { return clock_.next(); }

  /// Leaves a gap before whatever is written next, so that no complete record has samples from both sides.
  void break_stream();
  LinkClock& clock() { return clock_; }
  uint64_t next_boot() const { return clock_.next_boot(); }

  /// The writer keeps the counts of samples. A source adds what only it can see, such as damaged packets.
  LinkHealth& health() { return *ring_.health_; }

 private:
  RingWriter(const CurrentRings& rings, size_t index, const CurrentHolds* holds, CurrentRings::Lease lease);

  SampleRange range_of(SampleIndex first, ByteView samples) const;
  bool is_kept(SampleRange range, SampleCount count, HostTime now);
  void put(SampleRange range, HostTime now, Fill fill);
  SampleRange admit(SampleRange range, HostTime now);
  bool follow_rings(absl::FunctionRef<void()> put_the_rest);
  void count_passed(SampleRange range);
  void note_out_of_time(SampleRange range, Doubt doubt, Duration lead);
  void count_lost(SampleRange range);
  void forget_unneeded(SampleIndex offered, SampleIndex limit);
  void begin_stretch(SampleIndex begin);
  void store_history();
  void give_next_slot_to(FrameIndex frame);
  size_t vacate_an_offset();
  bool is_found_under(uint64_t offset, Ring::Slot slot) const;
  void write_in_frame(SampleRange part, Fill fill);
  void set_written(SampleIndex end);

  Ring ring_;
  Geometry geometry_;
  Duration clock_offset_;
  bool is_simulated_;
  const SharedWord* reuse_mark_;
  WriterHistory* history_;
  LinkClock clock_;
  HoldWriter hold_;
  SampleIndex stretch_begin_;
  SampleSet earlier_;  ///< Covers every timestamp that was written before the current stretch.

  const CurrentRings* rings_ = nullptr;
  const CurrentHolds* holds_ = nullptr;
  size_t index_ = 0;
  CurrentRings::Lease lease_;
};

}  // namespace pluck
