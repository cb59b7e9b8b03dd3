#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "core/config.h"
#include "trigger/model/demand.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/node_sets.h"
#include "trigger/model/trigger_table.h"
#include "trigger/sequencer/admission/time_cover.h"

namespace pluck {

class Shards;

/// What the unsaved triggers need of each module's hold, and of the disks, for Admission (A1).
///
/// Just where the windows lie is the shards' business. The sequencer only adds up their lengths and keeps a
/// TimeCover, which nearly always shows that one more fits. When it does not, the windows are *counted* into
/// a Demand, which finds their overlaps. So no answer about a hold waits for a shard, and none is too
/// cautious.
class Needs {
 public:
  /// Of all triggers, or of one share's. Its questions are those of Demand.
  class Account {
   public:
    Account(Needs& needs, size_t modules) : needs_(needs), counted_(modules), uncounted_(modules) {}

    bool surely_fits(std::span<const ModuleId> modules, SampleRange frames, int64_t limit) const {
      return counted_.most_total_size() + needs_.cover_.size() + frames.size() <= limit ||
             std::ranges::all_of(modules, [&](const ModuleId& module) {
               return counted_.surely_fits({&module, 1}, frames, limit - most_uncounted(module));
             });
    }
    bool fits(ModuleId module, SampleRange frames, int64_t limit) const {
      return counted_.fits(module, frames, limit - most_uncounted(module)) ||
             exact_for(module).fits(module, frames, limit);
    }
    int64_t size(ModuleId module) const { return exact_for(module).size(module); }
    int64_t growth(ModuleId module, SampleRange frames) const {
      return exact_for(module).growth(module, frames);
    }

   private:
    friend Needs;

    int64_t most_uncounted(ModuleId module) const {
      return std::min(uncounted_[module.value], needs_.cover_.size());
    }
    const Demand& exact_for(ModuleId module) const;
    void add_lengths(const Trigger& trigger, int64_t sign);

    Needs& needs_;
    Demand counted_;
    std::vector<int64_t> uncounted_;  ///< By module, the lengths of the other windows.
    int64_t all_uncounted_ = 0;
    int64_t narrowed_bytes_ = 0;
  };

  struct Extent {
    std::optional<SampleIndex> first;
    int64_t size = 0;
  };

  Needs(const Config& config, TriggerTable& unsaved, const Shards& shards);
  Needs(const Needs&) = delete;
  Needs& operator=(const Needs&) = delete;

  /// Triggers are added in ascending order, once the shards are charged with them. It sets
  /// Trigger::new_bytes.
  void add(Trigger& trigger);
  /// The trigger goes on counting on the modules of these links, whose nodes may come back to a stall. A
  /// later call may name fewer.
  void narrow(Trigger& trigger, const SharedLinks& awaited);
  /// Null if it is not narrowed.
  SharedLinks narrowed_to(TriggerId id) const;
  /// For a narrowed trigger, while all nodes of its links are unreachable. Those keep nothing for new
  /// triggers, so it takes no hold from them. It still needs its room on the disks.
  void set_parked(const Trigger& trigger, bool is_parked);
  void remove(const Trigger& trigger);

  const Account& all() const { return all_; }
  /// Only if some share is reserved.
  const Account& of_share(uint32_t share) const { return shares_[share]; }
  /// Those of the share's narrowed triggers, without sharing.
  int64_t narrowed_bytes(uint32_t share) const { return shares_[share].narrowed_bytes_; }
  /// At least the samples that are needed, over all modules. It is exact while the windows are few.
  int64_t total_size();
  /// At least that, and at no cost.
  int64_t most_total_size() const;
  /// Whether total_size() is at most `limit`.
  bool total_fits(int64_t limit) { return most_total_size() <= limit || total_size() <= limit; }
  /// By module. Only few windows are counted for it, so the sizes of many may be too large.
  std::vector<Extent> extents() const;
  /// On any module.
  std::optional<SampleIndex> first_needed() const;

  /// Of all triggers, once for each of their modules.
  int64_t windows() const { return windows_; }
  int64_t parked_windows() const { return parked_windows_; }
  int64_t parked_triggers() const { return parked_triggers_; }
  /// Whether each of the module's nodes has fewer windows claimed than this.
  bool has_fewer_windows(ModuleId module, int64_t limit) const {
    return windows_ < limit || most_windows_at(module) < limit;
  }

 private:
  using Hulls = std::vector<SampleRange>;  ///< Of the uncounted windows, by module.

  struct Narrowed {
    SharedLinks awaited;
    bool is_parked = false;
  };

  /// For this trigger and the rest of its block of numbers.
  Hulls hulls_from(const Trigger* trigger) const;
  /// Those on which a narrowed trigger counts.
  ModuleList modules_left(const Trigger& trigger, const SharedLinks& awaited) const;
  void add_narrowed(const Trigger& trigger, int64_t sign);
  void add_windows(const Trigger& trigger, int64_t sign);
  void add_uncounted(const Trigger& trigger, int64_t sign);
  /// Returns as Demand::add(). Its share counts it on all of its modules in any case.
  int64_t add_counted(Trigger& trigger, const ModuleList& modules);
  void count(Trigger& trigger);
  /// The oldest first, until at most so many windows are left.
  void count_down_to(int64_t windows);
  int64_t most_windows_at(ModuleId module) const;

  Geometry detector_;
  int64_t long_samples_;
  TriggerTable& unsaved_;
  const Shards& shards_;
  Account all_;
  std::vector<Account> shares_;
  absl::flat_hash_map<TriggerId, Narrowed> narrowed_;
  Demand parked_{detector_.modules};
  int64_t parked_windows_ = 0;
  int64_t parked_triggers_ = 0;
  /// By block, until it changes. So the triggers that wait for a dead host are not gone through for each
  /// status.
  mutable absl::flat_hash_map<uint64_t, Hulls> known_hulls_;
  TriggerId counted_through_;
  int64_t uncounted_windows_ = 0;
  TimeCover cover_;  ///< Of those.

  int64_t windows_ = 0;
  NodeSets sets_;
  std::vector<int64_t> set_windows_;  ///< By set, as for max_claimed_windows.
};

}  // namespace pluck
