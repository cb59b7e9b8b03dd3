#include "link/packet_sorter.h"

#include <algorithm>
#include <utility>

namespace pluck {
namespace {

/// What a held packet costs besides its samples.
constexpr uint64_t bookkeeping_bytes = 128;
/// A few of the largest packets, for links that send less than that in their patience.
constexpr uint64_t spare_bytes = 256U << 10;
constexpr size_t most_holes = 256;

uint64_t bytes_in(const Geometry& geometry, Duration length) {
  return geometry.frames_in(length) * (geometry.frame_bytes() + bookkeeping_bytes);
}

}  // namespace

bool PacketSorter::Arrival::beats(const Arrival& rival) const {
  if (std::abs(distance - rival.distance) > ordinary_disorder * std::max(range.size(), rival.range.size())) {
    return distance < rival.distance;
  }
  return in_sequence && !rival.in_sequence;
}

PacketSorter::PacketSorter(const RingLayout& layout, Memory memory, size_t index, Duration patience,
                           const CurrentHolds* holds)
    : ring_(layout, memory, index),
      writer_(layout, memory, index, holds),
      geometry_(layout.geometry),
      clock_offset_(layout.clock_offset),
      patience_(patience),
      max_held_bytes_(bytes_in(geometry_, 3 * patience) + spare_bytes),
      next_(ring_.written()),
      leaps_(geometry_, patience,
             layout.usual_leads.count > 0 ? &layout.usual_leads.in(memory)[index] : nullptr),
      rivals_(geometry_),
      scratch_(geometry_.frame_bytes()) {}

void PacketSorter::add(SampleRange range, ByteView samples, Moment moment) {
  // A packet that came too early is no better for having waited. None came before the one ahead of it.
  const Duration queued = std::min(moment.queued, std::max(moment.now - arrived_at_.steady, 0ns));
  arrived_at_ = {moment.clock - queued, moment.now - queued};
  added_at_ = moment.now;
  const SampleIndex limit = writer_.limit(range, arrived_at_);
  if (range.end > limit) {
    writer_.count_dropped(LinkCount::samples_early, range, arrived_at_.clock);
    leaps_.note_too_early(range, arrived_at_.steady);
    return;
  }
  if (next_ > limit) {
    start_afresh();
  }
  if (rivals_.is_contested_after(range, samples, arrived_at_.steady)) {
    writer_.break_stream();
    drop_misstamped(range);
    return;
  }
  if (leaps_.note_if_too_late(range, next_, ring_)) {
    writer_.count_passed(range, arrived_at_.clock);
    return;
  }
  if (leaps_.is_on_probation() && copies_.is_copy(range, samples)) {
    health()[LinkCount::samples_repeated].add(range.size());
    return;
  }
  using enum LeapWatch::Verdict;
  const Duration lead = geometry_.time_of(range.end) - (arrived_at_.clock + clock_offset_);
  const LeapWatch::Verdict verdict = leaps_.judge({range, lead, arrived_at_.steady, is_in_sequence(range)});
  if (verdict == undecided) {
    set_aside(range, samples);
    return;
  }
  if (verdict == misstamped || (verdict == unlikely && !is_well_ahead(range))) {
    drop_misstamped(range);
    return;
  }
  if (verdict == returned || verdict == new_time) {
    give_up_before(verdict == returned && !on_trial_.empty() ? on_trial_.front().first.begin : range.begin);
  }
  end_trial(verdict == returned);
  if (verdict == new_time) {
    writer_.break_stream();
  }
  const bool is_suspect = verdict == suspect || verdict == unlikely;
  sort({.range = range,
        .is_early = lead > geometry_.sample_period || verdict == early || is_suspect,
        .is_punctual = verdict == punctual,
        .is_on_pace = leaps_.knows_pace() && (verdict == plausible || verdict == punctual),
        .is_suspect = is_suspect,
        .is_unlikely = verdict == unlikely},
       samples);
}

void PacketSorter::drop_misstamped(SampleRange range) {
  health()[LinkCount::samples_misstamped].add(range.size());
  end_trial(false);
  drop_suspects();
}

/// The link has followed its host's clock back. The writer knows which times it may use.
void PacketSorter::start_afresh() {
  end_trial(false);
  held_.clear();
  held_bytes_ = 0;
  next_ = {};
  holes_ = {};
  earliest_written_.clear();
  latest_ = {};
  leaps_.forget_all();
  rivals_ = RivalWatch(geometry_);
}

bool PacketSorter::is_in_sequence(SampleRange range) const {
  return std::ranges::count(latest_, range.begin, &SampleRange::end) > 0;
}

/// Whether it lies beyond all that is held, and further from the link's others than ordinary disorder.
bool PacketSorter::is_well_ahead(SampleRange range) const {
  return range.begin - furthest() > ordinary_disorder * range.size() &&
         (held_.empty() || held_.rbegin()->first <= range.begin);
}

void PacketSorter::set_aside(SampleRange range, ByteView samples) {
  if (!on_trial_.empty() && on_trial_.back().first == range) {
    health()[LinkCount::samples_repeated].add(range.size());
    return;
  }
  if (!on_trial_.empty() && (on_trial_.back().first.end != range.begin || trial_bytes_ > max_held_bytes_)) {
    end_trial(false);
  }
  on_trial_.emplace_back(range, std::vector(samples.begin(), samples.end()));
  trial_bytes_ += samples.size() + bookkeeping_bytes;
}

void PacketSorter::end_trial(bool is_passed) {
  for (const auto& [range, samples] : on_trial_) {
    if (is_passed) {
      sort({.range = range}, samples);
    } else {
      health()[LinkCount::samples_misstamped].add(range.size());
    }
  }
  on_trial_.clear();
  trial_bytes_ = 0;
}

/// After a leap, what would fill the hole is likely to be a straggler of the wrong clock.
void PacketSorter::give_up_before(SampleIndex sample) {
  while (!held_.empty() && held_.begin()->second.arrival.range.begin < sample) {
    release_first();
  }
  holes_.add({next_, sample});
  next_ = std::max(next_, sample);
}

/// They were the first packets of a leap.
void PacketSorter::drop_suspects() {
  if (!std::exchange(has_suspects_, false)) {
    return;
  }
  for (auto held = held_.begin(); held != held_.end();) {
    held = held->second.arrival.is_suspect ? discard(held) : std::next(held);
  }
}

/// Fills in what `arrival` says of the packet's place in the stream.
void PacketSorter::sort(Arrival arrival, ByteView samples) {
  SampleRange& range = arrival.range;
  if (const SampleRange passed{range.begin, std::min(range.end, next_)}; !passed.empty()) {
    drop_passed(range, passed, part_of(samples, range, passed));
    samples = samples.subspan(passed.size() * geometry_.sample_bytes());
    range.begin = passed.end;
    if (range.empty()) {
      return;
    }
  }
  arrival.at = added_at_;
  arrival.reached_host_at = arrived_at_.steady;
  arrival.samples_before = samples_brought_;
  arrival.in_sequence = is_in_sequence(range);
  arrival.distance = std::abs(range.begin - front());
  const Conflict conflict = settle_conflicts(arrival, samples);
  const bool is_wanted = conflict == Conflict::wanted;
  if (conflict == Conflict::repeated && !arrival.is_suspect) {
    leaps_.note_repeat();
  } else if (conflict == Conflict::contradicted && range.end <= furthest()) {
    leaps_.note_going_back(range, furthest(), true);
  } else if (conflict == Conflict::went_back) {
    leaps_.note_going_back(range, held_.rbegin()->first, true);
  }
  if (arrival.is_suspect) {
    arrival.came_instead_of = furthest();
    has_suspects_ = true;
  } else if (std::ranges::count(latest_, range) == 0) {
    // A repeat must not give one timestamp a second vote on where the link is.
    note_stand_in(range);
    note_swap(range);
    latest_ = {range, latest_[0], latest_[1]};
    latest_at_ = arrival.at;
    samples_brought_ += range.size();
  }
  if (is_wanted && range.begin == next_) {
    write(arrival, samples);
  } else if (is_wanted) {
    hold(arrival, samples);
  }
  release_ready();
}

void PacketSorter::expire(Moment moment) {
  while (!held_.empty()) {
    const Arrival& first = held_.begin()->second.arrival;
    if (moment.now - first.at < patience_) {
      return;
    }
    const bool is_confirmed = front() >= first.range.begin;
    if (!is_confirmed && !first.is_punctual && moment.now - latest_at_ < lone_wait(first)) {
      return;
    }
    // The link has fallen silent, so nothing will confirm this timestamp. One that came on time is believed.
    if (!is_confirmed && first.is_early && !first.in_sequence && !first.is_punctual) {
      discard(held_.begin());
    } else {
      release_first();
    }
    release_ready();
  }
}

void PacketSorter::break_stream(Moment moment) {
  expire({never, moment.clock});
  end_trial(false);
  writer_.break_stream();
  next_ = std::max(next_, ring_.written());
  latest_ = {};
  leaps_.note_new_sender();
}

ByteView PacketSorter::part_of(ByteView samples, SampleRange range, SampleRange part) const {
  return samples.subspan((part.begin - range.begin) * geometry_.sample_bytes(),
                         part.size() * geometry_.sample_bytes());
}

/// Nearly every packet lies beyond all that are held, and needs no search.
PacketSorter::HeldPackets::iterator PacketSorter::first_ending_after(SampleIndex sample) {
  return held_.empty() || held_.rbegin()->first <= sample ? held_.end() : held_.upper_bound(sample);
}

/// Where the link has got to: the middle one of the latest packets, which no single packet can move far.
SampleIndex PacketSorter::front() const {
  const auto [lower, higher] = std::minmax(latest_[0].begin, latest_[1].begin);
  return std::clamp(latest_[2].begin, lower, higher);
}

SampleIndex PacketSorter::furthest() const {
  return std::max(next_, std::ranges::max(latest_, {}, &SampleRange::end).end);
}

/// Whether the link went on in sequence below it for longer than packets are ever reordered. That shows a
/// wrong timestamp even if the true packet for its place is lost.
bool PacketSorter::was_overtaken(const Arrival& arrival) const {
  const int64_t most = patience_ / geometry_.sample_period + ordinary_disorder * arrival.range.size();
  return last_written_.in_sequence && last_written_.samples_before - arrival.samples_before > most &&
         !follows_an_earlier_one(arrival);
}

/// Whether a sample is missing within `reach` below it. That may be its true place.
bool PacketSorter::has_hole_within(Duration reach, const Arrival& arrival) const {
  const SampleIndex begin = arrival.range.begin;
  return next_ < begin || holes_.overlaps({begin - reach / geometry_.sample_period, begin});
}

/// Whether a packet was written within reach of reordering below it, and had come before it. Those between
/// them are then stragglers, and the link went on above it.
bool PacketSorter::follows_an_earlier_one(const Arrival& arrival) const {
  if (!arrival.is_on_pace || has_hole_within(patience_, arrival)) {
    return false;
  }
  const SampleIndex reach = arrival.range.begin - patience_ / geometry_.sample_period;
  const auto earliest = std::ranges::lower_bound(earliest_written_, reach, {}, &Written::end);
  return earliest != earliest_written_.end() && earliest->samples_before < arrival.samples_before;
}

/// A stray leaves a hole at its true place, or else has waited for longer than reordering explains. It
/// may have been delayed by as much itself.
bool PacketSorter::is_borne_out(const Arrival& arrival) const {
  return (samples_brought_ - arrival.samples_before) * geometry_.sample_period <= patience_ &&
         !has_hole_within(2 * patience_, arrival);
}

void PacketSorter::note_written(const Arrival& arrival) {
  last_written_ = arrival;
  while (!earliest_written_.empty() && earliest_written_.back().samples_before >= arrival.samples_before) {
    earliest_written_.pop_back();
  }
  earliest_written_.push_back({arrival.range.end, arrival.samples_before});
  while ((arrival.range.end - earliest_written_.front().end) * geometry_.sample_period > patience_) {
    earliest_written_.pop_front();
  }
}

/// How long a link must be silent before its next packet is no longer expected.
Duration PacketSorter::lone_wait(const Arrival& arrival) const {
  return std::max(patience_, ordinary_pause) + 2 * arrival.range.size() * geometry_.sample_period;
}

/// A repeat with other values shows a wrong timestamp, or two boards behind one address.
void PacketSorter::drop_passed(SampleRange whole, SampleRange passed, ByteView samples) {
  const SampleRange part = first_frame_part(passed);
  const ByteView known{scratch_.data(), ring_.copy(part, scratch_.data()) * geometry_.sample_bytes()};
  writer_.count_passed(passed, arrived_at_.clock);
  const bool contradicts = !std::ranges::equal(known, samples.first(known.size()));
  health()[LinkCount::samples_misstamped].add(contradicts ? passed.size() : 0);
  if (contradicts || known.empty()) {
    leaps_.note_going_back(whole, furthest(), contradicts);
  } else if (passed == whole) {
    leaps_.note_repeat();
  }
}

/// Marks the latest packet if it lies far ahead, and came just where the one before `next` is missing.
void PacketSorter::note_stand_in(SampleRange next) {
  const SampleIndex due = latest_[1].end;
  const int64_t size = latest_[0].size();
  if (next.begin == due + size && latest_[0].begin - due > ordinary_disorder * size) {
    if (const auto held = held_.find(latest_[0].end); held != held_.end()) {
      held->second.arrival.came_instead_of = due;
    }
  }
}

/// Marks the held packet whose turn it is, if it took the turn of `next` from afar, and only the packets
/// between them have come since.
void PacketSorter::note_swap(SampleRange next) {
  const SampleIndex turn = latest_[0].end;
  if (turn - next.begin <= ordinary_disorder * next.size()) {
    return;
  }
  if (const auto held = first_ending_after(turn); held != held_.end()) {
    Arrival& other = held->second.arrival;
    other.has_swapped |= other.range.begin == turn && other.came_instead_of == next.begin &&
                         samples_brought_ - other.samples_before == turn - next.end;
  }
}

/// Whether it came on time, and more packets followed it than a few strays could be. It is then as good as
/// written, though it still waits behind a hole.
bool PacketSorter::is_established(HeldPackets::const_iterator held) const {
  if (!held->second.arrival.is_on_pace || held->second.arrival.in_sequence) {
    return false;
  }
  for (int64_t followers = 0; followers < ordinary_disorder; ++followers) {
    const SampleIndex end = held->first;
    if (++held == held_.end() || held->second.arrival.range.begin != end) {
      return false;
    }
  }
  return true;
}

/// Whether the held packet came on time and at the link's front, but for a few losses, and its rival later
/// than ordinary disorder explains. That may be a step back, however well the rival fits the packet before
/// it.
bool PacketSorter::is_gone_back_over(const Arrival& held, const Arrival& arrival) const {
  const int64_t size = arrival.range.size();
  const int64_t ordinary_distance = 2 * size;  // The front is the middle one of the latest packets.
  // A stray that is only a little ahead stays the furthest, and its true packet follows within a few.
  const bool was_passed = held_.rbegin()->first > held.range.end ||
                          arrival.samples_before - held.samples_before > ordinary_disorder * size;
  return was_passed && held.is_on_pace && held.distance <= ordinary_distance + ordinary_disorder * size &&
         arrival.at - held.at > ordinary_disorder * size * geometry_.sample_period;
}

/// Of two with other values for the same samples, the more credible
/// one is kept, or else neither.
PacketSorter::Conflict PacketSorter::settle_conflicts(const Arrival& arrival, ByteView samples) {
  const SampleRange range = arrival.range;
  bool is_wanted = true;
  for (auto held = first_ending_after(range.begin);
       held != held_.end() && held->second.arrival.range.begin < range.end;) {
    const Arrival& rival = held->second.arrival;
    const SampleRange both = rival.range & range;
    if (rival.is_unlikely) {
      held = discard(held);
    } else if (!std::ranges::equal(part_of(held->second.samples(), rival.range, both),
                                   part_of(samples, range, both))) {
      if (is_established(held)) {
        health()[LinkCount::samples_misstamped].add(range.size());
        return Conflict::went_back;
      }
      is_wanted = is_wanted && arrival.beats(rival) && !is_gone_back_over(rival, arrival);
      held = rival.beats(arrival) ? std::next(held) : discard(held);
    } else if (both == range) {
      health()[LinkCount::samples_repeated].add(range.size());
      return Conflict::repeated;
    } else {
      ++held;
    }
  }
  health()[LinkCount::samples_misstamped].add(is_wanted ? 0 : range.size());
  return is_wanted ? Conflict::wanted : Conflict::contradicted;
}

/// Holds the parts that no other packet has brought.
void PacketSorter::hold(const Arrival& arrival, ByteView samples) {
  for (SampleRange rest = arrival.range; !rest.empty();) {
    const auto above = first_ending_after(rest.begin);
    const SampleRange taken =
        above == held_.end() ? SampleRange{rest.end, rest.end} : above->second.arrival.range;
    if (const SampleRange part{rest.begin, std::min(rest.end, taken.begin)}; !part.empty()) {
      const ByteView bytes = part_of(samples, arrival.range, part);
      Held& held = held_
                       .emplace_hint(
                           above, part.end,
                           Held{arrival, {reinterpret_cast<const char*>(bytes.data()), bytes.size(), &pool_}})
                       ->second;
      held.arrival.range = part;
      held_bytes_ += bytes.size() + bookkeeping_bytes;
    }
    rest.begin = taken.end;
  }
  while (held_bytes_ > max_held_bytes_) {
    if (front() >= held_.begin()->second.arrival.range.begin) {
      release_first();
    } else {
      discard(std::prev(held_.end()));
    }
  }
}

/// Writes the held packets that follow without a hole. One that came out of sequence must wait until the link
/// is past it, in case the true packet for its place is still to come.
void PacketSorter::release_ready() {
  while (!held_.empty()) {
    const Arrival& first = held_.begin()->second.arrival;
    if (first.range.begin > next_ || (!first.in_sequence && front() < first.range.begin)) {
      return;
    }
    release_first();
  }
}

/// The ring cannot say, since it also lacks what its writer has dropped.
bool PacketSorter::has_come(SampleIndex sample) const {
  return sample < next_ && !holes_.contains(sample);
}

/// If the packet whose turn it took has never come, it is that packet. A suspect may also have changed places
/// with others on its way, unless it has swapped with that packet.
bool PacketSorter::may_stand_in(const Arrival& arrival) const {
  if (!arrival.came_instead_of) {
    return false;
  }
  if (arrival.is_unlikely && !arrival.has_swapped) {
    return true;
  }
  const SampleIndex due = *arrival.came_instead_of;
  const int64_t disorder = arrival.has_swapped ? 0 : ordinary_disorder;
  const SampleRange near{due - disorder * arrival.range.size(), arrival.range.begin};
  return !has_come(due) || (arrival.is_suspect && (next_ < near.end || holes_.overlaps(near)));
}

void PacketSorter::release_first() {
  const auto first = held_.begin();
  if (was_overtaken(first->second.arrival) || may_stand_in(first->second.arrival)) {
    discard(first);
    return;
  }
  if (first->first > next_) {
    write(first->second.arrival, first->second.samples());
  }
  forget(first);
}

PacketSorter::HeldPackets::iterator PacketSorter::discard(HeldPackets::iterator held) {
  health()[LinkCount::samples_misstamped].add(held->second.arrival.range.size());
  const SampleIndex end = held->first;
  const auto following = forget(held);
  if (following != held_.end() && following->second.arrival.range.begin == end) {
    following->second.arrival.in_sequence = false;  // It may share the wrong timestamp.
  }
  return following;
}

PacketSorter::HeldPackets::iterator PacketSorter::forget(HeldPackets::iterator held) {
  held_bytes_ -= held->second.samples().size() + bookkeeping_bytes;
  return held_.erase(held);
}

void PacketSorter::write(const Arrival& arrival, ByteView samples) {
  PLUCK_CHECK(arrival.range.end > next_);
  if (!leaps_.knows_pace() && !arrival.in_sequence && is_borne_out(arrival)) {
    leaps_.note_confirmed(arrival.range, arrival.reached_host_at);
  }
  if (arrival.range.begin > next_) {
    holes_.add({next_, arrival.range.begin});
    if (holes_.ranges.size() > most_holes) {
      holes_.add({holes_.ranges[0].begin, holes_.ranges[most_holes / 2].end});
    }
  }
  writer_.write(arrival.range.begin, samples, arrived_at_);
  next_ = arrival.range.end;
  note_written(arrival);
}

}  // namespace pluck
