#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "core/config.h"
#include "trigger/model/demand.h"
#include "trigger/model/held_rows.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/node_sets.h"
#include "trigger/sequencer/admission/time_cover.h"

namespace pluck {

class Shards;

/// What the unsaved triggers need of each module's hold, and of the disks, for Admission (A1).
///
/// Just where the windows lie is the shards' business. The sequencer only adds up their lengths and keeps a
/// TimeCover, which nearly always shows that more fit. When it does not, or the windows linger, they are
/// *counted* into a Demand, which finds their overlaps. So no answer about a hold waits for a shard.
///
/// No answer is too cautious either, but for a few reviews if a million windows have to be counted at once.
class Needs {
 public:
  /// Of all triggers, or of one share's. Its questions are those of Demand.
  class Account {
   public:
    Account(Needs& needs, size_t modules) : needs_(needs), counted_(modules), uncounted_(modules) {}

    /// Whether each module has at most this. It counts nothing, so it may fail though they have.
    bool is_surely_within(int64_t limit) const;
    bool is_surely_within(int64_t limit, std::span<const ModuleId> modules) const;
    bool fits(ModuleId module, SampleRange frames, int64_t limit) const;
    int64_t size(ModuleId module) const;
    int64_t growth(ModuleId module, SampleRange frames) const;

   private:
    friend Needs;

    bool is_plainly_within(int64_t limit) const {
      return counted_.most_total_size() + needs_.cover_.most_size() <= limit;
    }
    int64_t most_uncounted(ModuleId module) const {
      return std::min(uncounted_[module.value], needs_.cover_.most_size());
    }
    /// Returns whether that has changed anything.
    bool count_for(ModuleId module) const {
      return uncounted_[module.value] > 0 && needs_.count_for_question();
    }

    Needs& needs_;
    Demand counted_;
    std::vector<int64_t> uncounted_;  ///< By module, the lengths of the other windows.
    int64_t narrowed_bytes_ = 0;
  };

  struct Extent {
    std::optional<SampleIndex> first;
    int64_t size = 0;
  };

  Needs(const Config& config, const Shards& shards);
  Needs(const Needs&) = delete;
  Needs& operator=(const Needs&) = delete;

  /// A batch is added whole, once the shards are charged with it.
  void add(const Rows& rows);
  /// Returns at least the number of samples that no counted trigger needs, unless they are counted already.
  int64_t count(const Rows& rows);
  /// Counts all, or as many as it may until the next review. False if those were none.
  bool count_for_question();
  /// The triggers go on counting on the modules of these links, whose nodes may come back to a stall. A later
  /// call may name fewer.
  void narrow(const Rows& rows, const SharedLinks& awaited);
  /// Null if it is not narrowed.
  SharedLinks narrowed_to(TriggerId id) const;
  /// For narrowed triggers, while all nodes of their links are unreachable. Those keep nothing for new
  /// triggers, so they take no hold from them. They still need their room on the disks.
  void set_parked(const Rows& rows, bool is_parked);
  void remove(const Rows& rows);
  /// Call it every few milliseconds.
  void review(Instant now);

  const Account& all() const { return all_; }
  /// Only if some share is reserved.
  const Account& of_share(uint32_t share) const { return shares_[share]; }
  /// Those of the share's narrowed triggers, without sharing.
  int64_t narrowed_bytes(uint32_t share) const { return shares_[share].narrowed_bytes_; }
  /// At least the samples that are needed, over all modules. It is exact while the windows are few.
  int64_t total_size();
  /// At least that, in a nanosecond for each module.
  int64_t most_total_size() const;
  /// Whether total_size() is at most `limit`.
  bool total_fits(int64_t limit) { return most_total_size() <= limit || total_size() <= limit; }
  /// By module. Only few windows are counted for it, so the sizes of many may be too large.
  std::vector<Extent> extents() const;
  /// On any module.
  std::optional<SampleIndex> first_needed() const;

  /// Of all triggers, once for each module that they claim.
  int64_t windows() const { return windows_; }
  int64_t parked_windows() const { return parked_windows_; }
  int64_t parked_triggers() const { return parked_triggers_; }
  /// Whether each of the module's nodes has fewer windows claimed than this.
  bool has_fewer_windows(ModuleId module, int64_t limit) const;
  /// The same for all nodes.
  bool has_fewer_windows(int64_t limit) const;

 private:
  struct Narrowed {
    SharedLinks awaited;
    bool is_parked = false;
  };

  /// Those on which a narrowed trigger counts.
  ModuleList modules_left(const TriggerRow& row, const SharedLinks& awaited) const;
  void set_parked(const TriggerRow& row, Narrowed& narrowed, bool is_parked);
  void add_narrowed(const TriggerRow& row, int64_t sign);
  void add_uncounted(const Rows& rows, int64_t sign);
  /// Returns as Demand::add(). Its share counts it on all of its modules in any case.
  int64_t add_counted(const TriggerRow& row, std::span<const ModuleId> modules);
  void add_windows(std::span<const ModuleId> modules, int64_t sign);
  /// Returns those that were uncounted.
  Rows take_uncounted(const Rows& rows);
  void remove_counted(const TriggerRow& row);
  /// The oldest first, until at most so many windows are left.
  void count_down_to(int64_t windows);
  int64_t windows_at(uint32_t readout) const;

  Geometry detector_;
  const Shards& shards_;
  Account all_;
  std::vector<Account> shares_;
  absl::flat_hash_map<TriggerId, Narrowed> narrowed_;
  Demand parked_{detector_.modules};
  int64_t parked_windows_ = 0;
  int64_t parked_triggers_ = 0;

  HeldRows<TimeCover::Outline> uncounted_;
  int64_t uncounted_windows_ = 0;
  TimeCover cover_;    ///< Of their outlines.
  int64_t allowance_;  ///< The windows that questions may have counted until the next review.

  int64_t windows_ = 0;
  NodeSets sets_;
  std::vector<int64_t> set_windows_;  ///< By set, as for max_claimed_windows.
};

}  // namespace pluck
