#include "builder/network_gauge.h"

namespace pluck {
namespace {

constexpr Duration probe_interval = 10ms;

}  // namespace

void NetworkGauge::on_reply(const Pending& pending) {
  const uint32_t readout = pending.request.readout;
  next_to_probe_ = readout;
  credit_.on_reply(pending.loan.bytes(), world_.now() - pending.sent, pending.loan.ahead());
  const TcpCounters counters = world_.counters(peer_of(readouts_[readout])).value_or(TcpCounters{});
  const uint32_t before =
      std::exchange(sources_[readout].packets_out_of_order, counters.packets_out_of_order);
  if (counters.packets_out_of_order > before) {
    credit_.on_loss();
  }
}

bool NetworkGauge::take_probe_reply(uint32_t readout, uint64_t number) {
  std::optional<Probe>& probe = sources_[readout].probe;
  if (!probe || probe->number != number) {
    return false;
  }
  credit_.on_reply(0, world_.now() - probe->sent, Ahead::some);
  probe.reset();
  return true;
}

void NetworkGauge::probe_if_due() {
  if (!next_to_probe_ || !open_.empty() || world_.now() < next_probe_at_) {
    return;
  }
  const Peer peer = peer_of(readouts_[*next_to_probe_]);
  std::optional<Probe>& probe = sources_[*next_to_probe_].probe;
  next_to_probe_.reset();
  if (!probe && world_.is_open(peer)) {
    probe = {open_.new_number(), world_.now()};
    world_.send(peer, Fetch{probe->number});
    next_probe_at_ = world_.now() + probe_interval;
  }
}

}  // namespace pluck
