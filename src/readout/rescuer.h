// Moves claimed frames to the hold areas before the rings overwrite them, and frees those no longer claimed.
//
// A frame that the Keep claims is due once it is half of Config::buffer old. So this process can be away for
// the other half before the ring's writer has to do the copying (HoldWriter). A claim that comes too late
// for that is not acknowledged until it has ended or been copied (LateClaims). Every claimed frame is due at
// the buffer's age, even one that is in grace or that only a fetch claims. The hold areas have room for the
// whole Keep whatever its age (A1), so an early copy takes none that a later one needs.
//
// Ages go by the node's clock, not by the link's progress, which also covers a link that resumes after a
// short stall and passes over some slots. If that clock goes back, the frames that it has left behind are due
// at once. Nearly all claims end before they are due, and cost no plan.
//
// The claims are gathered once for each change. The plans in between look only at what has come due since the
// last, so they cost no more for a larger backlog.
//
// A host that is ahead takes each sample early, and would overwrite it early. So its buffer is lengthened by
// its lead, in whatever room the claims leave in the hold areas.
//
// A leader that falls silent may have numbered triggers whose claims never came. So until its next Keep, that
// room takes the frames around the time at which it expected them.
#pragma once

#include <deque>
#include <vector>

#include "readout/claims.h"
#include "readout/late_claims.h"
#include "readout/served_links.h"

namespace pluck {

class Rescuer {
 public:
  Rescuer(const Config& config, const Claims& claims, ServedLinks& links);

  /// A new Keep has replaced this one.
  void review(const Keep& before, Instant now, DetectorTime clock);
  /// As in Keep. A host that is ahead by more than the buffer counts as out.
  void note_lead(Duration lead);
  /// Call it after review(), with Keep::next_windows.
  void await_claims(std::optional<DetectorTime> windows, Instant heard_at);
  /// The leader whose claims are in force has sent a part of the next, so it has not fallen silent.
  void note_part(Instant now);
  /// A fetch's claim has been added that begins here.
  void notice(SampleIndex begin) { expect(begin, config_.buffer); }
  /// The triggers up to this one lose nothing if the process now goes away for half the buffer.
  TriggerId secured() const { return late_.last_safe().value_or(claims_.keep().through); }

  /// Copies what is in the rings' margins and a bounded amount more, and says when to be called again.
  Instant step(Instant now, DetectorTime clock);

  uint64_t frames_rescued() const { return frames_rescued_; }
  /// Whether a hold area has no room for something that the leader claims.
  bool is_overflowing() const;

 private:
  struct LinkWork {
    ServedLink* link = nullptr;
    size_t module = 0;                  ///< A place in `wanted_`.
    SampleSet dumped;                   ///< What dumps claimed at the last plan.
    SampleSet settled;                  ///< Claimed frames that are held whole, or lost for good.
    std::vector<SampleRange> kept_due;  ///< Frames still to copy for the Keep, the oldest last.
    std::vector<SampleRange> rest_due;  ///< The same for fetches' claims.
    std::vector<SampleRange> dump_due;  ///< And for what only dumps claim.
    SampleIndex early_from;             ///< All of Wanted::early before this is settled.
    SampleIndex at_buffer_from;         ///< The same for Wanted::at_buffer.
    bool overflowing = false;

    bool is_due() const { return !kept_due.empty() || !rest_due.empty() || !dump_due.empty(); }
  };
  /// Of a module, without the dumps' claims, and without fetches' claims that are far from due.
  struct Wanted {
    SampleSet kept;
    SampleSet all;
    SampleSet early;          ///< What is kept and not in grace.
    SampleSet at_buffer;      ///< At least the rest of `all`.
    SampleSet dropped;        ///< Since the plan before.
    SampleIndex same_before;  ///< No earlier frame has been added since then.
  };

  Duration early_age() const { return config_.buffer / 2; }
  void expect(SampleIndex sample, Duration due_age);
  void watch_clock(DetectorTime clock);
  SampleRange beyond_ring(DetectorTime clock, int64_t claimed) const;
  SampleRange around_next_windows(int64_t claimed) const;
  std::optional<size_t> place_of(ModuleId module) const;
  std::vector<std::vector<SampleRange>> take_fetch_claims(Instant now, DetectorTime clock);
  void gather_claims(Instant now, DetectorTime clock);
  void add_fetch_claims(Instant now, DetectorTime clock);
  void plan(Instant now, DetectorTime clock);
  void plan(LinkWork& work, const SampleSet& dumped, DetectorTime clock);
  static void drop(LinkWork& work, const SampleSet& frames);
  SampleSet take_due(const SampleSet& frames, SampleIndex& from, Duration due_age, const LinkWork& work,
                     DetectorTime clock);
  void rescue_all_before(SampleIndex end);
  void take_turn(LinkWork& work);
  void settle(LinkWork& work);
  bool rescue_next(LinkWork& work, std::vector<SampleRange>& due);

  const Config& config_;
  const Claims& claims_;
  std::span<const ServedModule> modules_;
  int64_t turn_frames_;
  std::vector<LinkWork> work_;
  std::vector<Wanted> wanted_;
  bool is_gathered_ = false;  ///< Whether `wanted_` is of the Keep in force.
  int64_t fetch_claims_seen_ = 0;
  std::optional<SampleIndex> first_left_out_;  ///< Of those.
  std::deque<size_t> busy_;  ///< Places in `work_` with frames due, in the order of their turns.
  SampleSet rescued_;        ///< In the turn in hand, and not yet in LinkWork::settled.

  LateClaims late_;
  Duration lead_{};
  DetectorTime next_windows_;
  Instant keep_overdue_at_ = never;
  DetectorTime last_clock_;
  SampleRange left_behind_;  ///< Frames that the rings may have, although the clock has not reached them.
  std::optional<DetectorTime> next_due_;  ///< No unsettled frame is due sooner, unless a grace ends.
  bool has_settled_ = true;               ///< Whether any link may have something held or settled.
  bool must_plan_ = true;
  bool is_cut_short_ = false;  ///< Whether some of the last plan was left to the next.
  /// Links that have not had a turn since the last plan. The next plan waits for them and for a while after,
  /// or else a plan that is slow to make would leave no time for the copying.
  size_t turns_owed_ = 0;
  Instant planned_at_;
  Instant next_plan_;
  uint64_t frames_rescued_ = 0;
};

}  // namespace pluck
