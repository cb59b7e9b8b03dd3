#pragma once

#include "format/samples_by_link.h"

namespace pluck {

/// One share's manifests: the head that is synced, and what the next one will add. It does no I/O.
class ManifestChain {
 public:
  struct Head {
    BlobRef blob;
    DumpManifest manifest;
  };

  const std::optional<Head>& head() const { return head_; }
  /// What the head covers.
  const SamplesByLink& covered() const { return covered_; }
  /// The head, its twin, and all that they lead to.
  const RangeSet<BlobId>& blobs() const { return blobs_; }
  /// What it covers together with those that are unlisted.
  SamplesByLink taken() const;

  /// The pack must be synced. Without one, the gaps are all that there is.
  void add(std::optional<DumpPack> pack, std::span<const Gap> gaps);
  /// Whether the head is out of date.
  bool needs_manifest() const { return is_rebuilt_ || !packs_.empty() || !gaps_.empty(); }
  /// Whether so much is unlisted that no more should be added.
  bool is_full() const;
  /// Takes what is unlisted, or as much as fits. Pass it to go_on_from() before drafting another.
  DumpManifest draft();
  /// For a manifest that is synced.
  void go_on_from(Head head);

  const std::optional<BlobRef>& twin() const { return twin_; }
  bool lacks_twin() const { return head_ && !twin_; }
  /// For a synced blob with the head's bytes.
  void set_twin(const BlobRef& twin);

  /// Adds what another writer's head leads to, if that covers anything new. Another pass of the clock has
  /// other samples and gaps under the same times, so its blobs need only be new. No draft may be under way.
  void join(Head other, bool is_another_pass);
  /// Whether the head lacks something that was joined.
  bool awaits_joining() const { return awaits_joining_; }

  /// Builds a chain without some lost blobs. Call it on a new chain, with each of the old one's manifests
  /// that can still be had.
  void salvage(const BlobRef& blob, const DumpManifest& manifest, const RangeSet<BlobId>& lost);

 private:
  /// Makes it one of the next manifest's earlier ones.
  void name(const BlobRef& blob, const DumpManifest& manifest);

  std::optional<Head> head_;
  std::optional<BlobRef> twin_;
  SamplesByLink covered_;
  RangeSet<BlobId> blobs_;
  DumpManifest base_;  ///< The next manifest, before its own packs and gaps.
  std::vector<DumpPack> packs_;
  std::vector<Gap> gaps_;
  bool is_rebuilt_ = false;
  bool awaits_joining_ = false;
};

}  // namespace pluck
