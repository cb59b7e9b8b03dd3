// Decides how far a finder may search, and so which links it waits for.
//
// It goes by the links' own progress, since their time need not be the host's. The front is the median of the
// links that move. A link is waited for unless it has stood still, or is behind the front, for the finder's
// patience. Only time spent watching counts, so links that were paused along with the finder are not blamed.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/config.h"

namespace pluck {

/// How far back a finder counts on the rings. None is shorter than half a second.
inline Duration reach_of_rings(const Config& config) {
  return std::max<Duration>(config.buffer, 500ms);
}

class LinkFront {
 public:
  struct Reach {
    SampleIndex end;  ///< No earlier sample is still waited for.
    /// Where the links are, if they have been seen to move.
    std::optional<SampleIndex> front;
  };

  LinkFront(const Config& config, size_t links);

  /// The other links' samples must still be in the rings afterwards.
  Duration patience() const { return patience_; }
  /// `written` is as in Ring, and 0 for a link that is not to be searched. Nothing while all are waited for.
  std::optional<Reach> look(std::span<const SampleIndex> written, Instant now, DetectorTime clock);

 private:
  struct Link {
    std::optional<SampleIndex> written;
    Duration still_for{};
    bool has_moved = false;
  };

  Geometry geometry_;
  Duration patience_;
  std::vector<Link> links_;
  std::optional<Instant> last_look_;
};

}  // namespace pluck
