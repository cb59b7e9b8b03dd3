#include "self_trigger/feed.h"

#include "format/decision.h"

namespace pluck {
namespace {

/// By all feeds together, at 16 bytes each.
constexpr Limit most_held_pulses{"most_held_pulses", 1U << 25, 1U << 16};
/// A piece counts as this many.
constexpr size_t piece_weight = 8;
/// A slice that ends further ahead of the present is of a clock that has leapt, and may come back.
constexpr Duration furthest_ahead = 3 * max_lead;

RangeSet<LinkId> links_of(const Config& config, uint32_t finder) {
  RangeSet<LinkId> links;
  for (const LinkId link : config.links_of_readout(finder)) {
    links.add({link, link + 1});
  }
  return links;
}

Range<ModuleId> modules_of(LinkRange links, const Geometry& detector) {
  return {detector.module_of(links.begin), detector.module_of(links.end - 1) + 1};
}

}  // namespace

Feed::Feed(World& world, const Config& config, uint32_t finder, DetectorTime begin)
    : detector_(config.detector),
      links_(links_of(config, finder)),
      collector_(HitCollector::start(world, config, {links_, begin}).value()),
      most_held_(most_held_pulses() / config.nodes_of(Role::finder).size()),
      reached_(begin),
      searched_until_(begin),
      read_until_(begin) {
  for (const LinkRange links : links_.ranges) {
    modules_.add(modules_of(links, detector_));
  }
}

Instant Feed::step(DetectorTime clock, GapList& gaps) {
  if (collector_->has_news() && !is_full()) {
    const HitBatch batch = collector_->take();
    const DetectorTime before = reached_;
    for (const SliceSummary& slice : batch.slices) {
      if (slice.window.end <= clock + furthest_ahead) {
        add(batch, slice);
      }
    }
    note_unsearched(batch, {before, reached_}, gaps);
  }
  return collector_->step();
}

/// The first slice that covers a time counts.
void Feed::add(const HitBatch& batch, const SliceSummary& slice) {
  if (slice.window.end <= reached_) {
    return;
  }
  Piece piece{.window = {std::max(slice.window.begin, reached_), slice.window.end},
              .begins_series = slice.name.number == 0,
              .is_unsure = slice.is_unsure};
  reached_ = slice.window.end;
  has_delivered_ = true;
  hits_ += slice.rows.size();
  piece.pulses.reserve(slice.rows.size());
  for (size_t row = slice.rows.begin; row < slice.rows.end && !slice.is_unsure; ++row) {
    if (const FoundHit hit = batch.hits.at(row);
        piece.window.contains(hit.t) && hit.channel < detector_.channels) {
      piece.pulses.push_back(Pulse::of(hit, detector_));
    }
  }
  held_ += piece.pulses.size() + piece_weight;
  pieces_.push_back(std::move(piece));
}

/// The leader counts exclusions and the links' own gaps, and note_doubts() finds what was missed.
void Feed::note_unsearched(const HitBatch& batch, TimeRange fresh, GapList& gaps) {
  using enum UnsearchedReason;
  RangeSet<LinkId> searched = fresh.empty() ? RangeSet<LinkId>{} : links_;
  for (const Unsearched& entry : batch.unsearched) {
    if (entry.channel) {
      continue;
    }
    if (entry.window.contains(fresh.end - 1ns)) {
      searched.remove(entry.links);
    }
    if (entry.reason != excluded && entry.reason != link_gap && entry.reason != missed) {
      gaps.add(entry.window & fresh, modules_of(entry.links, detector_));
    }
  }
  if (!searched.empty()) {
    searched_until_ = fresh.end;
  }
}

/// All who see a series begin count afresh there, so what came before it leaves no lasting doubt.
void Feed::note_doubts(TimeRange during) {
  const auto lack = [&](TimeRange hole, bool is_counted_afresh) {
    if (!hole.empty()) {
      doubtful_.add({hole.begin, is_counted_afresh ? hole.end : Muting::forgets_at(hole.end)});
    }
  };
  DetectorTime known = during.begin;
  for (auto piece = pieces_.begin(); piece != pieces_.end() && known < during.end; ++piece) {
    lack({known, std::min(piece->window.begin, during.end)}, piece->begins_series);
    doubtful_.add(piece->is_unsure ? piece->window & during : TimeRange{});
    known = std::max(known, piece->window.end);
  }
  lack({known, during.end}, false);
}

void Feed::count_afresh_at(Piece& piece, Muting& muting) const {
  if (!std::exchange(piece.begins_series, false)) {
    return;
  }
  for (const LinkRange links : links_.ranges) {
    for (LinkId link = links.begin; link < links.end; ++link) {
      muting.forget(link);
    }
  }
}

void Feed::read(TimeRange during, const SelfTriggerSettings& settings, Muting& muting,
                std::vector<Pulse>& pulses) {
  note_doubts(during);
  const bool has_doubts = doubtful_.overlaps(during);
  for (auto piece = pieces_.begin(); piece != pieces_.end() && piece->window.begin < during.end; ++piece) {
    count_afresh_at(*piece, muting);
    for (; piece->taken < piece->pulses.size() && piece->pulses[piece->taken].t < during.end;
         ++piece->taken) {
      const Pulse& pulse = piece->pulses[piece->taken];
      if (pulse.t >= during.begin && pulse.is_enough_for(settings) &&
          muting.admits(pulse, settings.max_rate_hz) && !(has_doubts && doubtful_.contains(pulse.t))) {
        pulses.push_back(pulse);
      }
    }
  }
  drop(during.end, muting);
}

void Feed::pass(DetectorTime until, Muting& muting) {
  doubtful_.remove({read_until_, until});
  drop(until, muting);
}

/// A cluster is shorter than two periods, and is closed within one more.
void Feed::drop(DetectorTime until, Muting& muting) {
  for (; !pieces_.empty() && pieces_.front().window.end <= until; pieces_.pop_front()) {
    count_afresh_at(pieces_.front(), muting);
    held_ -= pieces_.front().pulses.size() + piece_weight;
  }
  doubtful_.remove({DetectorTime::min(), read_until_ - 8 * search_period});
  read_until_ = until;
}

}  // namespace pluck
