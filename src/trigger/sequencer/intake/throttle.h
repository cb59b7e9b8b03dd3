#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "trigger/model/rows.h"
#include "trigger/sequencer/intake/inbox.h"

namespace pluck {

/// Shares the leader among clients that together ask for more than it can do.
///
/// A session is *overloaded* once its queue has used up the wait, or crowds the inbox. It then gets a Credit
/// for about as many decisions as the leader has lately judged for it in 0.1 s, and sends only the traces of
/// the rest, which cost a fiftieth as much to refuse as a decision does to accept. What it has sent in full
/// is *late*, and refused too, if that has waited for a quarter of the wait.
///
/// A session is *modest* while it asks for less than half of an equal share, both of what all ask for and of
/// what is being saved. Admission does not hold the others' backlog against it.
///
/// Nothing here bears on safety: any decision may be refused as busy once it is known to be new.
class Throttle {
 public:
  /// What is known of one session. The amounts that are doubles fade with time.
  class Account {
   public:
    /// Counts a decision that came in full, and says whether the session is still modest.
    bool count(const Batch::Traits& traits, SampleRange samples, size_t modules) {
      ++submitted_;
      ++judged_[traits.share];
      asked_ += traits.is_dump ? 0 : weight_of(samples, modules);
      return is_modest();
    }

    bool has_credit() const { return credit_.has_value(); }

   private:
    friend Throttle;
    bool is_modest() const { return asked_ < modest_below_ && !credit_; }

    uint64_t submitted_ = 0;
    std::vector<double> judged_;  ///< Decisions, by share.
    double late_ = 0;             ///< Of those.
    double asked_ = 0;
    double modest_below_ = 0;
    std::optional<Credit> credit_;  ///< As last sent, while it is overloaded.
    std::shared_ptr<const RunSettings> told_settings_;
    Instant pressed_at_;          ///< When it last asked for too much.
    bool was_cut_short_ = false;  ///< Whether an Excess was refused since its queue was last empty.
    Instant idle_at_;             ///< When that was.
    uint64_t burst_window_ = 0;
  };

  Throttle(World& world, const Config& config, const Inbox& inbox);

  Account& account_of(Peer peer);
  void on_close(Peer peer);
  bool is_late(const Account& account, Inbox::Backlog backlog) const;
  /// False for a session that has never submitted.
  bool is_modest(Peer peer) const;

  /// Counts decisions that were refused for being late.
  void count_late(Account& account, size_t count);
  /// Counts an Excess, of which this many decisions were refused as busy.
  void count_excess(Account& account, size_t refused);
  void count_saved(const Rows& rows);

  /// Call it every few milliseconds, with the wait that a trigger has ahead of it after the inbox. A leader
  /// that is held up lifts the credits, as a new one would: its clients have gathered more than any credit
  /// allows.
  void review(Duration wait_ahead, bool is_held_up);
  /// True for the same part of the time as that of all decisions which is being turned away.
  bool is_dead_time() const { return is_dead_time_; }

 private:
  static double weight_of(SampleRange samples, size_t modules) {
    return static_cast<double>(samples.size() + 1) * static_cast<double>(modules);
  }

  void review_credit(Peer peer, Account& account, Duration patience, bool is_held_up);
  uint64_t review_window(Account& account, Inbox::Backlog backlog) const;
  Credit credit_for(const Account& account, uint64_t window) const;

  World& world_;
  const Config& config_;
  const Inbox& inbox_;
  std::map<Peer, Account> accounts_;
  absl::flat_hash_map<Peer, Account*> index_;
  Instant reviewed_at_;
  Instant saved_at_;
  std::optional<Instant> refused_at_;
  double newly_saved_ = 0;
  double saved_ = 0;
  double modest_below_ = 0;
  double refused_excess_ = 0;
  Instant refusing_since_ = never;
  bool is_dead_time_ = false;
};

}  // namespace pluck
