#include "self_trigger/clusterer.h"

namespace pluck {
namespace {

void keep_first(Pulse& kept, const Pulse& other) {
  if (std::pair(other.t, other.wire) < std::pair(kept.t, kept.wire)) {
    kept = other;
  }
}

void keep_strongest(Pulse& kept, const Pulse& other) {
  if (other.charge > kept.charge) {
    kept = other;
  } else if (other.charge == kept.charge) {
    keep_first(kept, other);
  }
}

/// The two have a module in common, or neighbouring ones.
void absorb(HitCluster& kept, const HitCluster& other) {
  keep_first(kept.first, other.first);
  kept.end = std::max(kept.end, other.end);
  kept.hits += other.hits;
  std::span<const Pulse> rest = other.strongest;
  size_t place = 0;
  if (other.first_module < kept.first_module) {
    place = kept.first_module - other.first_module;
    kept.strongest.insert(kept.strongest.begin(), rest.begin(), rest.first(place).end());
    kept.first_module = other.first_module;
    rest = rest.subspan(place);
  } else {
    place = other.first_module - kept.first_module;
  }
  for (const Pulse& pulse : rest) {
    if (place < kept.strongest.size()) {
      keep_strongest(kept.strongest[place], pulse);
    } else {
      kept.strongest.push_back(pulse);
    }
    ++place;
  }
}

}  // namespace

Clusterer::Clusterer(const Geometry& detector, DetectorTime begin)
    : sample_period_(detector.sample_period),
      module_wires_(detector.links_per_module * detector.channels),
      row_{begin, begin},
      current_{std::vector(detector.modules + 2, empty)},
      previous_(current_) {}

TimeRange Clusterer::row_around(DetectorTime time) const {
  const int64_t last = search_period / gap_ - 1;
  const int64_t number = std::min((time - period_.begin) / gap_, last);
  const DetectorTime begin = period_.begin + number * gap_;
  return {begin, number == last ? period_.end : begin + gap_};
}

void Clusterer::add(std::span<const Pulse> pulses, DetectorTime until, Duration gap,
                    std::vector<HitCluster>& closed) {
  if (row_.empty()) {
    period_ = {row_.begin, row_.begin + search_period};
    gap_ = std::clamp<Duration>(gap, 1ns, search_period);
    row_ = row_around(period_.begin);
  }
  for (const Pulse& pulse : pulses) {
    if (pulse.t >= row_.end) {
      pass(pulse.t, closed);
    }
    strike(pulse);
  }
  pass(until, closed);
}

/// At the period's end the row is left empty, since the next period's gap is not known.
void Clusterer::pass(DetectorTime time, std::vector<HitCluster>& closed) {
  while (!row_.empty() && row_.end <= time) {
    finish_row(closed);
    const DetectorTime next = previous_.struck.empty() ? time : row_.end;
    row_ = next < period_.end ? row_around(next) : TimeRange{period_.end, period_.end};
  }
}

void Clusterer::finish_row(std::vector<HitCluster>& closed) {
  for (const uint32_t cell : previous_.struck) {
    if (const Slot slot = std::exchange(previous_.cells[cell], empty);
        slot != cut && slots_[root_of(slot)].last_row != row_.begin) {
      close(root_of(slot), closed);
    }
  }
  previous_.struck.clear();
  for (const uint32_t cell : current_.struck) {
    Slot& slot = current_.cells[cell];
    slot = root_of(slot);
    if (row_.end == period_.end && slots_[slot].reaches_back) {
      close(std::exchange(slot, cut), closed);
    }
  }
  std::swap(previous_, current_);
  free_.insert(free_.end(), spent_.begin(), spent_.end());
  spent_.clear();
}

void Clusterer::close(Slot slot, std::vector<HitCluster>& closed) {
  if (!std::exchange(slots_[slot].is_closed, true)) {
    closed.push_back(std::move(slots_[slot].cluster));
    spent_.push_back(slot);
  }
}

void Clusterer::strike(const Pulse& pulse) {
  const uint32_t module = pulse.wire / module_wires_;
  Slot& slot = current_.cells[module + 1];
  slot = slot == empty ? begin_cell(module + 1, pulse) : root_of(slot);
  HitCluster& cluster = slots_[slot].cluster;
  ++cluster.hits;
  cluster.end = std::max(cluster.end, pulse.t + sample_period_ * (pulse.later_samples + 1));
  keep_first(cluster.first, pulse);
  keep_strongest(cluster.strongest[module - cluster.first_module.value], pulse);
}

Clusterer::Slot Clusterer::begin_cell(uint32_t cell, const Pulse& pulse) {
  current_.struck.push_back(cell);
  Slot slot = empty;
  bool touches_previous = false;
  const ModuleId module{cell - 1};
  const auto touch = [&](Slot other) {
    if (other == empty || other == cut) {
      return;
    }
    slot = slot == empty ? root_of(other) : join(slot, root_of(other));
    if (HitCluster& cluster = slots_[slot].cluster; !cluster.modules().contains(module)) {
      absorb(cluster, {pulse, pulse.t, 0, module, {pulse}});
    }
  };
  for (const uint32_t near : {cell, cell - 1, cell + 1}) {
    touches_previous |= previous_.cells[near] != empty;
    touch(previous_.cells[near]);
    touch(current_.cells[near]);
  }
  if (slot == empty) {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.emplace_back();
    }
    slot = free_.back();
    free_.pop_back();
    slots_[slot] = {{pulse, pulse.t, 0, module, {pulse}}};
  }
  slots_[slot].last_row = row_.begin;
  slots_[slot].reaches_back |= touches_previous && row_.begin == period_.begin;
  return slot;
}

Clusterer::Slot Clusterer::root_of(Slot slot) const {
  while (slots_[slot].joined_to != empty) {
    slot = slots_[slot].joined_to;
  }
  return slot;
}

Clusterer::Slot Clusterer::join(Slot one, Slot other) {
  if (one == other) {
    return one;
  }
  if (slots_[one].cluster.hits < slots_[other].cluster.hits) {
    std::swap(one, other);
  }
  absorb(slots_[one].cluster, slots_[other].cluster);
  slots_[one].reaches_back |= slots_[other].reaches_back;
  slots_[other].joined_to = one;
  spent_.push_back(other);
  return one;
}

DetectorTime Clusterer::closed_until() const {
  DetectorTime until = row_.begin;
  for (const Row* row : {&previous_, &current_}) {
    for (const uint32_t cell : row->struck) {
      if (const Slot slot = row->cells[cell]; slot != cut) {
        until = std::min(until, slots_[root_of(slot)].cluster.first.t);
      }
    }
  }
  return until;
}

}  // namespace pluck
