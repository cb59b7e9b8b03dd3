#include "dump/fresh_blobs.h"

namespace pluck {
namespace {

/// Half of the packer's room, since the samples that have no copy at all must go on.
constexpr size_t most_again = 4;

}  // namespace

void FreshBlobs::put(const BlobId& id, std::vector<Bytes> parts, Checksum sum, Source source, Done done,
                     const std::optional<BlobRef>& twin_of) {
  tools_.stores.put({id, label_, std::move(parts), sum, twin_of}, alive_,
                    [this, twin_of, source = std::move(source), done = std::move(done)](const BlobRef& blob) {
                      synced_at_ = tools_.world.now();
                      census_.include(blob.first_copy);
                      fresh_.push_back({blob, source, synced_at_, twin_of});
                      done(blob);
                    });
}

void FreshBlobs::review() {
  const Instant too_old = tools_.world.now() - tools_.config.ring_length();
  for (auto fresh = fresh_.begin(); fresh != fresh_.end() && again_ < most_again;) {
    // A twin needs no rings, and is all that its node has of the share.
    if (fresh->synced_at < too_old && !fresh->twin_of) {
      fresh = fresh_.erase(fresh);
    } else if (census_.misses(fresh->blob, fresh->synced_at)) {
      store_again(*fresh);
      fresh = fresh_.erase(fresh);
    } else {
      ++fresh;
    }
  }
}

void FreshBlobs::store_again(const Fresh& fresh) {
  const auto store = [this, fresh](std::vector<Bytes> parts) {
    put(
        fresh.blob.id, std::move(parts), fresh.blob.checksum, fresh.source,
        [this](const BlobRef& /*blob*/) {
          --again_;
          review();
        },
        fresh.twin_of);
  };
  const auto* stretch = std::get_if<LinkStretch>(&fresh.source);
  if (stretch == nullptr) {
    ++again_;
    store({std::get<Bytes>(fresh.source)});
    return;
  }
  const Ring ring = tools_.source.ring_of(stretch->links.ranges.front().begin);
  if (ring.written() - stretch->range.begin > ring.slots() * frame_samples) {
    return;
  }
  ++again_;
  tools_.packer.pack(*stretch,
                     [this, store, blob = fresh.blob, alive = std::weak_ptr(alive_)](PackedStretch packed) {
                       if (alive.expired()) {
                         return;
                       }
                       if (packed.pack.blob.checksum == blob.checksum && packed.pack.blob.size == blob.size) {
                         store(std::move(packed.parts));
                       } else {
                         --again_;
                       }
                     });
}

}  // namespace pluck
