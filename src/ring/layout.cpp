#include "ring/layout.h"

#include "format/message.h"
#include "ring/link_clock.h"

namespace pluck {
namespace {

constexpr uint64_t cache_line_bytes = 64;
constexpr uint64_t words_per_line = cache_line_bytes / sizeof(SharedWord);

/// Hands out the regions of a block, after its identity, each on cache lines of its own.
class Carver {
 public:
  template <class T>
  void carve(Region<T>& region, uint64_t count) {
    region = {size_, count};
    size_ += (count * sizeof(T) + cache_line_bytes - 1) / cache_line_bytes * cache_line_bytes;
  }
  uint64_t size() const { return size_; }

 private:
  uint64_t size_ = first_region_offset;
};

template <class... Facts>
Checksum identity_of(const Facts&... facts) {
  Encoder encoder{stored_version};
  encoder.put(shared_memory_format);
  (encoder.put(facts), ...);
  return checksum(encoder.view());
}

}  // namespace

RingLayout::RingLayout(const Config& config, uint32_t readout)
    : geometry(config.detector),
      clock_offset(config.links.clock_offset),
      links(config.links_of_readout(readout)),
      // One frame is being written, and the ring's length may begin anywhere in another.
      slots(geometry.frames_in(config.ring_length()) + 2),
      frame_bytes(geometry.sample_bytes() * frame_samples),
      is_simulated(config.links.are_simulated()),
      trustable{-config.longest_lag(), std::max(config.buffer, max_link_clock_lead)} {
  Carver carver;
  carver.carve(pace, 1);
  carver.carve(reuse_mark, 1);
  spent_here = {reuse_mark.offset + sizeof(SharedWord), words_per_line - 2};
  carver.carve(lost_before, 1);
  carver.carve(served_since, 1);
  carver.carve(spent_before, words_per_line);
  carver.carve(is_open, 1);
  carver.carve(written, links.size());
  carver.carve(started, links.size());
  carver.carve(slot_offsets, slot_offsets_kept * links.size());
  carver.carve(history, links.size());
  carver.carve(clocks, links.size());
  carver.carve(health, links.size());
  carver.carve(port, 1);
  carver.carve(stamps, slots * links.size());
  carver.carve(samples, slots * links.size() * frame_bytes);
  carver.carve(holes, is_simulated ? 0 : stamps.count);
  size = carver.size();
  identity = identity_of(geometry, links, slots, config.simulation.seed, config.simulation.tracks_hz,
                         config.links.source == LinkSettings::Source::udp, is_simulated, clock_offset);
  if (config.simulation.waveform) {
    identity = identity_of(identity, config.simulation.waveform->checksum);
  }
}

// A window as long as Config::hold may begin anywhere in a frame, and so touch one more.
HoldLayout::HoldLayout(const Config& config, const RingLayout& rings)
    : HoldLayout(config.detector.frames_in(config.hold) + 1, rings) {}

HoldLayout HoldLayout::of_size(uint64_t bytes, const RingLayout& rings) {
  int64_t least = 1;
  for (auto most = static_cast<int64_t>(bytes / rings.frame_bytes); least < most;) {
    if (const int64_t middle = least + (most - least) / 2; HoldLayout(middle, rings).size < bytes) {
      least = middle + 1;
    } else {
      most = middle;
    }
  }
  return {least, rings};
}

HoldLayout::HoldLayout(int64_t frames, const RingLayout& rings)
    : slots(frames), links(rings.links), frame_bytes(rings.frame_bytes) {
  for (const LinkId link : rings.links) {
    if (const ModuleId module = rings.geometry.module_of(link); modules.empty() || modules.back() != module) {
      modules.push_back(module);
    }
    module_places.push_back(static_cast<uint32_t>(modules.size() - 1));
  }
  // A Keep has at most one range for each slot of each module.
  constexpr uint64_t keep_bytes_per_range = 8;
  constexpr uint64_t keep_spare_bytes = 4096;
  constexpr uint64_t fetch_claims_per_module = 4096;
  constexpr uint64_t dump_bytes_per_link = 64;
  constexpr uint64_t dump_ranges_per_link = 64;
  const uint64_t keep_bytes = modules.size() * (keep_spare_bytes + slots * keep_bytes_per_range);

  Carver carver;
  carver.carve(counters, 1);
  carver.carve(slots_used, rings.links.size());
  carver.carve(fetch_claims, modules.size() * fetch_claims_per_module);
  for (Region<std::byte>& keep : keeps) {
    carver.carve(keep, std::min(keep_bytes, max_body_bytes));
  }
  for (Region<SharedWord>& copy : claimed_frames) {
    carver.carve(copy, modules.size() * (1 + 2 * slots));
  }
  carver.carve(dump_claims, 1);
  for (Region<SharedWord>& copy : dump_frames) {
    carver.carve(copy, rings.links.size() * (1 + 2 * dump_ranges_per_link));
  }
  carver.carve(handovers, rings.links.size());
  carver.carve(copied_to, rings.slots * rings.links.size());
  carver.carve(repeated, WriterHistory::max_stretches);
  carver.carve(stamps, all_slots() * rings.links.size());
  carver.carve(holes, rings.is_simulated ? 0 : stamps.count);
  carver.carve(samples, all_slots() * rings.links.size() * frame_bytes);
  carver.carve(dump_version, 1);
  for (Region<std::byte>& orders : dump_orders) {
    carver.carve(orders, 2 * keep_spare_bytes + rings.links.size() * dump_bytes_per_link);
  }
  size = carver.size();
  identity = identity_of(rings.identity, slots, hold_memory_format);
}

Result<> attach_block(Memory memory, uint64_t size, Checksum identity) {
  PLUCK_CHECK(memory.size() >= size);
  const auto wanted = static_cast<int64_t>(identity);
  int64_t found = 0;
  if (!Region<SharedWord>{0, 1}.in(memory).front().compare_exchange_strong(found, wanted) &&
      found != wanted) {
    return failure("the shared memory was written for another configuration or version of Pluck");
  }
  return {};
}

}  // namespace pluck
