#include "storage/page_relay.h"

namespace pluck {
namespace {

/// Apart from those of repair, restitution and the ShareRelay.
constexpr uint32_t line = 3;
constexpr Duration patience = 400ms;
/// A third node that falls further behind gets its pages from the leader.
constexpr size_t most_fresh_pages = 4;
constexpr uint64_t most_unsent_bytes = 16U << 20;

}  // namespace

PageRelay::PageRelay(World& world, const Config& config, Put put)
    : world_(world),
      nodes_(config.nodes_of(Role::storage)),
      put_(std::move(put)),
      calls_(world, config, line, patience) {}

void PageRelay::on_blob(const PutBlob& put, const Bytes& blob) {
  if (put.label.kind != BlobKind::pack && !put.restores) {
    if (fresh_.size() == most_fresh_pages) {
      fresh_.pop_front();
    }
    fresh_.emplace_back(put.id, blob);
  }
}

void PageRelay::answer(Peer peer, const GetFreshPage& get) {
  const auto page = std::ranges::find(fresh_, get.id, &std::pair<BlobId, Bytes>::first);
  if (page == fresh_.end() || world_.queued_bytes(peer) > most_unsent_bytes) {
    world_.send(peer, BlobFound{get.request, StorageOutcome::later});
  } else {
    world_.send(peer, BlobFound{get.request, StorageOutcome::yes}, {&page->second, 1});
  }
}

void PageRelay::fetch(Peer leader, const PutPageFrom& order) {
  const auto on_reply = [this, leader, put = order.put](const std::optional<BlobFound>& reply,
                                                        const Bytes& page) {
    if (!reply || reply->found != StorageOutcome::yes) {
      world_.send(leader, PutDone{put.request, StorageOutcome::later});
    } else if (world_.is_open(leader)) {
      put_(leader, put, page);
    }
  };
  if (order.holder.value < nodes_.size()) {
    calls_.call<BlobFound>(order.holder, GetFreshPage{0, order.put.id}, {}, on_reply);
  } else {
    on_reply(std::nullopt, {});
  }
}

}  // namespace pluck
