// How a link, real or simulated, puts samples into its ring. ring.h says why readers are safe from it.
#pragma once

#include <absl/functional/function_ref.h>

#include "ring/current_rings.h"
#include "ring/hold_writer.h"
#include "ring/link_clock.h"
#include "ring/ring.h"
#include "ring/source_watch.h"

namespace pluck {

/// The one writer of one ring, for one thread. It may be killed at any point, and another may then carry on.
///
/// Give it samples in the order of their time; whatever is left out becomes a gap. It drops, without harm,
///  - samples that it has already passed, such as repeats and those of a link whose own clock jumps back;
///  - samples more than max_link_clock_lead ahead of `now`, so a link's wild clock cannot wipe the buffer;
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
  /// The same, but it moves with `rings` to each new file, and drops all samples while there is none. This is
  /// an outside source's writer, so it also drops what a SourceWatch does not believe.
  RingWriter(const CurrentRings& rings, size_t index, const CurrentHolds* holds);

  /// Copies whole samples, of which the first has the number `first`. `now` is the host's clock.
  void write(SampleIndex first, ByteView samples, HostTime now);
  /// The same, but has `fill` produce the samples in place.
  void write(SampleRange range, HostTime now, Fill fill);
  /// Says that these samples will never come, so that readers need not wait for the next ones to learn it.
  void skip(SampleRange range, HostTime now);
  /// Leaves a gap before whatever is written next, so that no complete record has samples from both sides.
  void break_stream();

  /// The first sample that is too far ahead to be written, now that the link has offered these.
  SampleIndex limit(SampleRange offered, HostTime now);

  /// The writer keeps the counts of samples. A source adds what only it can see, such as damaged packets.
  LinkHealth& health() { return *ring_.health_; }
  /// Counts samples that a source drops itself, as early, late or repeated, and notes their clock offset.
  void count_dropped(LinkCount cause, SampleRange range, DetectorTime now);
  /// The same for samples whose place has been passed, which are repeated if the ring has them, or else late.
  void count_passed(SampleRange range, DetectorTime now);

 private:
  RingWriter(const CurrentRings& rings, size_t index, const CurrentHolds* holds, CurrentRings::Lease lease);

  SampleRange admit(SampleRange range, HostTime now);
  bool follow_rings();
  bool is_believed(SampleRange range, HostTime now, Fill fill);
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
  const SharedWord* reuse_mark_;
  WriterHistory* history_;
  LinkClock link_clock_;
  HoldWriter hold_;
  SampleIndex stretch_begin_;
  SampleSet earlier_;  ///< Covers every timestamp that was written before the current stretch.

  const CurrentRings* rings_ = nullptr;
  const CurrentHolds* holds_ = nullptr;
  size_t index_ = 0;
  CurrentRings::Lease lease_;
  std::optional<SourceWatch> watch_;
};

}  // namespace pluck
