#include "link/simulated_links.h"

namespace pluck {
namespace {

/// A delay this short is made up for, however short the buffer is.
constexpr Duration ordinary_delay = 250ms;

/// A write costs more than a small frame does, so one takes as many frames as fit this.
constexpr uint64_t turn_bytes = 2048;
constexpr uint64_t most_prefetched_bytes = 256;
constexpr uint64_t prefetched_links = 3;

/// The end of the samples whose time has come.
SampleIndex due_at(const Geometry& geometry, DetectorTime now) {
  return geometry.sample_from(std::max(now, detector_time(0)) + 1ns);
}

}  // namespace

SimulatedLinks::SimulatedLinks(const Config& config, const RingLayout& layout, Memory memory,
                               Range<size_t> share, DetectorTime start, Bytes waveform,
                               const CurrentHolds* holds)
    : geometry_(config.detector),
      clock_offset_(config.links.clock_offset),
      recipe_{config.simulation.seed, config.simulation.tracks_hz, std::move(waveform)},
      catch_up_samples_((geometry_.frames_in(std::max(config.buffer, ordinary_delay)) + 1) * frame_samples),
      start_(start + clock_offset_),
      next_(start_of_frame(due_at(geometry_, start_) - 1)) {
  for (size_t index = share.begin; index < share.end; ++index) {
    Link& link = links_.emplace_back(Link{layout.links[index], RingWriter(layout, memory, index, holds)});
    std::ranges::copy_if(config.simulation.faults, std::back_inserter(link.faults),
                         [&](const LinkFault& fault) { return fault.link == link.id; });
  }
}

void SimulatedLinks::write_until(HostTime now) {
  const SampleIndex due = due_at(geometry_, now.clock + clock_offset_);
  const bool is_interrupted = due < next_ || due - next_ > catch_up_samples_;
  if (is_interrupted) {
    next_ = start_of_frame(due - 1);
  }
  if (is_interrupted || !booted_at_ || now.has_stepped_since(*booted_at_)) {
    booted_at_ = now;
    for (Link& link : links_) {
      link.boot = link.writer.next_boot();
    }
  }
  // A few frames at a time across the links, which is the order of the rings' memory.
  const auto frames = static_cast<int64_t>(std::max<uint64_t>(1, turn_bytes / geometry_.frame_bytes()));
  while (next_ < due) {
    const SampleRange turn{next_, std::min(due, start_of_frame(next_) + frames * frame_samples)};
    for (Link& link : links_) {
      for (SampleRange rest = turn; !rest.empty();) {
        const SampleRange part = link.faults.empty() ? rest : first_frame_part(rest);
        write(link, part, now);
        rest.begin = part.end;
      }
    }
    next_ = turn.end;
  }
}

void SimulatedLinks::write(Link& link, SampleRange part, HostTime now) {
  const auto fill = [&](SampleRange range, Memory room) {
    // Small frames are written in too many places at once for the processor to foresee the next links'.
    for (size_t offset = 0; room.size() <= most_prefetched_bytes && offset < room.size(); offset += 64) {
      __builtin_prefetch(room.data() + offset + prefetched_links * geometry_.frame_bytes(), 1);
    }
    simulate_samples(recipe_, geometry_, link.id, range, room);
  };
  const SampleCount count{link.boot, static_cast<uint64_t>(part.begin.value)};
  const auto fault = std::ranges::find_if(
      link.faults, [&](const LinkFault& candidate) { return affects(candidate, frame_of(part.begin)); });
  if (fault == link.faults.end()) {
    link.writer.write(part, count, now, fill);
  } else if (fault->kind == LinkFault::Kind::drop) {
    link.writer.skip(part, count, now);
  } else if (fault->kind == LinkFault::Kind::clock_jump) {
    const int64_t shift = fault->offset / geometry_.frame_period() * frame_samples;
    link.writer.write({part.begin + shift, part.end + shift}, count, now, fill);
  }
}

/// A fault affects every frame that it overlaps, however briefly.
bool SimulatedLinks::affects(const LinkFault& fault, FrameIndex frame) const {
  const SampleRange samples = samples_of(frame);
  const TimeRange lasts{geometry_.time_of(samples.begin), geometry_.time_of(samples.end)};
  DetectorTime begin = start_ + fault.start;
  if (fault.every > Duration::zero() && begin < lasts.end) {
    begin += (lasts.end - 1ns - begin) / fault.every * fault.every;
  }
  return lasts.overlaps({begin, begin + fault.length});
}

}  // namespace pluck
