#pragma once

#include <list>

#include "dump/dump_tools.h"
#include "dump/share_census.h"

namespace pluck {

/// Stores a share's blobs, and stores them again if their only node loses them or falls silent while the
/// rings still have their samples. The same samples give the same bytes, so a blob keeps its name, and no
/// manifest changes.
class FreshBlobs {
 public:
  FreshBlobs(DumpTools tools, ShareCensus& census, const BlobLabel& label)
      : tools_(tools), census_(census), label_(label), synced_at_(tools.world.now()) {}

  using Done = std::function<void(const BlobRef&)>;
  /// `source` is a pack's stretch, or a manifest's bytes.
  using Source = std::variant<LinkStretch, Bytes>;
  void put(const BlobId& id, std::vector<Bytes> parts, Checksum sum, Source source, Done done,
           const std::optional<BlobRef>& twin_of = {});
  void review();

  bool is_storing_again() const { return again_ > 0; }
  /// When the last blob was.
  Instant synced_at() const { return synced_at_; }

 private:
  struct Fresh {
    BlobRef blob;
    Source source;
    Instant synced_at;
    std::optional<BlobRef> twin_of;
  };

  void store_again(const Fresh& fresh);

  DumpTools tools_;
  ShareCensus& census_;
  BlobLabel label_;
  std::list<Fresh> fresh_;  ///< Oldest first.
  size_t again_ = 0;
  Instant synced_at_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace pluck
