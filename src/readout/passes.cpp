#include "readout/passes.h"

#include <algorithm>

namespace pluck {
namespace {

/// A leader that has heard of a repeat gathers those of other nodes before it stops sharing packs.
constexpr Duration time_to_stop_sharing = 300ms;

}  // namespace

Passes::Passes(const RingLayout& rings, Memory ring_memory, const HoldLayout& holds, Memory hold_memory,
               std::span<const ServedLink> links)
    : geometry_(rings.geometry),
      links_(links),
      spent_(rings, ring_memory),
      served_since_(rings.served_since.in(ring_memory).front()),
      reuses_(holds.counters.in(hold_memory).front().reuses),
      repeated_(holds.repeated.in(hold_memory)) {
  // The rings may outlive the hold areas.
  if (const SampleSet reused = spent_.by_these_rings.load(); repeated().empty() && !reused.empty()) {
    announce(reused);
  }
}

/// A leader that still names other rings has had nothing from these, even if a deposed one has opened them.
void Passes::on_keep(const Keep& keep, Instant now) {
  const Pass heard = keep.heard.value_or(present());
  const bool names_these_rings = heard.rings == present().rings;
  if (spent_.is_open == 0 || (heard.rings && !names_these_rings)) {
    SampleSet recorded;
    for (const TimeRange times : keep.recorded.times.ranges) {
      if (const TimeRange possible = times & TimeRange{{}, end_of_time}; !possible.empty()) {
        recorded.add(geometry_.samples_in(possible));
      }
    }
    add_from_earlier_rings(recorded);
  }
  if (names_these_rings && spent_.is_open == 0) {
    spent_.is_open = 1;
  }
  if (const SampleSet reached = unannounced(); !reached.empty()) {
    announce(reached);
  }
  heard_by_.reset();
  if (heard == present()) {
    first_heard_at_ = std::min(first_heard_at_, now);
    if (now - first_heard_at_ >= time_to_stop_sharing) {
      heard_by_ = keep.epoch;
    }
  }
}

void Passes::add_from_earlier_rings(const SampleSet& times) {
  if (SampleSet all = spent_.by_earlier_rings.load(); !(times - all).empty()) {
    all.add(times);
    fit_recorded(all);
    spent_.by_earlier_rings.store(std::move(all));
  }
}

void Passes::add_reused(const SampleSet& times) {
  PLUCK_CHECK(spent_.reuse_mark != 0);
  SampleSet all = spent_.by_these_rings.load();
  all.add(times);
  spent_.by_these_rings.store(std::move(all));
  announce(times);
}

void Passes::describe(Kept& kept) const {
  kept.reuses = present().reuses;
  kept.repeated = repeated().ranges;
  kept.has_shut_rings = spent_.is_open == 0;
}

bool Passes::may_give(std::span<const SampleRange> ranges, Epoch epoch) const {
  return spent_.is_open != 0 && std::ranges::none_of(ranges, [&](SampleRange range) {
           const SampleRange near{range.begin - 1, range.end + 1};
           return (heard_by_ != epoch && repeated().overlaps(near)) ||
                  (spent_.by_earlier_rings.touches(range) && unannounced().overlaps(near));
         });
}

SampleSet Passes::repeated() const {
  SampleSet times;
  for (const SampleRange range : repeated_) {
    times.add(range & SampleRange{SampleIndex{0}, geometry_.sample_from(end_of_time)});
  }
  return times;
}

std::optional<SampleSet> Passes::spent_by_earlier_rings() const {
  return spent_.is_open != 0 ? std::optional(spent_.by_earlier_rings.load()) : std::nullopt;
}

/// A link that begins just where earlier rings have ended would otherwise make a seam without a gap.
SampleSet Passes::unannounced() const {
  const SampleIndex end = geometry_.sample_from(end_of_time);
  const SampleSet spent = spent_.by_earlier_rings.load();
  SampleSet reached;
  for (const ServedLink& link : links_) {
    if (const SampleIndex first = link.ring.started(); first > SampleIndex{0}) {
      reached.add({spent.contains(first) ? first : first - 1, end});
    }
  }
  return (spent & reached) - repeated();
}

/// The count rises first. So if the process dies, no leader's word passes for one on these times.
void Passes::announce(SampleSet times) {
  ++reuses_;
  first_heard_at_ = never;
  heard_by_.reset();
  times.add(repeated());
  times.coarsen(repeated_.size());
  times.ranges.resize(repeated_.size());
  std::ranges::copy(times.ranges, repeated_.begin());
}

Pass Passes::present() const {
  return {Duration{served_since_}, static_cast<uint64_t>(reuses_.load())};
}

}  // namespace pluck
