// Decides which of a link's timestamps are believed.
//
// A step back and a delay give the same timestamps at the same moments. So each piece of samples also has a
// SampleCount, which no setting of a clock changes. Then a step is known exactly: it changes the *offset*,
// which is the timestamp less the count. The *pace* is the highest count less steady time of arrival in this
// boot, which no delay lowers. An offset's *lead* is how far it puts the link ahead of its host at that pace.
//
//  1. A piece whose boot and count have been passed is dropped.
//  2. A piece with the trusted boot and offset is kept, unless it is 100 ms ahead both of the host's clock,
//     and of that clock as it ran when the offset was believed.
//  3. Every other piece is dropped. None is given another timestamp.
//  4. One rival boot and offset is tracked. Its fresh samples vote for it, and all others against it.
//  5. The rival is believed at a net 0.2 s of votes, if it is within 100 ms of the host's clock, and nearer
//     than the trusted offset or within 2 ms. A boot's first offset may instead lag by the longest lag.
//  6. For a while after `pluck trust`, the one offset that the operator was shown needs only the votes.
//
// So a step away from the host's clock is dropped however long it lasts, and the first piece after its return
// is kept. A step towards it is a correction. All state lies in the rings, so a restart forgets nothing, and
// a writer may be killed between any two stores. See journal/links-carry-a-count.md.
#pragma once

#include "format/link_packet.h"
#include "format/link_trouble.h"
#include "ring/host_time.h"
#include "ring/layout.h"

namespace pluck {

/// How far a link's clock may run ahead of its host's. It comes out of the margin of Config::ring_length.
inline constexpr Duration max_link_clock_lead = 100ms;
/// The net votes that a new offset needs.
inline constexpr Duration link_clock_proof = 200ms;

/// For the ring's one writer.
class LinkClock {
 public:
  enum class Verdict : uint8_t {
    kept,
    proven,      ///< Finish with the pieces that were kept before it, call believe(), and keep it.
    repeated,    ///< It has the trusted offset, and has been passed.
    superseded,  ///< It has another, and has been passed.
    early,
    unproven,  ///< It is of a new boot that lacks only votes.
    misstamped
  };
  struct Judgement {
    Verdict verdict = Verdict::kept;
    Doubt doubt = Doubt::none;
    Duration lead{};  ///< Of a piece that is not kept, as well as it is known.
  };

  /// That of `layout.links[index]`.
  LinkClock(const RingLayout& layout, Memory memory, size_t index);

  /// The piece reached the host at `now` or earlier, perhaps by as much as `queued`.
  Judgement judge(SampleRange range, SampleCount count, HostTime now, Duration queued);
  /// The piece that was judged last, which begins at `first`, was `proven`.
  void believe(SampleIndex first, HostTime now);
  /// For another sender, whose boots have nothing to do with the last one's.
  void forget();

  /// The first sample of the trusted offset that has not been passed.
  SampleIndex next() const { return SampleIndex{bounded(trusted().next) + bounded(trusted().offset)}; }
  void pass(SampleIndex end);
  bool has_passed(SampleCount count, int64_t samples) const;
  /// Later timestamps are too far ahead.
  DetectorTime limit(HostTime now) const;
  /// A number above that of every boot which is remembered.
  uint64_t next_boot() const;
  bool is_new_boot(uint64_t boot) const { return trusted().is_set == 0 || boot_of(trusted()) != boot; }

 private:
  using Track = LinkClockState::Track;
  struct Piece {
    uint64_t boot = 0;
    int64_t offset = 0;
    Range<int64_t> counts;
    Duration pace{};
  };

  Track& trusted() const { return state_->tracks[state_->trusted & 1]; }
  Track& rival() const { return state_->tracks[~state_->trusted & 1]; }
  static uint64_t boot_of(const Track& track) { return static_cast<uint64_t>(track.boot.load()); }
  static bool has(const Track& track, const Piece& piece);
  /// No word of damaged memory may make a sum overflow.
  int64_t bounded(const SharedWord& samples) const { return std::clamp(samples.load(), -end_, end_); }
  int64_t votes() const { return std::clamp<int64_t>(state_->votes, 0, proof_); }
  Duration lead_of(int64_t offset, Duration pace, HostTime now) const;

  void heed_operator(Instant now);
  bool is_vouched_for(const Piece& piece, HostTime now) const;
  Judgement judge_vouched(const Piece& piece, HostTime now);
  void allow_lead(Duration lead, HostTime now);
  void vote(const Piece& piece);
  Judgement judge_rival(const Piece& piece, HostTime now, Duration queued) const;
  bool is_credible(const Piece& piece, Duration pace, HostTime now) const;

  LinkClockState* state_;
  Duration period_;
  Duration clock_offset_;
  Range<Duration> trustable_;
  int64_t end_;    ///< Of time, in samples.
  int64_t proof_;  ///< In samples.
  bool is_simulated_;
  int64_t used_word_ = 0;        ///< The last `heeded` under which a lead was allowed. Each allows one.
  RangeSet<int64_t> overtaken_;  ///< The rival's latest counts that have yet to vote. A restart forgets them.
};

}  // namespace pluck
