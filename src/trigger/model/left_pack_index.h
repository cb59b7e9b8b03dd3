#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "format/stored_part_messages.h"
#include "trigger/model/planning.h"

namespace pluck {

/// Finds what the LeftPacks have of a job. All shards read the same one.
///
/// Of the packs' gaps only `link_gap` is taken over, which no later fetch can fill, and only where a link
/// then lacks nothing.
class LeftPackIndex {
 public:
  /// For the first Progress of the job's task.
  struct Taken {
    TakenPacks packs;
    std::vector<Gap> gaps;
  };

  explicit LeftPackIndex(const Geometry& detector) : detector_(detector) {}

  /// Only its ranges within `possible` are used.
  void add(StoredPart stored, SampleRange possible);
  /// Takes what the packs have out of the job, which may be left with nothing to fetch.
  std::optional<Taken> take_from(Job& job, const LogState& log) const;

 private:
  struct Stretch {
    SampleIndex end;
    uint32_t part = 0;
  };
  /// What the packs have of a module, by first sample.
  struct Module {
    absl::btree_multimap<SampleIndex, Stretch> stretches;
    int64_t longest = 0;
  };
  using Lacking = std::map<LinkId, SampleSet>;

  /// The places of the parts that have some of these samples, with the ranges that each has.
  std::map<uint32_t, SampleSet> parts_with(ModuleId module, const SampleSet& wanted) const;
  /// Returns whether the part had any of it.
  static bool strike_out(const StoredPart& part, const SampleSet& ranges, Lacking& lacking);
  /// Moves to `gaps` what a link lacks, if the parts show that it has sent none of that.
  void strike_out_gaps(const std::map<uint32_t, SampleSet>& parts, Lacking& lacking,
                       std::vector<Gap>& gaps) const;

  Geometry detector_;
  std::vector<StoredPart> parts_;
  std::map<ModuleId, Module> modules_;
};

}  // namespace pluck
