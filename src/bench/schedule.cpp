#include "bench/schedule.h"

namespace pluck {
namespace {

// Each leaves room for all clients before it.
constexpr uint32_t first_early_slice = 1000;
constexpr uint32_t first_replayed_slice = 2000;
constexpr uint64_t first_delay_stream = uint64_t{1} << 31;

/// That share of the client's part of the traffic.
Slice slice_of(const TrafficSpec& spec, Slice client, uint32_t first_index, double share) {
  double part = 1.0 / client.count;
  if (spec.first_client_share && client.count > 1) {
    part = client.index == 0 ? *spec.first_client_share : (1 - *spec.first_client_share) / (client.count - 1);
  }
  return {first_index + client.index, client.count, part * share};
}

}  // namespace

Schedule::Schedule(const TrafficSpec& spec, const Geometry& detector, DetectorTime origin, Slice client)
    : delays_(spec.replays.delays),
      end_(origin + spec.length),
      dice_(spec.seed, first_delay_stream + client.index) {
  const auto traffic = [&](Slice sender, uint32_t first_index, double share) {
    return Traffic(spec, detector, origin, slice_of(spec, sender, first_index, share));
  };
  const double twice = spec.replays.share;
  const double early = spec.early > 0s ? (1 - twice) * spec.early_share : 0;
  own_.push_back({traffic(client, 0, 1 - twice - early)});
  if (early > 0) {
    own_.push_back({traffic(client, first_early_slice, early), spec.early});
  }
  if (twice > 0) {
    own_.push_back({traffic(client, first_replayed_slice, twice), 0s, true});
    overheard_ =
        Stream{traffic({(client.index + 1) % client.count, client.count}, first_replayed_slice, twice)};
  }
}

std::optional<Sending> Schedule::Stream::take() {
  if (!first) {
    return std::nullopt;
  }
  const DetectorTime leaves = due();
  Sending taken{std::move(*first), leaves, is_sent_twice};
  first = traffic.next();
  return taken;
}

/// Those that would fall after the end of the load are left out.
DetectorTime Schedule::next_replay() {
  const auto earliest = [this] { return replays_.empty() ? end_ : replays_.begin()->first; };
  while (overheard_ && overheard_->due() < earliest() - delays_.begin) {
    const DetectorTime send = overheard_->due() + dice_.within(delays_);
    if (std::optional<Sending> original = overheard_->take(); original && send < end_) {
      replays_.emplace(send, std::move(original->arrival.decision));
    }
  }
  return replays_.empty() ? DetectorTime::max() : earliest();
}

std::optional<Sending> Schedule::next() {
  Stream& own = *std::ranges::min_element(own_, {}, &Stream::due);
  if (const DetectorTime send = next_replay(); send < own.due()) {
    return Sending{
        {send, TriggerKind::replay, std::move(replays_.extract(replays_.begin()).mapped())}, send, true};
  }
  return own.take();
}

}  // namespace pluck
