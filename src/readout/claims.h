// What the leader, fetches and dumps have asked a readout node to keep, in memory that outlives the process.
//
// Each change takes effect by the store of one word, after all that the word points to is in place: a Keep is
// written over the older of two copies, and a fetch's claim past the end of a queue. So a process killed at
// any instruction leaves the claims from before or from after the change, at worst with some claims doubled.
#pragma once

#include <map>
#include <optional>

#include "format/readout_messages.h"
#include "ring/claimed_frames.h"

namespace pluck {

class Claims {
 public:
  /// Takes over what an earlier process left in `memory`.
  Claims(const HoldLayout& layout, Memory memory);

  const Keep& keep() const { return keep_; }
  /// Whether a Keep is too old to be heeded. A repeat of the latest is not.
  bool is_outdated(const Keep& keep) const;
  /// Replaces the Keep, drops the fetches' claims that it supersedes, and returns the Keep before. Nothing if
  /// it is too large. It must have no `changes`.
  std::optional<Keep> replace(Keep keep);

  /// Drops all claims, and goes back to the beginning of that epoch. Returns the Keep before.
  Keep start_over(Epoch epoch);

  /// Does nothing for a claim that is already superseded. When the queue is full, the claim is dropped and
  /// counted; a trigger is not accepted on the strength of such a claim, only on that of a Keep.
  void add(const FetchClaim& claim);

  /// Replaces what dumps have yet to write, and says whether that is a change. It may be far more than fits,
  /// since only a frame that has to leave its ring takes room. The next process must claim it again.
  bool claim_for_dumps(const std::map<LinkId, SampleSet>& samples);
  /// Those frames of `rings.links[index]`.
  const SampleSet& dump_frames(size_t index) const { return dump_frames_[index]; }

  /// The earliest first. Between two Keeps more are only added at the end.
  template <class Visit>
  void for_each_fetch_claim(Visit visit, int64_t skipped = 0) const {
    for (int64_t place = counters_->first_claim + skipped, end = counters_->end_claim; place < end; ++place) {
      visit(queued(place));
    }
  }

  /// The first sample of any claim.
  std::optional<SampleIndex> oldest() const { return oldest_; }
  /// The sample after the last of any claim, or 0.
  SampleIndex end() const { return end_; }
  int64_t fetch_claims() const { return counters_->end_claim - counters_->first_claim; }
  uint64_t dropped() const { return dropped_; }

 private:
  FetchClaim& queued(int64_t place) const { return queue_[static_cast<uint64_t>(place) % queue_.size()]; }
  bool is_superseded(const FetchClaim& claim) const;
  void append(const FetchClaim& claim);
  void prepare_frames(const Keep& keep);
  void drop_superseded();
  void summarise();
  void note(SampleRange range);

  ClaimCounters* counters_;
  std::array<Memory, 2> keep_copies_;
  std::array<uint64_t, 2> keep_offsets_;
  std::span<FetchClaim> queue_;
  std::vector<ModuleId> modules_;
  std::vector<ClaimedFrames> frames_;  ///< By place in `modules_`.
  std::vector<LinkId> links_;
  std::vector<SampleSet> dump_frames_;  ///< This and the next by place in `links_`.
  std::vector<ClaimedFrames> dump_lists_;
  SharedWord* dump_claims_;
  Keep keep_;
  std::optional<SampleIndex> oldest_;
  SampleIndex end_;
  uint64_t dropped_ = 0;
};

}  // namespace pluck
