#pragma once

#include <deque>

#include "blob/blob_source.h"
#include "client/client.h"
#include "core/lifetime.h"

namespace pluck {

/// Fetches blobs and hands them over in order. It holds a bounded number of bytes.
class BlobFetch {
 public:
  /// The bytes have the blob's checksum. The page is 0 for a pack.
  using Take = std::function<Result<>(const BlobRef& blob, PageNumber page, ByteView bytes)>;
  explicit BlobFetch(Take take) : take_(std::move(take)) {}

  bool has_room() const { return queue_.size() < blobs_ahead; }
  void add(BlobSource& source, const BlobRef& blob, PageNumber page) {
    queue_.push_back({&source, blob, page});
  }
  /// Call it after each event. `feed` may add more, and then it says whether all is handed over. A blob that
  /// is only out of reach is an error, and so is a lost page.
  Result<bool> advance(const std::function<Result<>()>& feed);

  uint64_t handed_over() const { return handed_over_; }
  const std::vector<BlobRef>& lost_packs() const { return lost_packs_; }

 private:
  static constexpr size_t blobs_ahead = 1024;
  static constexpr uint64_t bytes_ahead = 16U << 20;

  struct Wanted {
    BlobSource* source = nullptr;
    BlobRef ref;
    PageNumber page;
    int attempts = 0;
    std::optional<Result<Bytes>> bytes;
  };

  void ask(Wanted& wanted);
  Result<> hand_over(const Wanted& wanted);

  Take take_;
  std::deque<Wanted> queue_;
  size_t asked_ = 0;  ///< The first of the queue.
  uint64_t asked_bytes_ = 0;
  uint64_t handed_over_ = 0;
  std::vector<BlobRef> lost_packs_;
  Lifetime lifetime_;
};

/// Hands over those that can be had, and gives the ones that are lost.
Result<std::vector<BlobRef>> fetch_packs(
    Client& client, std::span<const BlobRef> packs, BlobFetch::Take take,
    const std::function<void(uint64_t done)>& on_progress = [](uint64_t /*done*/) {});

}  // namespace pluck
