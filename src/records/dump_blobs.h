#pragma once

#include <map>
#include <set>

#include "format/dump.h"
#include "records/manifest_cache.h"

namespace pluck {

/// Names every manifest and pack that some heads lead to, in bounded memory. They come roughly in the order
/// of time, so that neighbours lie on many hosts.
class DumpBlobs {
 public:
  explicit DumpBlobs(BlobSource& blobs) : manifests_(blobs, 0) {}

  /// It passes over a head that it has had, since dumps that overlap have the same ones.
  void add(std::span<const ManifestRef> heads);
  /// Call it again after each event, until idle(). A manifest that cannot be read is named too.
  std::optional<BlobRef> next();
  bool idle() const { return unread_.empty() && reading_.empty() && named_.empty(); }
  /// Whether this manifest, which next() has named, was lost when it was read. What it leads to is then left
  /// out, even if it has come back since.
  bool was_lost(const BlobId& blob) const { return lost_.contains(blob); }
  /// The first manifest that could not be read, and is not lost.
  const std::optional<Error>& error() const { return error_; }
  /// Of one copy of all that the heads so far lead to.
  uint64_t stored_bytes() const { return stored_bytes_; }

 private:
  struct Reading {
    ManifestCache::Held entry;
    bool is_head = false;
  };

  void take(const Reading& read);

  ManifestCache manifests_;
  std::set<BlobId> heads_;
  std::set<BlobId> lost_;
  std::map<Checksum, size_t> not_lost_;  ///< How many of a head and its twin.
  std::set<Checksum> followed_;          ///< Of the heads that were read. A twin has the same.
  /// By their first samples. A head has none.
  std::multimap<std::optional<SampleIndex>, BlobRef> unread_;
  std::deque<Reading> reading_;
  std::deque<BlobRef> named_;
  std::optional<Error> error_;
  uint64_t stored_bytes_ = 0;
};

}  // namespace pluck
