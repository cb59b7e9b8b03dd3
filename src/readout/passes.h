// Keeps the samples of two passes of a clock out of complete records (R2).
//
// A time is *spent* if other samples may have been given out under it: by earlier rings, as the leader says,
// or by these before their clock went back. It is *repeated* once a link may bring it again. The leader
// calls no record of a repeated time complete. So it is enough that **a sample at or next to a repeated time
// goes only to a leader which has said that it knows.** No clock has a say in that (T5).
//
//  - New rings give no samples until a Keep names them. All that a Keep calls recorded until then is
//    therefore of earlier rings.
//  - A link writes a timestamp of these rings again only once the leader knows. See ReuseMark.
//  - Builders leave spent times to the readout node, so it does no harm if that is paused or dead.
//  - A dump cannot wait for a leader, and lists a gap itself.
//
// See journal/passes-of-a-clock.md.
#pragma once

#include "format/readout_messages.h"
#include "readout/served_links.h"
#include "ring/spent_times.h"

namespace pluck {

class Passes {
 public:
  Passes(const RingLayout& rings, Memory ring_memory, const HoldLayout& holds, Memory hold_memory,
         std::span<const ServedLink> links);

  /// Call it for each Keep that is heeded.
  void on_keep(const Keep& keep, Instant now);
  /// For what a dump has stored from them.
  void add_from_earlier_rings(const SampleSet& times);
  /// Announces that the links are about to write these times again. There must be a reuse mark.
  void add_reused(const SampleSet& times);
  void describe(Kept& kept) const;

  /// Whether the latest leader knows of all that has been announced.
  bool is_heard() const { return heard_by_.has_value(); }
  /// Whether a fetch of that epoch may have these samples. It counts only after they are copied.
  bool may_give(std::span<const SampleRange> ranges, Epoch epoch) const;
  /// As in Kept.
  SampleSet repeated() const;
  /// Nothing until the rings are open.
  std::optional<SampleSet> spent_by_earlier_rings() const;

 private:
  /// The times of earlier rings that a link has reached, and that are not announced yet.
  SampleSet unannounced() const;
  void announce(SampleSet times);
  Pass present() const;

  Geometry geometry_;
  std::span<const ServedLink> links_;
  SpentTimes spent_;
  const SharedWord& served_since_;
  SharedWord& reuses_;
  std::span<SampleRange> repeated_;
  Instant first_heard_at_ = never;  ///< Of the last announcement.
  std::optional<Epoch> heard_by_;
};

}  // namespace pluck
