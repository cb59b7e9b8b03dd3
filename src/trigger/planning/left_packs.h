#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "format/stored_part_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/context.h"
#include "trigger/peers/claim_book.h"
#include "trigger/peers/readout_watch.h"
#include "trigger/planning/planning.h"

namespace pluck {

/// The packs that earlier leaders had stored, and that the unsaved triggers can use (S4).
///
/// Such packs stay on the disks until their run is released. If every leader stored their samples again, no
/// room would do for every number of takeovers. So a new leader that is short of room first asks the builders
/// what they have stored, and leaves that out of its jobs. The records name those packs beside the new ones.
///
/// The packs are checked like any that are as old (B2). Of their gaps only `link_gap` is taken over, which no
/// later fetch can fill, and only where a link then lacks nothing.
class LeftPacks {
 public:
  LeftPacks(const TriggerContext& context, const LogWriter& log, const ClaimBook& claims,
            const ReadoutWatch& readouts);

  /// Call it once the unsaved triggers are claimed.
  void ask();
  void on_list(uint32_t builder, StoredPartList list);
  /// Call it in every step.
  void step();
  /// Whether the unsaved triggers should wait for the builders' answers.
  bool is_gathering() const { return state_ == State::gathering; }

  /// Moves what the packs have from the job to the first Progress of its task. The job may be left with
  /// nothing to fetch.
  void take_from(Order& order);
  void add_to(Progress& progress);
  /// While a trigger that is planned now may come to name some of them: a time before any was stored.
  Instant stored_since() const { return stored_since_; }
  /// The planner must forget all that it could share too.
  void forget();

 private:
  enum class State : uint8_t { none, gathering, in_use };
  struct Stretch {
    SampleIndex end;
    uint32_t part = 0;
  };
  /// What the packs have of a module, by first sample.
  struct Module {
    absl::btree_multimap<SampleIndex, Stretch> stretches;
    int64_t longest = 0;
  };
  struct Taken {
    TakenPacks packs;
    std::vector<Gap> gaps;
  };
  using Lacking = std::map<LinkId, SampleSet>;

  std::optional<SampleIndex> first_needed() const;
  bool has_all_answers() const;
  void begin_use();
  void index(uint32_t place, const RangeSet<LinkId>& known_links);
  /// The places of the parts that have some of these samples, with the ranges that each has.
  std::map<uint32_t, SampleSet> parts_with(ModuleId module, const SampleSet& wanted) const;
  bool speaks_for(const StoredPart& part, LinkId link) const;
  /// Returns whether the part had any of it.
  bool strike_out(const StoredPart& part, const SampleSet& ranges, Lacking& lacking) const;
  /// Moves to `gaps` what a link lacks, if the parts show that it has sent none of that.
  void strike_out_gaps(const std::map<uint32_t, SampleSet>& parts, Lacking& lacking,
                       std::vector<Gap>& gaps) const;

  TriggerContext context_;
  const LogWriter& log_;
  const ClaimBook& claims_;
  const ReadoutWatch& readouts_;
  State state_ = State::none;
  Instant asked_at_;
  std::set<uint32_t> awaited_;  ///< Builders.
  std::vector<StoredPart> parts_;
  std::map<ModuleId, Module> modules_;
  Instant stored_since_ = never;
  std::map<TaskNumber, Taken> taken_;  ///< Until the task's first Progress.
};

}  // namespace pluck
