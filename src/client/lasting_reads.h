#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "blob/blob_store.h"

namespace pluck {

/// Reads from the storage nodes that go on when the store is replaced by one with other nodes.
class LastingReads final : public BlobSource {
 public:
  explicit LastingReads(std::unique_ptr<BlobStore> store) : store_(std::move(store)) {}

  BlobStore& store() { return *store_; }
  /// Not from inside a callback.
  void replace(std::unique_ptr<BlobStore> store);

  using BlobSource::get;
  void get(const BlobRef& ref, Read read, GetCallback done) override;
  void find_page(const PageSearch& search, FindCallback done) override;
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override;
  bool are_apart(std::span<const StorageId> nodes) const override { return store_->are_apart(nodes); }

 private:
  template <class Ask, class Callback>
  void begin(Ask ask, Callback done);

  std::unique_ptr<BlobStore> store_;
  absl::btree_map<uint64_t, std::function<void()>> unanswered_;
  uint64_t next_ = 0;
};

}  // namespace pluck
