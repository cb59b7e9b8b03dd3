// Turns what the search has counted into each channel's figures, and finds those that are stuck or scream.
#pragma once

#include <map>

#include "hits/slice_search.h"

namespace pluck {

class ChannelHealth {
 public:
  ChannelHealth(const Geometry& geometry, std::span<const LinkId> links);

  /// After each slice. About once a second it takes the channels' tallies.
  void note(const HitSlice& slice, std::span<ChannelState> channels, Instant now);

  /// Call it before each report, since there may be no slices for long.
  void forget_old(Instant now);

  ChannelReport report(LinkRange links) const;
  void add_to(Report& report) const;

 private:
  void take_tallies(std::span<ChannelState> channels);
  void note_troubles(const HitSlice& slice, Instant now);
  std::vector<LinkChannel> those_that_are(ChannelCondition condition) const;

  Geometry geometry_;
  Duration period_;
  Duration tallied_{};
  Instant noted_at_;
  std::vector<LinkFigures> figures_;
  /// When each last did so. They stay for a while, so that one that comes and goes raises one alarm.
  std::map<LinkChannel, Instant> screamed_at_;
  std::map<LinkId, Instant> flooded_at_;
};

}  // namespace pluck
