#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "blob/blob_source.h"
#include "core/lifetime.h"
#include "format/dump_manifest.h"

namespace pluck {

/// Reads the manifests of dumps, and keeps the latest within a budget of memory.
class ManifestCache {
 public:
  struct Entry {
    BlobRef blob;
    std::optional<Result<DumpManifest>> outcome;      ///< Nothing while it is on its way.
    mutable std::shared_ptr<const Entry> forerunner;  ///< Once that has been asked for.
  };
  using Held = std::shared_ptr<const Entry>;

  ManifestCache(BlobSource& blobs, uint64_t budget_bytes) : blobs_(blobs), budget_bytes_(budget_bytes) {}

  /// Starts reading it, unless it is known.
  Held open(const BlobRef& blob);
  /// The same for what stands in for a lost head. If nothing does, it ends as the head's own blob, lost.
  Held open_forerunner(const Entry& head);

 private:
  void read(const std::shared_ptr<Entry>& entry, int attempt);

  BlobSource& blobs_;
  uint64_t budget_bytes_;
  uint64_t bytes_ = 0;
  absl::flat_hash_map<BlobId, Held> entries_;
  std::deque<BlobRef> order_;
  Lifetime lifetime_;
};

}  // namespace pluck
