#include "blob/third_copier.h"

#include "blob/third_node.h"
#include "format/page_relay_messages.h"

namespace pluck {
namespace {

/// For each node.
constexpr uint64_t window_bytes = 16U << 20;
/// What a page counts for beside its bytes, which bounds the number of small ones.
constexpr uint64_t overhead_bytes = 16U << 10;
constexpr Duration longest_silence = 1s;
/// A detour takes a round trip more, which is not worth it for a short burst.
constexpr size_t least_large_in_a_row = 8;
constexpr Duration rest_after_failed_detour = 10s;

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
  const std::array holders{first, second};
  const auto find = [&](auto is_wanted) {
    return find_third(view_.duties(), view_.racks(), holders, world_.random(),
                      [&](StorageId node) { return is_wanted(node) && can_take(node, first, second); });
  };
  const std::optional<StorageId> third = find([](StorageId) { return true; });
  if (!third || !view_.is_sluggish(*third)) {
    return third;
  }
  const auto place_of = [&](StorageId node) {
    return std::pair(view_.duties()[node.value], view_.racks().is_new(node, holders));
  };
  return find([&](StorageId node) { return !view_.is_sluggish(node) && place_of(node) == place_of(*third); })
      .value_or(*third);
}

std::shared_ptr<ThirdCopier::Early> ThirdCopier::send_early(StorageId node, uint64_t request,
                                                            const BlobRef& ref, const BlobLabel& label,
                                                            std::span<const Bytes> parts) {
  if (ref.size > most_early_bytes()) {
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
  large_in_a_row_ = ref.size > most_early_bytes() ? large_in_a_row_ + 1 : 0;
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
  if (const std::optional<StorageId> holder = holder_for(*node, ref)) {
    const PutBlob put = begin_flight(*node, request, ref, label, std::move(done));
    flights_.at(request).in_reserve = {put, parts};
    world_.send(view_.peer(*node), PutPageFrom{put, *holder});
  } else {
    send_to(*node, request, ref, label, parts, std::move(done));
  }
}

bool ThirdCopier::wants_detours() const {
  return large_in_a_row_ >= least_large_in_a_row && world_.now() >= direct_until_;
}

std::optional<StorageId> ThirdCopier::holder_for(StorageId node, const BlobRef& ref) const {
  const auto can_relay = [this](StorageId each) {
    return !is_beside_leader(each) && world_.is_open(view_.peer(each)) &&
           world_.version_of(view_.peer(each)) >= PutPageFrom::added_in;
  };
  const StorageId holder = can_relay(ref.second_copy) ? ref.second_copy : ref.first_copy;
  return wants_detours() && can_relay(node) && can_relay(holder) ? std::optional(holder) : std::nullopt;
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
  world_.send(view_.peer(node), begin_flight(node, request, ref, label, std::move(done)), parts);
}

PutBlob ThirdCopier::begin_flight(StorageId node, uint64_t request, const BlobRef& ref,
                                  const BlobLabel& label, Done done) {
  flights_.emplace(request, Flight{node, ref.size + overhead_bytes, std::move(done)});
  bytes_in_flight_[node.value] += ref.size + overhead_bytes;
  return {.request = request,
          .id = ref.id,
          .checksum = ref.checksum,
          .label = label,
          .partner = ref.first_copy,
          .packets_lost = world_.counters(view_.peer(node)).value_or(TcpCounters{}).packets_lost,
          .second_partner = ref.second_copy};
}

void ThirdCopier::on_done(StorageId node, const PutDone& done) {
  const auto flight = flights_.find(done.request);
  if (flight == flights_.end() || flight->second.node != node) {
    return;
  }
  const bool stored = done.stored == StorageOutcome::yes;
  if (const auto page = std::exchange(flight->second.in_reserve, {}); page && !stored) {
    direct_until_ = world_.now() + rest_after_failed_detour;
    world_.send(view_.peer(node), page->first, page->second);
  } else {
    land(done.request, stored);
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
