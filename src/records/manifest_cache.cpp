#include "records/manifest_cache.h"

#include "records/record.h"

namespace pluck {
namespace {

/// A manifest grows about threefold when it is decoded.
uint64_t decoded_size(const BlobRef& blob) {
  return 512 + 3 * std::min(blob.size, max_blob_bytes);
}

}  // namespace

ManifestCache::Held ManifestCache::open(const BlobRef& blob) {
  if (const auto known = entries_.find(blob.id); known != entries_.end()) {
    return known->second;
  }
  for (; bytes_ > budget_bytes_; order_.pop_front()) {
    bytes_ -= decoded_size(order_.front());
    entries_.erase(order_.front().id);
  }
  const auto entry = std::make_shared<Entry>(Entry{blob});
  entries_[blob.id] = entry;
  order_.push_back(blob);
  bytes_ += decoded_size(blob);
  if (blob.size > max_blob_bytes) {
    entry->outcome = failure("the log gives a dump's manifest an impossible size");
  } else {
    read(entry, 1);
  }
  return entry;
}

ManifestCache::Held ManifestCache::open_forerunner(const Entry& head) {
  if (!head.forerunner) {
    const auto entry = std::make_shared<Entry>(Entry{head.blob});
    head.forerunner = entry;
    const auto on_found = [this, entry](const Result<std::optional<LabelledBlob>>& found) {
      if (const std::optional<LabelledBlob> best = found.value_or(std::nullopt)) {
        entry->blob = best->ref;
        read(entry, 1);
      } else {
        entry->outcome = found ? loss("no earlier manifest is left") : tl::unexpected(found.error());
      }
    };
    blobs_.find_page({.lost_head = head.blob.id}, lifetime_.guard(on_found));
  }
  return head.forerunner;
}

void ManifestCache::read(const std::shared_ptr<Entry>& entry, int attempt) {
  blobs_.get(entry->blob, lifetime_.guard([this, entry, attempt](const Result<Bytes>& bytes) {
    if (bytes || is_lost(bytes) || attempt == read_attempts) {
      entry->outcome = bytes.and_then([](const Bytes& whole) { return parse_dump_manifest(whole.view()); });
    } else {
      read(entry, attempt + 1);
    }
  }));
}

}  // namespace pluck
