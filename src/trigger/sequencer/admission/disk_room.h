#pragma once

#include <map>
#include <optional>

#include "trigger/model/context.h"
#include "trigger/sequencer/admission/disk_shares.h"
#include "trigger/sequencer/admission/needs.h"
#include "trigger/sequencer/admission/overhead.h"
#include "trigger/sequencer/admission/room_claim.h"

namespace pluck {

/// Admission's account of the disks (S4). The run cannot stop, and so cannot be released, until its accepted
/// triggers are saved. So a trigger is taken only if the disks have room for all that the unsaved ones may
/// still store.
///
/// Each Cohort stores the union of its windows. That is no more than the union of all unsaved windows, and no
/// more than the sum of its own. A new leader, or the builder that takes a silent one's job, stores samples
/// again beside packs that no record will name. So there must be room for all of it twice.
///
/// Something else may fill the disks at any moment. So a trigger also waits until the nodes have allocated
/// its room, which they have nearly always done in advance. A dump's writers cannot wait, so only its
/// `accepted` does.
///
/// Triggers leave the room of one dump (S12), and what is kept for other types (DiskShares). So most answers
/// depend on the trigger's share, which is as in Batch::Traits.
class DiskRoom {
 public:
  DiskRoom(const TriggerContext& context, LogWriter& log, Needs& needs, Duration job_interval);

  /// The size of the last record that earlier leaders accepted, or 0 if that is not known.
  void inherit(uint64_t last_taken_bytes);

  /// A trigger counts from add() until its record is committed.
  void add(const Rows& rows);
  void remove(const Rows& rows);
  /// Call it every few milliseconds.
  void review(bool run_is_open);

  /// From now on triggers leave this much to the open dumps, and the nodes allocate it.
  void set_aside(uint64_t bytes);
  /// From now on they leave the reserve too, as far as no dump has taken it. The shares are of the rest.
  void divide(DumpReserve reserve, uint64_t ordinary_bytes);
  /// Whether some of the free room is kept for a dump to come, or for a type.
  bool keeps_room() const { return beside_dump_ < all_free_bytes_ || shares_.keeps_any(); }
  const DiskShares& shares() const { return shares_; }
  /// What is free for the types that have no share.
  uint64_t common_bytes() const { return shares_.room_of(0, beside_dump_); }
  bool is_allocated_for_dumps() const { return allocated_for_dumps_ == for_dumps_; }
  /// What the unsaved triggers leave to dumps, open or new.
  uint64_t unpromised_bytes() const { return all_free_bytes_ - std::min(all_free_bytes_, copies * need()); }

  /// Whether each of these would be admitted after all the others, and wait for nothing. It works out no
  /// need, so it may fail though they would. What holds for share 0 holds for all.
  bool surely_admits(const Sums& sums, Cohort cohort, uint32_t share = 0);
  /// Whether a record of this size fits. If not, that counts as dead time until it would.
  bool admit(uint64_t bytes, uint32_t share);
  /// Whether a record of this size fits, but has to wait until its room is allocated. It then asks for that.
  bool awaits_allocation(uint64_t bytes);
  /// Whether it should be refused instead, since the nodes have been asked for long, and it needs the room of
  /// one that is silent.
  bool is_allocation_late(uint64_t bytes);
  /// If that holds for triggers like those that were taken before: since when the first of them has waited.
  std::optional<Instant> late_for_all_since() const { return late_for_all_since_; }
  /// The same for any trigger, or `never`.
  Instant late_since() const { return heard_bytes_ ? awaited_since_ : never; }
  /// Whether every trigger is refused.
  bool is_full(uint32_t share) const { return !has_room_for(least_free_bytes / copies, share); }
  /// Whether triggers are being refused, and none like those that were taken before would fit.
  bool refuses_all_that_come(uint32_t share) const;
  /// For a trigger that was refused since is_full().
  void note_refused(uint32_t share);
  /// Whether it is full for all types, or has refused all that came of one share over this long. One refusal
  /// shows no such thing, and neither does a full room that nobody asks for, or that no freeing would mend.
  bool keeps_refusing(Duration length) const;
  /// When such a trigger was last refused, if none like those that were taken before would fit now.
  std::optional<Instant> out_of_room_at() const;
  /// The most that such triggers as were refused since then would have, if the open dumps had set aside only
  /// this much. If none was, that of all types together.
  uint64_t free_if_set_aside(uint64_t bytes, Instant since) const;
  /// Whether a record that was refused still does not fit.
  bool refuses_large(uint32_t share) const { return askers_[share].refused_bytes || is_late_; }
  /// Whether there is no room to store samples again just so that a trigger need not wait.
  /// All of them may be on their way to the disks `further_copies` more times.
  bool is_short(uint64_t further_copies) const;

 private:
  /// How often the unsaved samples may come to be stored.
  static constexpr uint64_t copies = 2;

  /// What the triggers of one share have lately met with.
  struct Asker {
    uint64_t last_taken_bytes = 0;
    std::optional<uint64_t> refused_bytes;  ///< The smallest record that was refused, until it fits.
    Instant refused_at;
    Instant refusing_since = never;  ///< The first refusal since a trigger was taken, or the refused fitted.
  };

  /// Whether the unsaved triggers need at most this many bytes.
  bool need_fits(uint64_t bytes) const;
  uint64_t need() const { return need_of(needs_.total_size()); }
  /// If all their windows have so many samples.
  uint64_t need_of(int64_t all) const;
  /// Whether they and a further record need at most `room`.
  bool fit_with(uint64_t bytes, uint64_t room) const { return bytes <= room && need_fits(room - bytes); }
  uint64_t free_for(uint32_t share) const { return shares_.room_of(share, free_bytes_); }
  bool has_room_for(uint64_t bytes, uint32_t share) const {
    return fit_with(bytes, free_for(share) / copies);
  }
  /// False only if no share has it.
  bool may_have_room_for(uint64_t bytes) const { return fit_with(bytes, free_bytes_ / copies); }
  bool is_full_for_all() const { return !may_have_room_for(least_free_bytes / copies); }
  bool would_fit_if_emptied(uint32_t share) const;
  bool lacks_what_is_stored(uint32_t share) const;
  uint64_t free_beside(uint64_t for_dumps) const;
  uint64_t allocated() const;
  bool is_allocated_for(uint64_t bytes);
  void note_room();
  void end_wait();
  void review_wait();
  void review_claim();

  TriggerContext context_;
  Needs& needs_;
  uint64_t sample_bytes_;  ///< For one module.
  RoomClaim claim_;
  Overhead overhead_;
  DiskShares shares_;
  std::map<Cohort, int64_t> samples_;  ///< Of the unsaved triggers, over all modules and without sharing.
  uint64_t all_free_bytes_ = 0;
  uint64_t beside_dump_ = 0;  ///< Without the reserve.
  uint64_t for_dumps_ = 0;
  uint64_t free_bytes_ = 0;  ///< Without either. The open dumps take the reserve first.
  uint64_t allocated_for_dumps_ = 0;
  uint64_t allocated_bytes_ = 0;  ///< The rest.
  uint64_t need_bound_ =
      0;  ///< At least what need() last was, and what the triggers since then may have added.
  bool run_is_open_ = false;
  uint64_t awaited_bytes_ = 0;  ///< The largest record whose room is being allocated.
  Instant awaited_since_ = never;
  /// A client's later decisions wait too. So a wait that begins before this goes on from the last one.
  Instant caught_up_at_{};
  /// Once that has taken too long: the room on the nodes that answer.
  std::optional<uint64_t> heard_bytes_;
  bool is_late_ = false;  ///< For the awaited record.
  std::optional<Instant> late_for_all_since_;

  uint64_t last_taken_bytes_ = 0;
  std::vector<Asker> askers_;  ///< By share.
};

}  // namespace pluck
