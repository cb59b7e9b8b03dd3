#include "blob/third_copier.h"

#include "blob/third_node.h"

namespace pluck {
namespace {

/// For each node.
constexpr uint64_t window_bytes = 16U << 20;
/// What a page counts for beside its bytes, which bounds the number of small ones.
constexpr uint64_t overhead_bytes = 16U << 10;
constexpr Duration longest_silence = 1s;
/// Half a millisecond at 1 Gbit/s.
constexpr uint64_t most_early_bytes = 64U << 10;

void tell(const ThirdCopier::Done& done, bool stored) {
  if (done) {
    done(stored);
  }
}

}  // namespace

bool ThirdCopier::is_ready(StorageId node) const {
  return view_.takes(node, BlobKind::page) && view_.silence(node) < longest_silence &&
         bytes_in_flight(node) < window_bytes;
}

bool ThirdCopier::can_take(StorageId node, StorageId first, StorageId second) const {
  return is_ready(node) && is_fit_third(view_.domains(), view_.orders(), node, first, second);
}

std::optional<StorageId> ThirdCopier::choose(StorageId first, StorageId second) {
  return find_third(view_.duties(), view_.racks(), {first, second}, world_.random(),
                    [&](StorageId node) { return can_take(node, first, second); });
}

std::shared_ptr<ThirdCopier::Early> ThirdCopier::send_early(StorageId node, uint64_t request,
                                                            const BlobRef& ref, const BlobLabel& label,
                                                            std::span<const Bytes> parts) {
  if (ref.size > most_early_bytes) {
    return nullptr;
  }
  auto early = std::make_shared<Early>(Early{node});
  send_to(node, request, ref, label, parts, [early](bool stored) {
    early->stored = stored;
    tell(early->done, stored);
  });
  return early;
}

void ThirdCopier::send(uint64_t request, const BlobRef& ref, const BlobLabel& label,
                       const std::vector<Bytes>& parts, std::optional<StorageId> planned, Early* early,
                       Done done) {
  if (early != nullptr && early->stored != false && can_take(early->node, ref.first_copy, ref.second_copy)) {
    if (early->stored) {
      tell(done, true);
    } else {
      early->done = std::move(done);
    }
    return;
  }
  const std::optional<StorageId> node = planned && can_take(*planned, ref.first_copy, ref.second_copy)
                                            ? planned
                                            : choose(ref.first_copy, ref.second_copy);
  if (!node) {
    tell(done, false);
    return;
  }
  send_to(*node, request, ref, label, parts, std::move(done));
}

std::vector<StorageId> ThirdCopier::neighbours_of(const BlobRef& ref) const {
  std::vector<StorageId> nodes;
  std::ranges::copy_if(view_.all(), std::back_inserter(nodes), [&](StorageId node) {
    return node != ref.first_copy && node != ref.second_copy && is_ready(node) &&
           !(view_.are_apart(node, ref.first_copy) && view_.are_apart(node, ref.second_copy));
  });
  return nodes;
}

void ThirdCopier::send_to(StorageId node, uint64_t request, const BlobRef& ref, const BlobLabel& label,
                          std::span<const Bytes> parts, Done done) {
  const Peer peer = view_.peer(node);
  flights_.emplace(request, Flight{node, ref.size + overhead_bytes, std::move(done)});
  bytes_in_flight_[node.value] += ref.size + overhead_bytes;
  world_.send(peer,
              PutBlob{.request = request,
                      .id = ref.id,
                      .checksum = ref.checksum,
                      .label = label,
                      .partner = ref.first_copy,
                      .packets_lost = world_.counters(peer).value_or(TcpCounters{}).packets_lost,
                      .second_partner = ref.second_copy},
              parts);
}

void ThirdCopier::on_done(StorageId node, const PutDone& done) {
  if (const auto flight = flights_.find(done.request);
      flight != flights_.end() && flight->second.node == node) {
    land(done.request, done.stored == StorageOutcome::yes);
  }
}

void ThirdCopier::on_close(StorageId node) {
  std::vector<uint64_t> lost;
  for (const auto& [request, flight] : flights_) {
    if (flight.node == node) {
      lost.push_back(request);
    }
  }
  for (const uint64_t request : lost) {
    land(request, false);
  }
}

void ThirdCopier::land(uint64_t request, bool stored) {
  const Flight flight = std::move(flights_.extract(request).mapped());
  bytes_in_flight_[flight.node.value] -= flight.bytes;
  tell(flight.done, stored);
}

}  // namespace pluck
