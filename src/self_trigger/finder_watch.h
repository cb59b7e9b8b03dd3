#pragma once

#include <deque>

#include "self_trigger/feed.h"

namespace pluck {

/// Says which finders this self-trigger no longer waits for, and which it would do without. That is its own
/// view, and changes no cluster: only the log's terms do that.
class FinderWatch {
 public:
  /// No finder is late for a time before `needed_from`.
  FinderWatch(const Config& config, DetectorTime needed_from);

  /// `position` is how far the feeds have been read.
  void look(const std::deque<Feed>& feeds, DetectorTime position, Instant now, DetectorTime clock);

  /// They are so far behind that the other finders' samples would soon be overwritten.
  const RangeSet<uint32_t>& given_up() const { return given_up_; }
  /// Those, and the ones whose links are all dead, since they wait for these and would delay every decision.
  RangeSet<uint32_t> dispensable() const;

 private:
  struct Record {
    Duration trailed_for{};
    Duration idle_for{};
    DetectorTime given_up_at;  ///< How far it had come.
  };

  Duration patience_;
  DetectorTime needed_from_;
  std::vector<Record> records_;
  RangeSet<uint32_t> given_up_;
  std::optional<Instant> last_look_;
};

}  // namespace pluck
