#pragma once

#include <map>
#include <span>
#include <vector>

#include "builder/open_requests.h"
#include "builder/path.h"

namespace pluck {

/// Judges the sources that owe replies. One that keeps the builder waiting loses its credit, is named to the
/// leader if it holds up the slow lane, and in the end has failed.
///
/// The time that replies spend in the builder's own port does not count against their sources: asking for
/// more then would overflow that very queue. Nor does the time in which the builder was frozen.
class SourceWatch {
 public:
  /// `paths` has one for each readout node. Both must outlive the watch.
  SourceWatch(OpenRequests& open, std::span<const Path> paths) : open_(open), paths_(paths) {}

  void on_request(Instant now);
  void on_reply(const Pending& pending, Instant now);
  void on_close(uint32_t readout) { crowding_since_.erase(readout); }

  /// If it is time to, judges the sources and returns those that have failed.
  std::vector<uint32_t> check(Instant now, bool slow_lane_has_queue);
  Instant next_check() const { return next_check_; }

 private:
  /// Up to when the requests on one path could have had their replies by now.
  class PathClock {
   public:
    void on_reply(Instant sent, Instant now);
    Instant read(Instant now) const;

   private:
    Instant last_reply_at_;
    Instant newest_answered_;  ///< When the newest request that has its reply was sent.
  };

  PathClock& clock_of(uint32_t readout) { return paths_[readout] == Path::port ? port_ : own_host_; }
  void find_crowders(Instant now, bool slow_lane_has_queue);
  bool is_crowder(uint32_t readout, Instant now) const;

  OpenRequests& open_;
  std::span<const Path> paths_;
  PathClock own_host_;
  PathClock port_;
  /// The sources at whose pace the slow lane's queue moves.
  std::map<uint32_t, Instant> crowding_since_;
  Instant next_check_ = never;
};

}  // namespace pluck
