// Where things lie in the two blocks of memory that outlive a readout node's processes: its rings, and its
// claims with their hold areas.
//
// A block of zeros is a valid empty one, so there is no set-up for two processes to race over, and none for a
// crash to interrupt. A block's first word is the identity of its layout, and attach_block() refuses any
// other.
#pragma once

#include <span>
#include <vector>

#include "core/bytes.h"
#include "core/config.h"
#include "core/result.h"
#include "ring/frame.h"
#include "ring/link_health.h"

namespace pluck {

/// Raise it with any change to what the rings' block holds, or to what their writers do in the other. Outside
/// sources must then be built again.
inline constexpr uint32_t shared_memory_format = 4;
/// The same for the block of claims and hold areas.
inline constexpr uint32_t hold_memory_format = 7;

/// Aligned to 8 bytes at least, and all zeros before its first use.
using Memory = std::span<std::byte>;

/// A block's first region begins here, after its identity, whatever the configuration.
inline constexpr uint64_t first_region_offset = 64;

/// An array inside a block.
template <class T>
struct Region {
  uint64_t offset = 0;
  uint64_t count = 0;

  std::span<T> in(Memory memory) const { return {reinterpret_cast<T*>(memory.data() + offset), count}; }
};

/// The timestamps that a link's writer has used.
struct WriterHistory {
  static constexpr size_t max_stretches = 8;
  struct Version {
    SampleIndex stretch_begin;  ///< The current stretch goes from here to the ring's `written`.
    std::array<SampleRange, max_stretches> earlier;
  };
  SharedWord version;  ///< Its lowest bit says which of the two counts.
  std::array<Version, 2> versions;
};

/// What a LinkClock remembers.
struct LinkClockState {
  struct Track {
    SharedWord is_set;
    SharedWord boot;
    SharedWord offset;  ///< In samples.
    SharedWord pace_ns;
    SharedWord next;  ///< The first count that has not been passed.
  };
  SharedWord trusted;  ///< Its lowest bit says which track that is. The other is the rival.
  std::array<Track, 2> tracks;
  SharedWord votes;    ///< For the rival, in samples.
  SharedWord skew_ns;  ///< The host's, with `clock_offset_s`, when the trusted track was believed.
  /// By the steady clock. The readout node writes only this and `vouched_offset`, at `pluck trust`.
  SharedWord trust_until;
  SharedWord heeded;  ///< The last value of it that the writer has seen.
  SharedWord vouched_offset;
};
static_assert(sizeof(LinkClockState) % 64 == 0, "as LinkHealth");

/// How many of a ring's offsets (see ring.h) are remembered. A clock that leaps and returns needs three.
inline constexpr size_t slot_offsets_kept = 4;

/// The rings of one readout node. They are interleaved frame by frame, so that one window of a module's links
/// lies in few pages and its stamps in few cache lines.
struct RingLayout {
  RingLayout(const Config& config, uint32_t readout);

  Geometry geometry;
  Duration clock_offset;      ///< As in LinkSettings.
  std::vector<LinkId> links;  ///< Ascending.
  int64_t slots = 0;          ///< The frames in each ring.
  uint64_t frame_bytes = 0;
  bool is_simulated = false;
  /// The leads over the host's clock at which a link can be believed. At any other, no trigger would get its
  /// samples.
  Range<Duration> trustable;

  Region<SharedWord> pace;  ///< One: the nanoseconds between the link process's writes, as a hint.
  Region<SharedWord>
      reuse_mark;  ///< One: writers may use the timestamps from this one on again. With 0, none.
  Region<SharedWord> spent_here;  ///< See SpentTimes.
  /// One: earlier samples went with earlier rings. 0 until the node has heard of the cluster, and -1 in a new
  /// one.
  Region<SharedWord> lost_before;
  Region<SharedWord> served_since;  ///< One: by a readout node, in nanoseconds of the steady clock.
  Region<SharedWord> spent_before;  ///< See SpentTimes.
  Region<SharedWord> is_open;  ///< One: 0 until the leader has told them all that earlier rings have spent.
  Region<SharedWord> written;  ///< By link.
  Region<SharedWord> started;  ///< By link.
  Region<SharedWord> slot_offsets;       ///< By age, the newest first, then link.
  Region<WriterHistory> history;         ///< By link.
  Region<LinkClockState> clocks;         ///< By link.
  Region<LinkHealth> health;             ///< By link.
  Region<PortHealth> port;               ///< One.
  Region<SharedWord> stamps;             ///< By slot, then link.
  Region<std::byte> samples;             ///< By slot, then link.
  Region<std::atomic<FrameBits>> holes;  ///< As `stamps`, unless the links are simulated. See Stamp.

  uint64_t size = 0;
  Checksum identity{};  ///< Covers all that the layout and the samples depend on.
};

/// What a fetch claims: whole frames on the node's links of one module.
struct FetchClaim {
  Epoch epoch;
  TriggerId last_trigger;
  ModuleId module;
  SampleRange range;
};

struct ClaimCounters {
  SharedWord keeps;                     ///< Its lowest bit says which copy of the Keep counts.
  std::array<SharedWord, 2> keep_size;  ///< By copy.
  SharedWord first_claim;               ///< This and the next only grow.
  SharedWord end_claim;
  SharedWord reuses;                      ///< As in Kept.
  std::array<SharedWord, 2> keep_offset;  ///< By copy, for readers that lack the node's configuration.
};

/// How a ring's writer and the readout node tell each other of changes to a hold area.
struct Handover {
  /// Positions, which only grow, and go round the slots. Between the two, slots may have copies that the
  /// writer has made.
  std::atomic<uint64_t> adopted;
  std::atomic<uint64_t> written;
  std::atomic<uint64_t> releases;  ///< Changes when a slot has become free.
  SharedWord dump_frames;          ///< How many slots have frames that only dumps claim.
};

/// The claims and hold areas of one readout node. Most of it is never touched unless the cluster stalls.
struct HoldLayout {
  HoldLayout(const Config& config, const RingLayout& rings);
  HoldLayout(int64_t frames, const RingLayout& rings);
  /// The one of this size, whatever `hold_s` it was made with. If there is none, it is the next larger.
  static HoldLayout of_size(uint64_t bytes, const RingLayout& rings);

  /// With one for a copy that a frozen process has not finished, one for a frame that both have copied, and
  /// one in case both take the dumps' last.
  int64_t all_slots() const { return 2 * slots + 3; }

  int64_t slots = 0;  ///< The frames that each hold area has for triggers. It has as many again for dumps.
  std::vector<LinkId> links;  ///< Ascending.
  uint64_t frame_bytes = 0;
  std::vector<ModuleId> modules;        ///< Those that the node has a link of, ascending.
  std::vector<uint32_t> module_places;  ///< By link: its module's place among them.

  Region<ClaimCounters> counters;   ///< One. It is the first region.
  Region<SharedWord> slots_used;    ///< By link: the node has no frame in a higher slot.
  Region<FetchClaim> fetch_claims;  ///< A circular queue.
  std::array<Region<std::byte>, 2> keeps;
  std::array<Region<SharedWord>, 2> claimed_frames;  ///< By module. See ClaimedFrames.
  Region<SharedWord> dump_claims;                    ///< One. Its lowest bit says which of the next counts.
  std::array<Region<SharedWord>, 2> dump_frames;     ///< By link. See ClaimedFrames.
  Region<Handover> handovers;                        ///< By link.
  Region<std::atomic<uint32_t>> copied_to;           ///< By the ring's slot, then link. See HoldSlots.
  Region<SampleRange> repeated;                      ///< As in Kept, and then empty ones.
  Region<SharedWord> stamps;                         ///< By link, then slot.
  Region<std::atomic<FrameBits>> holes;              ///< As `stamps`, unless the links are simulated.
  Region<std::byte> samples;                         ///< By link, then slot.
  Region<SharedWord> dump_version;                   ///< One. Its lowest bit says which of the next counts.
  std::array<Region<std::byte>, 2> dump_orders;      ///< See dump/standing_orders.h.
  /// That of the orders while a dump has samples to write, and else 0. It follows the identity in any layout.
  static constexpr Region<SharedWord> dump_epoch{sizeof(SharedWord), 1};

  uint64_t size = 0;
  Checksum identity{};
};

/// Marks a new block with the identity, or checks that a used one has it.
Result<> attach_block(Memory memory, uint64_t size, Checksum identity);

}  // namespace pluck
