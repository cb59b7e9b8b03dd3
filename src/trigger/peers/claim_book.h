#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "core/config.h"
#include "format/readout_messages.h"
#include "trigger/interim_record.h"
#include "trigger/peers/demand.h"
#include "trigger/trigger.h"

namespace pluck {

/// What the leader claims on each readout node for its unsaved triggers (R3), and how much of that each node
/// has acknowledged. It writes the Keeps and reads the answers. When and how they travel is the
/// ReadoutWatch's business: they may be lost, repeated, or overtake each other.
///
/// For each node and module it knows the spans of time in which the node may be behind, as of the last Keep
/// that the node answered. A Keep has the claims within those spans, so its size follows the changes and not
/// the backlog. Where that is still too much, as after a takeover, the changes go in parts.
///
/// A trigger claims its window on all nodes of its modules, until it is narrowed to the silent ones.
/// Admission still counts it against their holds, since they may come back to a stall (A1). But a leader may
/// inherit more than fits, from one that had a larger hold or did not count so. Such a node is overfull. Its
/// claims in force are left as they are until the new ones fit, so it keeps what it has acknowledged and
/// acknowledges nothing more.
class ClaimBook {
 public:
  ClaimBook(const Config& config, Epoch epoch);

  /// Triggers are claimed in ascending order, and released once their records are committed. Returns at least
  /// the number of samples, over all modules, that no other trigger claims.
  int64_t claim(const Trigger& trigger);
  void release(const Trigger& trigger);
  /// Leaves the trigger's claims only on the nodes of these links, once its interim record is committed.
  void narrow(const Trigger& trigger, const SharedLinks& awaited);
  /// Whether each of the module's nodes has fewer windows claimed than this.
  bool has_fewer_windows(ModuleId module, int64_t limit) const {
    return windows_ < limit || most_windows_at(module) < limit;
  }
  /// Of all nodes together, those that serve the same module counting as one.
  int64_t windows() const { return windows_; }
  /// Of the triggers that are not narrowed.
  const Demand& demand() const { return demand_; }
  /// The module's first sample that is claimed on any node.
  std::optional<SampleIndex> first_claimed(ModuleId module) const;
  /// At least the samples that narrowed triggers need, over all modules.
  int64_t narrowed_size() const { return narrowed_size_; }
  /// The most of the module's hold that narrowed triggers take on one of its nodes. An overfull node has
  /// none left for any module.
  int64_t hold_taken(ModuleId module) const;
  bool is_any_hold_taken() const { return !with_narrowed_.empty(); }

  size_t modules_on(uint32_t readout) const { return readouts_[readout].modules.size(); }
  Keep next_keep(uint32_t index);
  /// The answer must be of this epoch.
  void on_kept(uint32_t index, const Kept& kept);
  /// Samples before this one could leave the ring before a node's next regular Keep.
  void set_endangered(SampleIndex sample) { endangered_ = sample; }
  /// Under load these frames may be claimed whole. They must be too young for any node to copy them soon.
  void set_recent(SampleRange recent);
  /// Whether the node should get a Keep before its turn.
  bool is_urgent(uint32_t readout) const { return readouts_[readout].is_urgent; }

  /// A node that is passed over, for being silent or overfull, holds up the `accepted` of its own triggers
  /// only.
  void pass_over(uint32_t readout, bool is_silent);
  /// Brings secured() up to date, and allows the next few Keeps more ranges.
  void review();
  /// Every readout node has acknowledged the claims of the triggers up to this one, but for those that are
  /// passed over.
  TriggerId secured() const { return secured_; }
  /// For a trigger up to secured(): whether it still needs the word of a node that is passed over.
  bool awaits_silent_node(const Trigger& trigger) const;
  /// Whether a node that was passed over has answered since the last call.
  bool take_return() { return std::exchange(has_return_, false); }

 private:
  using Spans = std::vector<SampleSet>;  ///< For each module of a node.
  struct Unanswered {
    uint64_t serial = 0;
    Spans behind;  ///< Where the node is behind if it has taken that Keep.
  };
  struct Readout {
    std::vector<ModuleId> modules;
    uint64_t base = 0;
    Spans behind;  ///< Where the node is behind, given the Keep `base`.
    std::deque<Unanswered> unanswered;
    bool is_urgent = false;
    bool is_passed_over = false;
    bool is_overfull = false;
    std::optional<Demand> narrowed;  ///< By place in `modules`.
    TriggerId acknowledged;
    std::vector<uint32_t> groups;
  };
  /// The modules that have the same readout nodes.
  struct Group {
    std::vector<uint32_t> readouts;
    int64_t windows = 0;  ///< As for max_claimed_windows.
  };

  /// All of a module's claims within some spans. A module's nodes are asked one after another, and are mostly
  /// behind in the same spans, so one listing serves them all.
  struct Listing {
    SampleSet spans;
    std::vector<SampleRange> claims;
  };

  const std::vector<uint32_t>& readouts_of(ModuleId module) const {
    return groups_[group_of_[module.value]].readouts;
  }
  using Nodes = std::shared_ptr<const std::vector<uint32_t>>;

  /// Those of the trigger's modules, in Readout::modules.
  static ModuleList places_of(const Trigger& trigger, const Readout& readout);
  static ModuleId place_of(ModuleId module, const Readout& readout);
  bool is_overfull(const Readout& readout) const;
  int64_t most_windows_at(ModuleId module) const;
  void count_windows(const Trigger& trigger, int64_t sign);
  static void start_afresh(Readout& readout);
  void spread_changes(ModuleId module);
  static void note_changes(Readout& readout, size_t place, const SampleSet& changed);
  static Listing list_claims(const Demand& demand, ModuleId module, const SampleSet& spans, size_t room);
  SampleSet put_claims(const Readout& readout, uint32_t place, size_t& room, Keep& keep);

  const Config& config_;
  Epoch epoch_;
  int64_t hold_samples_;
  std::vector<Readout> readouts_;
  std::vector<Group> groups_;
  std::vector<uint32_t> group_of_;  ///< By module.
  int64_t windows_ = 0;             ///< Of all groups.
  Demand demand_;
  absl::flat_hash_map<TriggerId, Nodes> narrowed_;
  std::pair<SharedLinks, Nodes> last_awaited_;
  int64_t narrowed_size_ = 0;
  std::vector<uint32_t> with_narrowed_;  ///< The nodes that have narrowed claims, or had at the last review.
  std::vector<Listing> listings_;        ///< By module: the latest, until spread_changes() finds it outdated.
  size_t ranges_left_ = 0;               ///< For the Keeps until the next review.
  uint64_t serial_ = 0;
  TriggerId claimed_;
  TriggerId secured_;
  bool any_passed_over_ = false;
  bool has_return_ = false;
  SampleIndex endangered_;
};

}  // namespace pluck
