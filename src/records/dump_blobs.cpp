#include "records/dump_blobs.h"

namespace pluck {
namespace {

constexpr size_t manifests_ahead = 32;

}  // namespace

void DumpBlobs::add(std::span<const ManifestRef> heads) {
  for (const ManifestRef& head : heads) {
    if (heads_.insert(head.blob.id).second) {
      ++not_lost_[head.blob.checksum];
      unread_.emplace(std::nullopt, head.blob);
    }
  }
}

std::optional<BlobRef> DumpBlobs::next() {
  while (named_.empty()) {
    for (; !unread_.empty() && reading_.size() < manifests_ahead; unread_.erase(unread_.begin())) {
      reading_.push_back({manifests_.open(unread_.begin()->second), !unread_.begin()->first});
    }
    if (reading_.empty() || !reading_.front().entry->outcome) {
      return std::nullopt;
    }
    take(reading_.front());
    reading_.pop_front();
  }
  const BlobRef blob = named_.front();
  named_.pop_front();
  return blob;
}

void DumpBlobs::take(const Reading& read) {
  const Result<DumpManifest>& manifest = read.entry->outcome.value();
  if (is_lost(manifest) && was_lost(read.entry->blob.id)) {
    return;  // It has no forerunner.
  }
  named_.push_back(read.entry->blob);
  if (is_lost(manifest)) {
    lost_.insert(read.entry->blob.id);
    if (heads_.contains(read.entry->blob.id) && --not_lost_.at(read.entry->blob.checksum) == 0) {
      reading_.push_back({manifests_.open_forerunner(*read.entry), true});
    }
    return;
  }
  if (!manifest) {
    error_ = error_.value_or(manifest.error());
    return;
  }
  if (read.is_head && !followed_.insert(read.entry->blob.checksum).second) {
    return;
  }
  for (const DumpPack& listed : manifest->packs) {
    named_.push_back(listed.pack.blob);
  }
  if (read.is_head) {
    stored_bytes_ += manifest->stored_bytes;
    for (const EarlierManifest& earlier : manifest->earlier) {
      unread_.emplace(earlier.range.begin, earlier.blob);
    }
  }
}

}  // namespace pluck
