#include "dump/dump_host.h"

#include <ranges>

#include "dump/share_gaps.h"

namespace pluck {
namespace {

constexpr size_t most_shares = 1024;
constexpr size_t most_dropped = 32;
/// Of one order. It bounds the work for links that are not this node's.
constexpr uint64_t most_ranges = 1U << 20;
constexpr Duration longest_wait = 24h;

}  // namespace

DumpHost::DumpHost(World& world, const Config& config, uint32_t readout, DumpSource& source,
                   HoldLayout layout, Memory memory)
    : world_(world),
      readout_(readout),
      layout_(std::move(layout)),
      memory_(memory),
      links_(config.links_of_readout(readout)),
      stores_(world, config, readout),
      packer_(world, config.detector, source),
      tools_{world, config, source, stores_, packer_},
      gauge_(tools_, links_) {
  const StandingOrders standing = load_standing_orders(layout_, memory_);
  as_of_ = standing.as_of;
  serial_ = standing.serial;
  led_since_ = standing.led_since;
  stores_.set_retired(standing.retired);
  const Uptime now = world_.uptime();
  const bool is_same_boot = now.boot != 0 && now.boot == standing.stored_at.boot;
  const Duration outage =
      is_same_boot ? std::clamp(now.length - standing.stored_at.length, 0ns, longest_wait) : 0ns;
  for (StandingShare share : standing.shares) {
    share.schedule = share.schedule.after(outage);
    if (share.unwritten.empty()) {
      dropped_.push_back(share);
    } else {
      add_share(share).order({SamplesByLink(share.unwritten)}, 0s);
    }
  }
  if (shares_.empty()) {
    source.claim({});  // An earlier process may have died between its claims and its orders.
  }
  secure();
}

DumpShare& DumpHost::add_share(const StandingShare& share) {
  return shares_.emplace_back(std::piecewise_construct, std::tuple(share.name), std::tie(tools_, share))
      .second;
}

std::optional<SamplesByLink> DumpHost::wanted_by(const DumpOrder& order) const {
  // Without rings the samples may be those of another detector.
  const SampleIndex end = order.has_rings
                              ? tools_.config.detector.sample_from(end_of_time) - 2 * frame_samples
                              : SampleIndex{nanoseconds(end_of_time)};
  SamplesByLink wanted;
  uint64_t ranges = 0;
  for (const Piece& piece : order.wanted) {
    for (const SampleRange range : piece.ranges) {
      ranges += piece.links.size();
      if (range.begin.value < 0 || range.end > end || ranges > most_ranges) {
        return std::nullopt;
      }
      wanted.add({{{piece.links}}, range});
    }
  }
  const bool is_own =
      order.share.readout == readout_ && std::ranges::includes(links_, wanted.sets() | std::views::keys);
  return is_own || !order.has_rings ? std::optional(std::move(wanted)) : std::nullopt;
}

/// Orders name all of a node's open shares. So one that this memory has never been given, although it has had
/// orders in this era, is younger than it, and has no manifests yet. Of any other, only a search can tell.
StandingShare DumpHost::recall(const DumpOrder& order, bool was_led) const {
  if (!order.has_rings) {
    return {order.share};
  }
  const auto known = std::ranges::find(dropped_, order.share, &StandingShare::name);
  return known != dropped_.end() ? *known
                                 : StandingShare{order.share, was_led ? std::optional(0U) : std::nullopt};
}

bool DumpHost::obey(Peer peer, const DumpOrders& orders) {
  if (orders.as_of.cluster == as_of_.cluster && orders.as_of.era == as_of_.era &&
      std::pair(orders.as_of.place.epoch, orders.serial) < std::pair(as_of_.place.epoch, serial_)) {
    return true;
  }
  std::map<ShareName, SamplesByLink> wanted;
  for (const DumpOrder& order : orders.orders) {
    std::optional<SamplesByLink> samples = wanted_by(order);
    if (!samples || wanted.size() == most_shares || stores_.size() == 0 ||
        order.share.readout >= DumpSeries::max_readouts ||
        !wanted.emplace(order.share, std::move(*samples)).second) {
      return false;
    }
  }
  has_changed_ = has_changed_ || orders.as_of.place.epoch != as_of_.place.epoch ||
                 orders.as_of.era != as_of_.era || orders.retired != stores_.retired();
  const bool was_led = led_since_ && orders.as_of.era == as_of_.era;
  if (!was_led) {
    led_since_ = world_.clock();
  }
  as_of_ = orders.as_of;
  serial_ = orders.serial;
  is_led_ = true;
  stores_.set_drained(orders.drained);
  stores_.set_retired(orders.retired);

  Shares before = std::exchange(shares_, {});
  for (const DumpOrder& order : orders.orders) {
    SamplesByLink& samples = wanted.at(order.share);
    if (const auto known = std::ranges::find(before, order.share, &Shares::value_type::first);
        known != before.end()) {
      shares_.splice(shares_.end(), before, known);
    } else {
      add_share(recall(order, was_led));
      std::erase_if(dropped_, [&](const StandingShare& share) { return share.name == order.share; });
    }
    shares_.back().second.order({std::move(samples), order.has_rings, order.most_gaps, order.windows},
                                std::clamp(order.ends_in, -longest_wait, longest_wait));
  }
  for (const auto& [name, share] : before) {
    dropped_.push_back({name,
                        share.synced(),
                        {},
                        share.clock().schedule(),
                        {},
                        share.written().stretches(),
                        share.writers()});
    has_changed_ = true;
  }
  secure();
  world_.send(peer, reports());
  return true;
}

/// The claims come first, so that the orders never promise more than is claimed.
void DumpHost::secure() {
  for (auto& [name, share] : shares_) {
    has_changed_ = share.take_change() || has_changed_;
  }
  if (!std::exchange(has_changed_, false)) {
    return;
  }
  while (dropped_.size() > most_dropped) {
    dropped_.pop_front();
  }
  StandingOrders standing{as_of_, serial_, led_since_, stores_.retired(), {dropped_.begin(), dropped_.end()}};
  standing.stored_at = world_.uptime();
  std::map<LinkId, SampleSet> claims;
  for (const auto& [name, share] : shares_) {
    if (name.readout == readout_) {
      standing.shares.push_back({name,
                                 share.synced(),
                                 share.unwritten().stretches(),
                                 share.clock().schedule(),
                                 {},
                                 share.written().stretches(),
                                 share.writers()});
    }
    for (const auto& [link, samples] : share.claimed().sets()) {
      claims[link].add(samples);
    }
  }
  tools_.source.claim(claims);
  is_secured_ = store_standing_orders(standing, layout_, memory_);
  // Without these, the next process only writes again what the rings still have.
  for (auto share = standing.shares.begin(); !is_secured_ && share != standing.shares.end(); ++share) {
    share->written.clear();
    is_secured_ = store_standing_orders(standing, layout_, memory_);
  }
}

DumpReports DumpHost::reports() const {
  DumpReports reports{as_of_.place.epoch, serial_, gauge_.speed()};
  for (const auto& [name, share] : shares_) {
    reports.shares.emplace_back(share.report()).is_secured = is_secured_;
  }
  fit_in_one_message(reports.shares);
  return reports;
}

Instant DumpHost::step() {
  packer_.step();
  Instant next = is_led_ && stores_.size() > 0 ? gauge_.step() : never;
  for (auto& [name, share] : shares_) {
    next = std::min(next, share.step());
  }
  secure();
  return std::min(next, stores_.step());
}

}  // namespace pluck
