#include "dump/standing_orders.h"

namespace pluck {

StandingOrders load_standing_orders(const HoldLayout& layout, Memory memory) {
  Decoder decoder(layout.dump_orders[layout.dump_version.in(memory).front() & 1].in(memory));
  Checksum sum{};
  Bytes encoded;
  decoder.get(sum);
  decoder.get(encoded);
  const bool is_intact = decoder.ok() && checksum(encoded.view()) == sum;
  return (is_intact ? decode<StandingOrders>(encoded.view()) : std::nullopt).value_or(StandingOrders{});
}

bool store_standing_orders(const StandingOrders& orders, const HoldLayout& layout, Memory memory) {
  const Bytes encoded = encode(orders);
  Encoder sealed;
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
