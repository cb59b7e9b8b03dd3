#include "self_trigger/cluster_search.h"

namespace pluck {
namespace {

/// A step reads no more, so that the node goes on answering.
constexpr size_t most_periods_of_step = 5;

/// `ends` are those of its runs, which are each in order of time.
void merge_runs(std::vector<Pulse>& pulses, std::span<const ptrdiff_t> ends, ptrdiff_t begin = 0) {
  if (ends.size() < 2) {
    return;
  }
  const size_t half = ends.size() / 2;
  merge_runs(pulses, ends.first(half), begin);
  merge_runs(pulses, ends.subspan(half), ends[half - 1]);
  std::ranges::inplace_merge(pulses.begin() + begin, pulses.begin() + ends[half - 1],
                             pulses.begin() + ends.back(), {}, &Pulse::t);
}

Range<ModuleId> with_neighbours(Range<ModuleId> modules, const Geometry& detector) {
  return {ModuleId{std::max(modules.begin.value, 1U) - 1},
          ModuleId{std::min(modules.end.value + 1, detector.modules)}};
}

}  // namespace

ClusterSearch::ClusterSearch(World& world, const Config& config, DetectorTime needed_from, GapList& gaps)
    : world_(world),
      config_(config),
      gaps_(gaps),
      position_(period_begin(std::clamp(needed_from - search_memory, DetectorTime{}, end_of_time - 1s))),
      watch_(config, needed_from),
      muting_(config.detector),
      clusterer_(config.detector, position_) {
  for (const Node& finder : config.nodes_of(Role::finder)) {
    feeds_.emplace_back(world, config, finder.index, position_);
  }
}

Machine* ClusterSearch::collector_of(Peer peer) {
  const std::optional<uint32_t> finder = index_of(peer, config_.nodes_of(Role::finder));
  return finder ? &feeds_[*finder].collector() : nullptr;
}

bool ClusterSearch::learn(const std::vector<SearchTerms>& terms, DetectorTime settled_until) {
  terms_ = terms;
  settled_until_ = std::max(settled_until, terms.empty() ? DetectorTime{} : terms.back().during.end);
  return without_terms_until_ <= settled_until && terms_at(without_terms_until_ - 1ns) == nullptr &&
         position_ <= settled_until_ + search_memory;
}

const SearchTerms* ClusterSearch::terms_at(DetectorTime time) const {
  const auto found =
      std::ranges::find_if(terms_, [&](const SearchTerms& terms) { return terms.during.contains(time); });
  return found != terms_.end() ? &*found : nullptr;
}

DetectorTime ClusterSearch::readable_until(const SearchTerms* terms) const {
  DetectorTime until = std::min(period_begin(position_) + search_period, settled_until_);
  if (terms == nullptr) {
    return until;
  }
  DetectorTime front;
  for (uint32_t finder = 0; finder < feeds_.size(); ++finder) {
    front = std::max(front, feeds_[finder].reached());
    if (!terms->skipped.contains(finder) && !watch_.given_up().contains(finder)) {
      until = std::min(until, feeds_[finder].reached());
    }
  }
  return std::min(until, front);
}

Instant ClusterSearch::step(DetectorTime clock, OnCluster on_cluster) {
  Instant next = never;
  for (Feed& feed : feeds_) {
    next = std::min(next, feed.step(clock, gaps_));
  }
  watch_.look(feeds_, position_, world_.now(), clock);
  for (size_t periods = 0; periods < most_periods_of_step; ++periods) {
    const SearchTerms* const terms = terms_at(position_);
    const TimeRange during{position_, readable_until(terms)};
    if (during.empty()) {
      return periods == 0 ? next : world_.now();  // A feed that was full may have room.
    }
    read(during, terms);
    position_ = during.end;
    clusterer_.add(pulses_, during.end, terms != nullptr ? terms->settings.gap : search_period, closed_);
    for (const HitCluster& cluster : closed_) {
      judge(cluster, on_cluster);
    }
    closed_.clear();
  }
  return world_.now();
}

void ClusterSearch::read(TimeRange during, const SearchTerms* terms) {
  pulses_.clear();
  doubtful_feeds_.clear();
  std::vector<ptrdiff_t> ends;
  for (uint32_t finder = 0; finder < feeds_.size(); ++finder) {
    Feed& feed = feeds_[finder];
    if (terms == nullptr || terms->skipped.contains(finder)) {
      feed.pass(during.end, muting_);
    } else {
      feed.read(during, terms->settings, muting_, pulses_);
      ends.push_back(std::ssize(pulses_));
    }
    if (!feed.doubtful().empty()) {
      note_doubts(feed, during);
    }
  }
  merge_runs(pulses_, ends);
  if (terms == nullptr) {
    without_terms_until_ = during.end;
  }
}

void ClusterSearch::note_doubts(const Feed& feed, TimeRange during) {
  doubtful_feeds_.push_back(&feed);
  for (const TimeRange doubt : (feed.doubtful() & RangeSet<DetectorTime>{{during}}).ranges) {
    doubtful_until_ = std::max(doubtful_until_, doubt.end);
    for (const Range<ModuleId> modules : feed.modules().ranges) {
      gaps_.add(doubt, with_neighbours(modules, config_.detector));
    }
  }
}

/// A cluster depends on the cells that touch it, and a row is no longer than a period.
void ClusterSearch::judge(const HitCluster& cluster, OnCluster on_cluster) {
  const auto may_touch = [&](const Feed* feed) {
    return feed->doubtful().overlaps(TimeRange{cluster.first.t - 2 * search_period, position_}) &&
           feed->modules().overlaps(with_neighbours(cluster.modules(), config_.detector));
  };
  if (std::ranges::any_of(doubtful_feeds_, may_touch)) {
    ++withheld_;
    doubtful_until_ = std::max(doubtful_until_, cluster.end);
    gaps_.add({cluster.first.t, cluster.end}, cluster.modules());
  } else if (const SearchTerms* terms = terms_at(cluster.first.t);
             terms != nullptr && cluster.hits >= terms->settings.min_hits) {
    on_cluster(cluster, terms->settings);
  }
}

bool ClusterSearch::is_handicapped(DetectorTime time) const {
  return doubtful_until_ > time ||
         !(watch_.given_up() - (terms_.empty() ? RangeSet<uint32_t>{} : terms_.back().skipped)).empty();
}

/// A search that has just begun has seen no finder fall behind, and must not take back a dead one.
RangeSet<uint32_t> ClusterSearch::dispensable() const {
  RangeSet<uint32_t> finders = watch_.dispensable();
  for (uint32_t finder = 0; finder < feeds_.size() && !terms_.empty(); ++finder) {
    if (terms_.back().skipped.contains(finder) && !feeds_[finder].has_delivered()) {
      finders.add({finder, finder + 1});
    }
  }
  return finders;
}

uint64_t ClusterSearch::hits() const {
  uint64_t hits = 0;
  for (const Feed& feed : feeds_) {
    hits += feed.hits();
  }
  return hits;
}

std::optional<Error> ClusterSearch::error() const {
  const auto found = std::ranges::find_if(feeds_, [](const Feed& feed) { return feed.error().has_value(); });
  return found != feeds_.end() ? found->error() : std::nullopt;
}

}  // namespace pluck
