// Moves claimed frames to the hold areas before the rings overwrite them, and frees those no longer claimed.
//
// A frame is due once it is Config::buffer old by the host's clock, which leaves the ring's margin for the
// copy. Going by the clock, not by the link's progress, also covers a link that resumes after a stall and
// overwrites slots out of turn. Nearly all claims end long before they are due, and then cost one comparison.
#pragma once

#include <deque>
#include <vector>

#include "readout/claims.h"
#include "readout/served_links.h"

namespace pluck {

class Rescuer {
 public:
  /// The speed of copying into memory that has never been touched.
  static constexpr double cold_bytes_per_second = 200e6;

  Rescuer(const Config& config, const Claims& claims, ServedLinks& links);

  /// The claims have changed in any way.
  void review();
  /// A claim has been added that begins here.
  void notice(SampleIndex begin);

  /// Copies what is in the rings' margins and a bounded amount more, and says when to be called again.
  Instant step(Instant now, DetectorTime clock);

  uint64_t frames_rescued() const { return frames_rescued_; }
  /// Whether a hold area has no room for something that the leader claims.
  bool is_overflowing() const;

 private:
  struct LinkWork {
    ServedLink* link = nullptr;
    size_t module = 0;                  ///< A place in `wanted_`.
    SampleSet settled;                  ///< Claimed frames that are held whole, or lost for good.
    std::vector<SampleRange> kept_due;  ///< Frames still to copy for the Keep, the oldest last.
    std::vector<SampleRange> rest_due;  ///< The same for fetches' claims.
    bool overflowing = false;
  };
  struct Wanted {
    SampleSet kept;
    SampleSet all;
    SampleSet dropped;  ///< Since the plan before.
  };

  Duration due_age(Instant now) const;
  void gather_claims();
  void plan(SampleIndex horizon);
  void plan(LinkWork& work, SampleIndex horizon);
  void rescue_all_before(SampleIndex end);
  void take_turn(LinkWork& work);
  bool rescue_next(LinkWork& work, std::vector<SampleRange>& due);

  const Config& config_;
  const Claims& claims_;
  std::span<const ServedModule> modules_;
  int64_t turn_frames_;
  std::vector<LinkWork> work_;
  std::vector<Wanted> wanted_;
  std::deque<size_t> busy_;  ///< Places in `work_` with frames due, in the order of their turns.

  std::optional<SampleIndex> oldest_claim_;
  Instant oldest_claim_since_;
  std::optional<SampleIndex> first_unsettled_;
  bool has_settled_ = true;  ///< Whether any link may have something held or settled.
  bool must_plan_ = true;
  /// Links that have not had a turn since the last plan. The next plan waits for them and for a while after,
  /// or else a plan that is slow to make would leave no time for the copying.
  size_t turns_owed_ = 0;
  Instant next_plan_;
  uint64_t frames_rescued_ = 0;
};

}  // namespace pluck
