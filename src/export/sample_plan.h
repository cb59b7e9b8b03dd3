#pragma once

#include <absl/container/flat_hash_map.h>

#include "records/record.h"

namespace pluck {

/// Lays the samples of many records out in one long column, in which those that they share lie once.
///
/// On each module, overlapping records are joined into a *strip*. A strip has its links one after another,
/// so each fragment of each record is one range of rows.
///
/// Records are joined only if they also name a pack in common, as those do that share stored samples. The
/// number of a sample alone does not say that it is the same one, if the clocks were set back in the run.
/// A dump joins none.
class SamplePlan {
 public:
  /// Where a record has consecutive links of one module. Link `links.begin + i` begins at `row + i * stride`.
  struct Place {
    uint64_t trigger = 0;
    LinkRange links;
    SampleRange samples;
    uint64_t row = 0;
    uint64_t stride = 0;
  };

  explicit SamplePlan(const Geometry& detector) : detector_(detector) {}

  /// Saved records of one run, with one Excerpt.
  void add(const Record& record);
  /// Call it once, after the last add(). The places come in the order of the records.
  void lay_out(absl::FunctionRef<void(const Place&)> visit);

  size_t strips() const { return order_.size(); }
  /// In the order of their rows: a record for a SampleReader, which lacks what all the joined ones do.
  Record strip(size_t number) const;

 private:
  using PackNumbers = std::vector<uint32_t>;  ///< Places in packs_.
  struct Member {
    TriggerId trigger;
    SampleRange samples;
    PackNumbers packs;
    std::vector<Gap> missing;
    std::shared_ptr<const DumpEntry> dump;
  };
  /// One module of a member.
  struct Use {
    ModuleId module;
    uint32_t member = 0;
    uint32_t strip = 0;
  };
  struct Strip {
    ModuleId module;
    SampleRange samples;
    std::vector<uint32_t> members;
    std::optional<uint64_t> row;
  };
  struct OpenStrip;

  void join();
  void join(Use& use, std::vector<OpenStrip>& open);
  std::vector<Gap> missing_in(const Strip& strip) const;

  Geometry detector_;
  Excerpt excerpt_;
  std::vector<PackRef> packs_;
  absl::flat_hash_map<BlobId, uint32_t> pack_numbers_;
  std::vector<Member> members_;
  std::vector<Use> uses_;
  std::vector<Strip> strips_;
  std::vector<uint32_t> order_;
};

}  // namespace pluck
