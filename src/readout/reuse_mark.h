#pragma once

#include "core/config.h"
#include "readout/claims.h"
#include "readout/passes.h"

namespace pluck {

/// Tells a node's ring writers from which timestamp on no trigger needs what they have written. Links that
/// follow their host's clock back may use those timestamps again, and need not be silent until they have
/// passed.
///
/// There is a mark only while a link waits for one, so none goes stale while this process is paused. It is
/// beyond every claim and the node's clock. It is set after a delay, which lets the claims of triggers from
/// just before a step arrive, and only once the leader has heard which times will be repeated. Until it is
/// gone again, samples leave the rings only through this process, which raises it over them.
class ReuseMark {
 public:
  ReuseMark(const Config& config, SharedWord& word, const Claims& claims, Passes& passes, Instant now);

  /// Call it after each Keep, before that is answered.
  void update(std::span<const ServedLink> links, Instant now, DetectorTime clock);
  /// Call it after any other claim, before its samples are read.
  void follow_claims() { raise_to(claims_.end()); }

 private:
  void raise_to(SampleIndex needed);

  Geometry geometry_;
  Duration delay_;
  SharedWord& word_;
  const Claims& claims_;
  Passes& passes_;
  Instant sufficed_at_;              ///< When a lower mark would last have freed nothing.
  std::optional<SampleIndex> next_;  ///< The mark that is announced, raised over all claims since.
};

}  // namespace pluck
