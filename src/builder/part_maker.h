#pragma once

#include <deque>
#include <functional>

#include "blob/blob_store.h"
#include "builder/fetcher.h"
#include "builder/stored_parts.h"

namespace pluck {

/// Makes parts on this builder: fetches their samples, and stores each as a pack.
///
/// Compressing a part takes milliseconds, so it begins one in each step, and messages pass in between.
/// Earlier classes go first, but waiting bulk parts get as many bytes as normal ones, so that they do not
/// starve. While it cannot keep up, workers compress them, and this thread only passes messages.
class PartMaker {
 public:
  PartMaker(World& world, const Config& config, const Node& self, Fetcher& fetcher, BlobStore& blobs)
      : world_(world), detector_(config.detector), self_(self.index), fetcher_(fetcher), blobs_(blobs) {}

  struct Order {
    Job job;
    /// Asked before the pack is stored. If it says no, all of the part is deferred.
    std::function<bool()> is_wanted;
    std::function<void(PartOutcome)> done;
  };
  void make(Order order);
  Instant step();

  /// Whether it can store packs, and has room for more parts.
  bool is_able() const;
  /// Whether it has a backlog of its own, so that it would only add to an overload by helping out.
  bool is_busy() const { return open_bytes_ >= busy_bytes; }
  bool is_idle() const { return open_bytes_ == 0; }
  uint64_t parts_made() const { return parts_made_; }
  const StoredParts& stored() const { return stored_; }

 private:
  /// 80 ms of a host's work at 80 kHz on the full detector.
  static constexpr uint64_t busy_bytes = 16U << 20;

  struct Waiting {
    Order order;
    uint64_t bytes = 0;
    Instant since;
  };

  std::optional<JobClass> next_class() const;
  void begin(Waiting part);
  void store(PackDraft& draft, const Order& order, Instant began);

  World& world_;
  Geometry detector_;
  uint32_t self_;
  Fetcher& fetcher_;
  BlobStore& blobs_;
  ByClass<std::deque<Waiting>> waiting_;
  StoredParts stored_;
  bool was_idle_ = false;
  Instant behind_since_{};
  Instant hot_until_{};
  uint64_t bulk_credit_ = 0;  ///< Bytes by which normal parts have overtaken bulk ones.
  uint64_t open_bytes_ = 0;
  uint64_t parts_made_ = 0;
};

/// The outcome of a part that `builder` has not made.
inline PartOutcome not_made(const RangeSet<LinkId>& links, uint32_t builder) {
  return {{.links = links, .deferred = links, .builder = builder}, links};
}

}  // namespace pluck
