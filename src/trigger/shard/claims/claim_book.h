#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "core/config.h"
#include "format/readout_messages.h"
#include "trigger/model/interim_record.h"
#include "trigger/shard/claims/coarse_demand.h"
#include "trigger/shard/claims/put_off_claims.h"

namespace pluck {

/// What a shard claims on each of its readout nodes for the unsaved triggers (R3), and how much of that each
/// node has acknowledged. It writes the Keeps and reads the answers. When and how they travel is the
/// ReadoutWatch's business: they may be lost, repeated, or overtake each other.
///
/// For each node and module it knows the spans of time in which the node may be behind, as of the last Keep
/// that the node answered. A Keep has the claims within those spans, so its size follows the changes and not
/// the backlog. What a node has never had, as after a takeover, goes in parts.
///
/// Changes that are scattered over the backlog make those spans all of it, and a node has to rewrite all that
/// it stores in any case. So after each Keep a node *rests* for a time in proportion to its size, and gets
/// only empty parts. The work in a second is then bounded on both sides, however large the backlog grows.
///
/// A trigger claims its window on all nodes of its modules, until it is narrowed to the silent ones. Narrowed
/// windows are kept by module, so a node that any of them awaits has all that lie on its modules. Admission
/// still counts it against their holds, since they may come back to a stall (A1). But a leader may inherit
/// more than fits, from one that had a larger hold or did not count so. Such a node is overfull. Its claims
/// in force are left as they are until the new ones fit, so it keeps what it has acknowledged and
/// acknowledges nothing more.
class ClaimBook {
 public:
  /// `own` are the nodes, and must outlive the book.
  ClaimBook(const Config& config, std::span<const uint32_t> own, Epoch epoch);
  ClaimBook(const ClaimBook&) = delete;
  ClaimBook& operator=(const ClaimBook&) = delete;

  /// A batch is claimed once, after those with lower numbers. Its rows are released once their records are
  /// committed. Only the modules of the own nodes count.
  void claim(const Rows& rows);
  void release(const Rows& rows);
  /// Leaves the triggers' claims only on the nodes of these links, once their interim records are committed.
  /// A later call may name fewer. Returns the rows that have none of the links here, which it has released.
  RowSet narrow(const Rows& rows, const SharedLinks& awaited);
  /// The triggers up to this one that are not claimed by now have no part here.
  void note_numbered(TriggerId last) { claimed_ = last; }
  /// At least those of all triggers, once for each of their modules.
  int64_t windows() const { return demand_.windows() + put_off_.windows() + narrowed_windows_; }
  /// At least the samples that are needed, over all modules.
  int64_t size();
  /// Those of the overfull nodes that new triggers wait for, once for each.
  std::vector<ModuleId> overfull_modules(absl::FunctionRef<bool(uint32_t readout)> is_waited_for) const;

  size_t modules_on(uint32_t readout) const { return readouts_[readout].modules.size(); }
  Keep next_keep(uint32_t index);
  /// The answer must be of this epoch.
  void on_kept(uint32_t index, const Kept& kept);
  /// The node has had the claims of all triggers up to this one, but for those that were put off.
  TriggerId reached(uint32_t readout) const { return readouts_[readout].reached; }
  /// Samples before this one could leave the ring before a node's next regular Keep.
  void set_endangered(SampleIndex sample) { endangered_ = sample; }
  /// Under load these frames may be claimed whole. They must be too young for any node to copy them soon, and
  /// the claims of older windows may then be put off. So all inherited triggers must be claimed by now.
  void set_recent(SampleRange recent);
  /// For Keep::next_windows.
  void expect_windows(std::optional<DetectorTime> time) { next_windows_ = time; }
  /// Whether the node should get a Keep before its turn.
  bool is_urgent(uint32_t readout) const {
    return readouts_[readout].is_urgent && !is_resting(readouts_[readout]);
  }

  /// A node that is passed over, for being silent or overfull, is sent little, and only in its turn.
  void pass_over(uint32_t readout, bool is_silent);
  /// Such a node would take a claim on the recent frames for a late one.
  void note_own_time(uint32_t readout, bool has_own_time) { readouts_[readout].has_own_time = has_own_time; }
  /// Claims what has been put off for long enough, and allows the next few Keeps more ranges.
  void review(Instant now);

 private:
  using Spans = std::vector<SampleSet>;  ///< For each module of a node.
  struct Unanswered {
    uint64_t serial = 0;
    Spans behind;       ///< Where the node is behind if it has taken that Keep.
    TriggerId reaches;  ///< As for reached(), if it completes the claims.
  };
  struct Readout {
    std::vector<ModuleId> modules;
    std::vector<LinkRange> links;
    uint64_t base = 0;
    Spans behind;  ///< Where the node is behind, given the Keep `base`.
    std::deque<Unanswered> unanswered;
    TriggerId reached;
    int64_t ranges_sent = 0;  ///< Since the last Keep that completed its claims.
    Instant completed_at;     ///< When that went out.
    Duration rest{};          ///< From then on.
    bool is_urgent = false;
    bool is_silent = false;
    bool is_passed_over = false;
    bool is_overfull = false;
    bool has_own_time = false;
    bool forbids_cover = false;  ///< As the Demand has been told.
    int64_t awaited_by = 0;      ///< How many keys of `awaiting_` have links of it.
  };

  /// All of a module's claims within some spans. A module's nodes are asked one after another, and are mostly
  /// behind in the same spans, so one listing serves them all.
  struct Listing {
    SampleSet spans;
    std::vector<SampleRange> claims;
  };

  static ModuleId place_of(ModuleId module, const Readout& readout);
  /// Nothing while it rests, or if it is silent and only a walk through all claims would tell.
  std::optional<bool> is_overfull(const Readout& readout) const;
  bool is_resting(const Readout& readout) const;
  void note_endangered(const Rows& rows);
  ModuleList awaited_modules(const TriggerRow& row, const SharedLinks& awaited) const;
  /// False unless it is narrowed.
  bool release_narrowed(const TriggerRow& row);
  static void start_afresh(Readout& readout);
  void count_awaiting(const SharedLinks& awaited, int64_t sign);
  void review_cover(Readout& readout);
  void spread_changes(ModuleId module);
  static void note_changes(Readout& readout, size_t place, const SampleSet& changed);
  template <class Ranges>
  static Listing list_claims(const Ranges& demand, ModuleId module, const SampleSet& spans, size_t room);
  SampleSet put_claims(const Readout& readout, uint32_t place, const SampleSet& spans, size_t& room,
                       Keep& keep);
  Spans put_changes(Readout& readout, Keep& keep);

  const Config& config_;
  Epoch epoch_;
  int64_t hold_samples_;
  Duration longest_rest_;
  int64_t longest_rest_samples_;
  std::vector<Readout> readouts_;
  std::span<const uint32_t> own_;
  std::vector<std::vector<uint32_t>> readouts_of_;  ///< By module.
  OwnModules modules_;
  CoarseDemand demand_{modules_};
  PutOffClaims put_off_{modules_, config_.detector.sample_period};
  Demand narrowed_demand_;
  int64_t narrowed_windows_ = 0;
  absl::flat_hash_map<TriggerId, SharedLinks> narrowed_;
  absl::flat_hash_map<SharedLinks, int64_t> awaiting_;  ///< How many of those await just these links.
  int64_t least_size_ = 0;                              ///< Of `demand_`, since that was last worked out.
  std::vector<Listing> listings_;  ///< By module: the latest, until spread_changes() finds it outdated.
  int64_t ranges_left_ = 0;        ///< For the Keeps until the next review. A large one leaves a debt.
  Instant now_;                    ///< Of the last review.
  uint64_t serial_ = 0;
  TriggerId claimed_;
  SampleIndex endangered_;
  std::optional<DetectorTime> next_windows_;
};

}  // namespace pluck
