#pragma once

#include <set>

#include "format/dump_manifest.h"
#include "format/page.h"

namespace pluck::sim {

/// Follows the manifests of dumps to all their blobs, without the product's readers.
class ManifestTrail {
 public:
  void add(const DumpSaved& dump);
  /// The next manifest to read, if any is left. The caller passes its bytes to take(), or nothing if it is
  /// lost.
  std::optional<BlobRef> next() const;
  void take(const Bytes* bytes);

  /// The manifests are among them.
  const std::vector<PackRef>& packs() const { return packs_; }
  bool is_whole() const { return std::ranges::includes(read_, lost_); }

 private:
  struct Unread {
    BlobRef blob;
    bool is_head = false;
  };

  std::vector<Unread> unread_;
  std::vector<PackRef> packs_;
  std::set<Checksum> read_;  ///< A head and its twin have the same.
  std::set<Checksum> lost_;
};

}  // namespace pluck::sim
