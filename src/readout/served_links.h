// The links that one readout node serves, each with its ring and its hold area.
#pragma once

#include <span>
#include <vector>

#include "readout/hold_area.h"
#include "readout/link_watch.h"

namespace pluck {

struct ServedLink {
  Ring ring;
  LinkId id;
  LinkWatch watch;
  HoldArea hold;

  /// Samples before this one can be answered for now, with their values or with a reason.
  SampleIndex answerable() const { return std::max(ring.written(), watch.given_up()); }
  void observe(Instant now, DetectorTime clock) { watch.observe(ring, now, clock); }

  /// Copies the samples that are there to `out`, which has room for the whole range, and appends the others
  /// to `gaps`. Returns the end of what it copied.
  std::byte* read(SampleRange range, std::byte* out, std::vector<Gap>& gaps);
  /// As in DumpSource.
  std::optional<Gap> leading_gap(SampleRange range);
};

struct ServedModule {
  ModuleId id;
  std::span<ServedLink> links;
};

class ServedLinks {
 public:
  /// attach_block() has accepted both blocks of memory.
  ServedLinks(const Config& config, const RingLayout& rings, Memory ring_memory, const HoldLayout& holds,
              Memory hold_memory);
  ServedLinks(const ServedLinks&) = delete;
  ServedLinks& operator=(const ServedLinks&) = delete;

  std::span<ServedLink> all() { return links_; }
  /// Ascending.
  std::span<const ServedModule> modules() const { return modules_; }

  /// Detector time on this node. It is the host's clock, unless that was set back under most of its links.
  DetectorTime clock(DetectorTime host_clock) const;
  /// Has every link's watch take a look. Returns when they next want to.
  Instant observe(Instant now, DetectorTime host_clock);
  /// As of the last look.
  LinkTroubles troubles(DetectorTime host_clock) const;

  /// Nothing, unless the links are all served here and belong to one module.
  std::span<ServedLink> find(LinkRange links);

 private:
  Geometry geometry_;
  std::vector<ServedLink> links_;
  std::vector<ServedModule> modules_;
  const ServedLink* leading_ = nullptr;  ///< A link that is ahead of the host's clock, and gives the time.
  std::vector<uint32_t> place_of_;  ///< By LinkId: the place in `links_` of the first link that is not lower.
};

}  // namespace pluck
