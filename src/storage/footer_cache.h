#pragma once

#include <list>
#include <map>

#include "storage/inventory.h"

namespace pluck {

/// The slices of footers that were used last: a few, and more while they are in steady use.
class FooterCache {
 public:
  struct Key {
    SegmentId segment;
    uint64_t offset = 0;  ///< Of the slice.

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  bool contains(const Key& key) const { return by_key_.contains(key); }
  /// The slice must not be here.
  void add(const Key& key, std::span<const SegmentEntry> entries, Instant now);
  /// The slice must be here. Of a blob that it lists twice, this is the later copy.
  std::optional<StoredCopy> find(const Key& key, const BlobId& id, Instant now);
  /// Nothing leaves at any other time.
  void forget_unused(Instant now);

 private:
  struct Place {
    BlobId id;
    uint32_t offset = 0;
    uint32_t size = 0;

    friend auto operator<=>(const Place&, const Place&) = default;
  };
  struct Slice {
    Key key;
    std::vector<Place> places;  ///< Descending.
    Instant used_at;

    size_t bytes() const;
  };

  std::list<Slice> slices_;  ///< The longest unused first.
  std::map<Key, std::list<Slice>::iterator> by_key_;
  size_t bytes_ = 0;
};

}  // namespace pluck
