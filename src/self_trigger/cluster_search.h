// Reads all finders' hits in order of time, on the log's terms, and finds the clusters.
//
// Two searches never give different clusters for the same activity (H4). They read a time only once the log
// has its terms, so they agree on the settings and on the finders that count. Slices never change. And one
// that lacks some of those withholds every cluster that the missing hits could have touched.
#pragma once

#include <absl/functional/function_ref.h>

#include "self_trigger/clusterer.h"
#include "self_trigger/finder_watch.h"

namespace pluck {

class ClusterSearch {
 public:
  using OnCluster = absl::FunctionRef<void(const HitCluster&, const SelfTriggerSettings&)>;

  /// Its clusters are right from `needed_from` on. `gaps` must outlive it, and hears of all that it leaves
  /// out, but for the skipped finders, which the leader counts.
  ClusterSearch(World& world, const Config& config, DetectorTime needed_from, GapList& gaps);

  /// Null unless the peer is a finder.
  Machine* collector_of(Peer peer);

  /// No further terms will come for a time before `settled_until`. False if they contradict how it has read
  /// some time, or may yet, as after a clock was set back. It is of no more use then.
  bool learn(const std::vector<SearchTerms>& terms, DetectorTime settled_until);
  /// Gives the clusters that have enough hits.
  Instant step(DetectorTime clock, OnCluster on_cluster);

  DetectorTime position() const { return position_; }
  DetectorTime closed_until() const { return clusterer_.closed_until(); }
  /// Whether another search may know more than this one of some time after `time`.
  bool is_handicapped(DetectorTime time) const;
  /// The finders that it would do without.
  RangeSet<uint32_t> dispensable() const;

  uint64_t hits() const;
  uint64_t withheld() const { return withheld_; }
  Muting& muting() { return muting_; }
  std::optional<Error> error() const;

 private:
  const SearchTerms* terms_at(DetectorTime time) const;
  DetectorTime readable_until(const SearchTerms* terms) const;
  void read(TimeRange during, const SearchTerms* terms);
  void note_doubts(const Feed& feed, TimeRange during);
  void judge(const HitCluster& cluster, OnCluster on_cluster);

  World& world_;
  const Config& config_;
  GapList& gaps_;
  DetectorTime position_;
  std::deque<Feed> feeds_;
  FinderWatch watch_;
  Muting muting_;
  Clusterer clusterer_;
  std::vector<SearchTerms> terms_;
  DetectorTime settled_until_;
  DetectorTime without_terms_until_;  ///< The end of the last time that was passed for having none.
  DetectorTime doubtful_until_;
  std::vector<const Feed*> doubtful_feeds_;
  uint64_t withheld_ = 0;
  std::vector<Pulse> pulses_;
  std::vector<HitCluster> closed_;
};

}  // namespace pluck
