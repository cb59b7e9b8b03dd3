#pragma once

#include "core/lifetime.h"
#include "dump/dump_stores.h"

namespace pluck {

/// Which storage nodes have which of one share's blobs, by their own recent word.
///
/// It asks the nodes of the share's DumpPlace, those that are named to it, and those that have shown any
/// blob. The others are asked only when widen() says so. One that gives no answer is also asked through the
/// others in turn, so one broken path holds no dump up.
class ShareCensus {
 public:
  ShareCensus(World& world, DumpStores& stores, DumpSeries series, uint32_t readout);

  void include(StorageId node) { nodes_[node].is_regular = true; }
  /// Has a round soon ask every node.
  void widen() { is_wide_ = true; }
  Instant step(Duration interval);

  /// Those on two nodes that count and are apart, and that have said so within the last moment.
  RangeSet<BlobId> with_two_copies() const;
  /// Those of `blobs`, which were all synced before `since`, that every node that is not gone has twice been
  /// sure to lack (S2).
  RangeSet<BlobId> lost(const RangeSet<BlobId>& blobs, Instant since) const;
  /// Whether no node shows it, although the one that synced it at that time has been asked since.
  bool misses(const BlobRef& blob, Instant synced_at) const;
  /// The last of each unbroken series of manifests on any node, the highest count first.
  std::vector<BlobId> heads() const;
  /// A node that is not gone, and whose last answer was not sure.
  std::optional<StorageId> first_unaccounted() const;

  using ManifestCallback = std::function<void(std::optional<std::pair<BlobRef, DumpManifest>>)>;
  /// Tries one of the nodes that have shown it. It fails inside the call if there is none.
  void read_manifest(const BlobId& id, const ManifestCallback& done);

 private:
  struct Answer {
    Instant asked_at;
    ShareHeld held;
  };
  struct Witness {
    bool is_regular = false;
    bool is_asked = false;
    bool is_reached = true;  ///< By the last direct question.
    bool is_asked_by_detour = false;
    bool is_reached_by_detour = false;
    uint32_t failed_detours = 0;
    Instant tried_at{};          ///< When the last question that has ended was asked.
    std::optional<Answer> last;  ///< Nothing after a question that failed.
    std::optional<Answer> before;
  };

  void ask(StorageId node, Witness& witness);
  void ask_by_detour(StorageId node, Witness& witness);
  static void note(Witness& witness, Instant asked_at, const std::optional<ShareHeld>& held);

  World& world_;
  DumpStores& stores_;
  DumpSeries series_;
  uint32_t readout_;
  std::map<StorageId, Witness> nodes_;
  bool is_wide_ = false;
  Instant asked_at_{};
  Instant next_wide_round_{};
  uint64_t reads_ = 0;
  Lifetime lifetime_;
};

}  // namespace pluck
