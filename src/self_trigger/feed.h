#pragma once

#include <deque>

#include "client/hit_collector.h"
#include "format/search_log.h"
#include "self_trigger/gap_list.h"
#include "self_trigger/muting.h"

namespace pluck {

/// One finder's hits, from their arrival until their time is read.
///
/// Where another self-trigger may have had hits that this one lacks, or may have muted others, the time is
/// **doubtful**. Then it gives no pulses at all, so that they are never more than the other's.
class Feed {
 public:
  Feed(World& world, const Config& config, uint32_t finder, DetectorTime begin);

  Machine& collector() { return *collector_; }
  /// Takes what has arrived, unless it is full. Notes what the finder has not searched.
  Instant step(DetectorTime clock, GapList& gaps);
  const std::optional<Error>& error() const { return collector_->error(); }

  /// No more hits will come for any earlier time.
  DetectorTime reached() const { return reached_; }
  /// The end of the last slice in which some link was searched.
  DetectorTime searched_until() const { return searched_until_; }
  bool has_delivered() const { return has_delivered_; }
  bool is_full() const { return held_ >= most_held_; }
  uint64_t hits() const { return hits_; }
  const RangeSet<ModuleId>& modules() const { return modules_; }
  /// For the last few periods that were read.
  const RangeSet<DetectorTime>& doubtful() const { return doubtful_; }

  /// Adds the pulses of that time that count, in order. The time may lie beyond reached().
  void read(TimeRange during, const SelfTriggerSettings& settings, Muting& muting,
            std::vector<Pulse>& pulses);
  /// For a time in which its hits do not count.
  void pass(DetectorTime until, Muting& muting);

 private:
  struct Piece {
    TimeRange window;
    bool begins_series = false;
    bool is_unsure = false;
    std::vector<Pulse> pulses;
    size_t taken = 0;
  };

  void add(const HitBatch& batch, const SliceSummary& slice);
  void note_unsearched(const HitBatch& batch, TimeRange fresh, GapList& gaps);
  void note_doubts(TimeRange during);
  void count_afresh_at(Piece& piece, Muting& muting) const;
  void drop(DetectorTime until, Muting& muting);

  Geometry detector_;
  RangeSet<LinkId> links_;
  RangeSet<ModuleId> modules_;
  std::unique_ptr<HitCollector> collector_;
  size_t most_held_;
  std::deque<Piece> pieces_;
  size_t held_ = 0;
  uint64_t hits_ = 0;
  bool has_delivered_ = false;
  DetectorTime reached_;
  DetectorTime searched_until_;
  DetectorTime read_until_;
  RangeSet<DetectorTime> doubtful_;
};

}  // namespace pluck
