#pragma once

#include "core/config.h"
#include "readout/claims.h"
#include "readout/served_links.h"

namespace pluck {

/// Tells a node's ring writers from which timestamp on no trigger needs what they have written. Links that
/// follow their host's clock back may use those timestamps again, and need not be silent until they have
/// passed.
///
/// The mark is beyond every claim and the node's clock. It rises at once, but falls only after a delay. That
/// lets the claims of triggers from just before a step arrive, and the leader log the step. Half a second
/// before it falls, the count of reuses rises. The leader then stops sharing what has been fetched so far,
/// which later samples of the same names must not be joined to. It also hears which timestamps will be
/// repeated, and makes no complete record of those. So it does not fall while no link has gone back.
class ReuseMark {
 public:
  ReuseMark(const Config& config, SharedWord& word, SharedWord& reuses, std::span<SampleRange> repeated,
            SharedWord& began_at, SharedWord& is_open, Instant now);

  /// Counts as repeated those times that earlier rings gave to complete records, and that these have used or
  /// may yet use. No record is made from new rings before this has opened them, so all times that they first
  /// hear of are those of earlier rings. There must be a link.
  void note_recorded(const Recorded& recorded, std::span<const ServedLink> links, Instant now,
                     DetectorTime clock);
  /// Call it after each Keep, before that is answered.
  void update(const Claims& claims, std::span<const ServedLink> links, Instant now, DetectorTime clock);
  /// As in Kept.
  uint64_t reuses() const { return static_cast<uint64_t>(reuses_.load()); }
  SampleSet repeated() const;

 private:
  struct Fall {
    Instant announced_at;
    SampleIndex to;  ///< Beyond all that has been needed since.
  };

  void note_repeats(std::span<const ServedLink> links, SampleIndex from);
  void add_repeated(const Recorded& recorded, TimeRange within);
  void add_repeated(SampleSet more);

  Geometry geometry_;
  Duration delay_;
  Duration reach_;  ///< How far behind the clock the rings may have samples.
  SharedWord& word_;
  SharedWord& reuses_;
  std::span<SampleRange> repeated_;
  SharedWord& began_at_;  ///< As in RingLayout.
  SharedWord& is_open_;   ///< The same.
  Instant opens_at_ = Instant::min();
  Instant needed_at_;  ///< When the mark was last no higher than it had to be.
  std::optional<Fall> fall_;
};

}  // namespace pluck
