#include "dump/standing_orders.h"

namespace pluck {
namespace {

constexpr FormatVersion first_version_with_dumps = 4;

}  // namespace

StandingOrders load_standing_orders(const HoldLayout& layout, Memory memory) {
  Decoder decoder(layout.dump_orders[layout.dump_version.in(memory).front() & 1].in(memory));
  Checksum sum{};
  Bytes encoded;
  decoder.get(sum);
  decoder.get(encoded);
  const bool is_intact = decoder.ok() && checksum(encoded.view()) == sum;
  // They name no version, and the process before may have been of the last release.
  for (FormatVersion version = stored_version; is_intact && version >= first_version_with_dumps; --version) {
    if (std::optional<StandingOrders> orders = decode<StandingOrders>(encoded.view(), version)) {
      // Its one time was by the host's clock, so the schedules begin anew.
      if (version == first_version_with_dumps) {
        for (StandingShare& share : orders->shares) {
          share.schedule = {};
        }
      }
      return std::move(*orders);
    }
  }
  return {};
}

bool store_standing_orders(const StandingOrders& orders, const HoldLayout& layout, Memory memory) {
  const Bytes encoded = encode(orders, stored_version);
  Encoder sealed{stored_version};
  sealed.put(checksum(encoded.view()));
  sealed.put(encoded);
  SharedWord& version = layout.dump_version.in(memory).front();
  const int64_t copy = (version & 1) ^ 1;
  if (sealed.size() > layout.dump_orders[copy].count) {
    return false;
  }
  std::ranges::copy(sealed.view(), layout.dump_orders[copy].in(memory).begin());
  version = copy;
  const bool are_written =
      std::ranges::all_of(orders.shares, [](const StandingShare& share) { return share.unwritten.empty(); });
  HoldLayout::dump_epoch.in(memory).front() =
      are_written ? 0 : static_cast<int64_t>(orders.as_of.place.epoch.value);
  return true;
}

}  // namespace pluck
