#include "readout/served_links.h"

#include "ring/ring_writer.h"

namespace pluck {
namespace {

/// Reads one range of one link, frame by frame.
class RangeReader {
 public:
  RangeReader(ServedLink& link, std::vector<Gap>& gaps)
      : link_(link), written_(link.ring.written()), gaps_(gaps), earlier_gaps_(gaps.size()) {}

  struct Done {
    int64_t copied = 0;
    SampleIndex until;  ///< The samples before this one are copied or listed as gaps.
  };

  /// Reads `part`, which lies in one frame, up to the end of its first gap.
  Done read(SampleRange part, std::byte* out) {
    const int64_t count = link_.ring.copy(part, out);
    return count == part.size() ? Done{count, part.end} : read_incomplete(part, count, out);
  }

 private:
  [[gnu::noinline]] Done read_incomplete(SampleRange part, int64_t in_ring, std::byte* out) {
    const std::optional<int64_t> held = link_.hold.copy(part, out);
    const int64_t count = std::max(in_ring, held.value_or(0));
    const SampleIndex missing = part.begin + count;
    const GapReason reason = held ? GapReason::link_gap : link_.ring.why_missing(missing);
    const SampleIndex end = first_present({missing + 1, part.end});
    add_gap({missing, std::min(end, written_)}, reason);
    add_gap({std::max(missing, written_), end}, GapReason::not_arrived);
    return {count, end};
  }

  /// Or else the end of `part`.
  SampleIndex first_present(SampleRange part) {
    const FrameIndex frame = frame_of(part.end - 1);
    const FrameBits in_ring = link_.ring.samples_in(frame);
    const FrameBits present = (in_ring | link_.hold.samples_in(frame)) & bits_of(part);
    return present == 0 ? part.end : samples_of(frame).begin + std::countr_zero(present);
  }

  void add_gap(SampleRange range, GapReason reason) {
    if (range.empty()) {
      return;
    }
    if (gaps_.size() > earlier_gaps_ && gaps_.back().range.end == range.begin &&
        gaps_.back().reason == reason) {
      gaps_.back().range.end = range.end;
    } else {
      gaps_.push_back({link_.id, range, reason});
    }
  }

  ServedLink& link_;
  /// As it was before any copy, so that a sample written meanwhile is not taken for one that was skipped.
  SampleIndex written_;
  std::vector<Gap>& gaps_;
  size_t earlier_gaps_;
};

}  // namespace

std::byte* ServedLink::read(SampleRange range, std::byte* out, std::vector<Gap>& gaps) {
  RangeReader reader(*this, gaps);
  while (!range.empty()) {
    const SampleRange part = first_frame_part(range);
    const RangeReader::Done done = reader.read(part, out);
    out += done.copied * ring.sample_bytes();
    range.begin = done.until;
  }
  return out;
}

/// The hold area is asked again, since the ring's writer may have moved a frame there meanwhile.
std::optional<Gap> ServedLink::leading_gap(SampleRange range) {
  const SampleIndex written = ring.written();
  range.end =
      hold.end_of_absence({range.begin, range.begin < written ? std::min(range.end, written) : range.end});
  range.end = ring.end_of_absence(range);
  range.end = hold.end_of_absence(range);
  if (range.empty()) {
    return std::nullopt;
  }
  return Gap{id, range, range.begin < written ? ring.why_missing(range.begin) : GapReason::not_arrived};
}

ServedLinks::ServedLinks(const Config& config, const RingLayout& rings, Memory ring_memory,
                         const HoldLayout& holds, Memory hold_memory)
    : geometry_(config.detector) {
  links_.reserve(rings.links.size());
  for (const LinkId id : rings.links) {
    const size_t index = links_.size();
    links_.push_back({Ring(rings, ring_memory, index), id, LinkWatch(config, rings.trustable),
                      HoldArea(rings, holds, hold_memory, index)});
    place_of_.resize(id.value + 1, index);
    if (modules_.empty() || modules_.back().id != geometry_.module_of(id)) {
      modules_.push_back({geometry_.module_of(id), {&links_.back(), 0}});
    }
    modules_.back().links = {modules_.back().links.data(), modules_.back().links.size() + 1};
  }
  place_of_.push_back(links_.size());
}

DetectorTime ServedLinks::clock(DetectorTime host_clock) const {
  return leading_ == nullptr ? host_clock : std::max(host_clock, geometry_.time_of(leading_->ring.written()));
}

Instant ServedLinks::observe(Instant now, DetectorTime host_clock) {
  // Well beyond what a writer admits, since this thread may have been held up since it read the clock.
  const SampleIndex beyond = geometry_.sample_from(host_clock + 3 * max_link_clock_lead);
  const ServedLink* furthest = nullptr;
  int majority = 0;
  for (const ServedLink& link : links_) {
    if (link.watch.is_writing()) {
      majority += link.ring.written() > beyond ? 1 : -1;
      furthest = furthest == nullptr || link.ring.written() > furthest->ring.written() ? &link : furthest;
    }
  }
  leading_ = majority > 0 ? furthest : nullptr;
  const DetectorTime time = clock(host_clock);
  Instant next_look = never;
  for (ServedLink& link : links_) {
    link.observe(now, time);
    next_look = std::min(next_look, link.watch.next_look());
  }
  return next_look;
}

LinkTroubles ServedLinks::troubles(DetectorTime host_clock) const {
  LinkTroubles troubles{.host_lag = clock(host_clock) - host_clock};
  for (const ServedLink& link : links_) {
    if (const std::optional<LinkProgress> progress = link.watch.progress(link.id)) {
      troubles.links.push_back(*progress);
    }
  }
  return troubles;
}

std::span<ServedLink> ServedLinks::find(LinkRange links) {
  if (links.empty() || links.end.value >= place_of_.size() ||
      links.end > geometry_.links_of(geometry_.module_of(links.begin)).end) {
    return {};
  }
  const uint32_t first = place_of_[links.begin.value];
  const uint32_t served = place_of_[links.end.value] - first;
  return all().subspan(first, served == links.size() ? served : 0);
}

}  // namespace pluck
