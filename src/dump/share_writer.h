#pragma once

#include "dump/fresh_blobs.h"
#include "dump/manifest_chain.h"
#include "dump/share_clock.h"
#include "format/dump_messages.h"
#include "format/writer_overlaps.h"

namespace pluck {

/// Brings a share to its first copy. It follows the rings from their old end, makes packs of what is settled
/// and the chain lacks, and stores a manifest each second. A sample counts as written once such a manifest is
/// synced.
class ShareWriter {
 public:
  /// The next manifest gets `count`, which must be higher than that of any that was found.
  ShareWriter(DumpTools tools, ShareCensus& census, ShareClock& clock, const ShareName& name,
              ManifestChain chain, uint32_t count);

  void want(const SamplesByLink& wanted);
  /// As in ManifestChain. False if it must be offered again later.
  bool join(const ManifestChain::Head& other, bool is_another_pass);
  /// For the next manifest, whether or not a pack has its sample.
  void add_mark(const Gap& mark);
  Instant step();
  /// Stores the head once more (format/dump_manifest.h). It must be idle.
  void store_twin();

  const ManifestChain& chain() const { return chain_; }
  uint32_t next_count() const { return manifests_; }
  /// Whether the head has all that is wanted and all that was stored.
  bool is_idle() const;
  uint64_t mark() const { return WriterOverlaps::mark_of(series_.manifest(readout_, drawn_, 0)); }
  bool has_written(const BlobId& manifest) const { return WriterOverlaps::mark_of(manifest) == mark(); }
  FreshBlobs& blobs() { return blobs_; }

 private:
  void list_what_is_gone();
  std::optional<LinkStretch> oldest_ready() const;
  Duration time_for(const LinkStretch& stretch) const;
  void begin(const LinkStretch& stretch);
  void store(const LinkStretch& stretch, PackedStretch packed);
  void finish(const LinkStretch& stretch, std::optional<DumpPack> pack, std::span<const Gap> gaps);
  bool is_manifest_due() const;
  void store_manifest();

  DumpTools tools_;
  ShareClock& clock_;
  uint32_t readout_;
  DumpSeries series_;
  FreshBlobs blobs_;
  ManifestChain chain_;
  uint64_t drawn_;
  uint32_t manifests_;
  uint32_t packs_ = 0;
  int64_t slice_samples_;

  SamplesByLink wanted_;
  SamplesByLink to_do_;
  std::vector<LinkStretch> in_hand_;  ///< Being packed or stored.
  Instant next_look_{};
  Instant manifest_due_{};
  bool is_storing_manifest_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace pluck
