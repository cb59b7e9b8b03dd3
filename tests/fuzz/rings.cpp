// The ring and hold files that a restarted link process and readout node find. The input changes words of
// their bookkeeping, as it was in the middle of work.
#include "fuzz/target.h"
#include "unit/readout/readout_rig.h"

namespace pluck::fuzz {
namespace {

constexpr size_t max_patches = 8;
constexpr size_t areas = 14;

struct Patch {
  uint8_t area = 0;
  uint8_t word = 0;
  NumberChange change;
};

Memory area_of(ReadoutRig& rig, size_t area) {
  const HoldLayout holds(rig.config, rig.layout);
  const auto ring = [&](auto region) -> Memory { return std::as_writable_bytes(region.in(rig.memory)); };
  const auto hold = [&](auto region) -> Memory { return std::as_writable_bytes(region.in(rig.hold_memory)); };
  const std::array<Memory, areas> all{
      ring(rig.layout.pace),          ring(rig.layout.written),
      ring(rig.layout.started),       ring(rig.layout.history),
      ring(rig.layout.stamps),        hold(holds.counters),
      hold(holds.slots_used),         hold(holds.fetch_claims).first(2 * sizeof(FetchClaim)),
      hold(holds.keeps[1]).first(32), hold(holds.stamps),
      ring(rig.layout.health),        ring(rig.layout.port),
      ring(rig.layout.slot_offsets),  ring(rig.layout.clocks)};
  return all[area % areas];
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> seeds;
  for (uint8_t area = 0; area < areas; ++area) {
    seeds.push_back(bytes_of(Patch{area}));
  }
  return seeds;
}

/// Lets time pass, and has the links write what they missed.
void skip(ReadoutRig& rig, int64_t length) {
  rig.time += length;
  for (uint32_t link = 0; link < rig.layout.links.size(); ++link) {
    rig.write(link, at(rig.time - length, rig.time));
  }
  rig.deliver(AskReport{});
}

void fetch(ReadoutRig& rig, int64_t begin, int64_t end) {
  rig.deliver(Fetch{1, Epoch{1}, TriggerId{5}, {on_link(0, begin, end), on_link(3, begin, end)}});
}

void restart_on(ByteView input) {
  ReadoutRig rig;
  skip(rig, 300);
  rig.deliver(rig.next_keep({at(0, 128)}));
  fetch(rig, 200, 250);
  skip(rig, 1000);
  for (const Patch& patch : structs_in<Patch>(input, max_patches)) {
    const Memory area = area_of(rig, patch.area);
    const auto words = Region<uint64_t>{0, area.size() / sizeof(uint64_t)}.in(area);
    uint64_t& word = words[patch.word % words.size()];
    word = patch.change.applied_to(word);
  }
  rig.restart();
  // A piece of the boot that was trusted, and one of its rival.
  RingWriter writer(rig.layout, rig.memory, 0);
  for (const int64_t step : {0, 1}) {
    const SampleRange range = at(1300 + step, 1301 + step);
    writer.write(range.begin, {2, 1000}, true_samples(rig.config, LinkId{0}, range),
                 never_set(rig.config.detector.time_of(range.end)));
  }
  fetch(rig, 0, 1300);
  skip(rig, 500);
  rig.deliver(rig.next_keep({at(640, 960)}, 5));
  skip(rig, 500);
  fetch(rig, 0, 2400);
  skip(rig, 200);
}

}  // namespace

const Target rings_target{seeds, restart_on};

}  // namespace pluck::fuzz
