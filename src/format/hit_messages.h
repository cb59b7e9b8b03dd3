// What clients say to finders, to follow the hits and to learn how the channels are.
//
// A follower asks for slices, and asks again once it has the answer. So a finder keeps next to nothing for
// it.
#pragma once

#include <optional>
#include <vector>

#include "format/message.h"

namespace pluck {

/// A longer run of samples past the threshold is cut into several hits.
inline constexpr int64_t max_hit_samples = 256;
/// The most channels that one finder searches.
inline constexpr uint64_t max_finder_channels = 1U << 17;

/// A run of samples of one channel that are all past the threshold, on one side of the pedestal.
struct FoundHit {
  DetectorTime t;  ///< Of its first sample.
  LinkId link;
  uint32_t channel = 0;
  uint32_t samples = 0;
  int32_t peak = 0;    ///< Its farthest sample, less the pedestal. It is negative below the pedestal.
  int32_t charge = 0;  ///< The sum of all its samples, each less the pedestal.

  friend auto operator<=>(const FoundHit&, const FoundHit&) = default;
};

enum class UnsearchedReason : uint8_t {
  link_gap,       ///< The link lost or skipped the samples.
  not_arrived,    ///< It had stalled, or was too far behind the others.
  repeated_time,  ///< A clock went back, so the timestamps may name other samples too.
  excluded,
  finder_behind,  ///< The finder was dead or too slow, and the ring was being overwritten.
  flooded,        ///< The link had more hits than its part of a slice holds.
  no_pedestal,    ///< It had too few samples to start its pedestals from.
  screaming,
  masked,
  // Only followers give these.
  missed,        ///< The finder no longer had the slices when it was asked, or had never made them.
  finder_silent  ///< It did not answer before the follower ended.
};
constexpr UnsearchedReason last_of(UnsearchedReason /*type*/) {
  return UnsearchedReason::masked;
}
std::string_view name_of(UnsearchedReason reason);

/// Where there may have been hits that are not given.
struct Unsearched {
  UnsearchedReason reason = UnsearchedReason::link_gap;
  LinkRange links;
  std::optional<uint32_t> channel;  ///< Nothing stands for all.
  TimeRange window;

  friend auto operator<=>(const Unsearched&, const Unsearched&) = default;
};

/// Joins those that go on from one another in time, and then those of neighbouring links that are alike.
void join_unsearched(std::vector<Unsearched>& all);

/// All hits that begin in a window, on the links of one finder.
struct HitSlice {
  /// It is encoded once, and passed on as it is. So it cannot gain a field behind a `Since`.
  static constexpr FormatVersion encoded_in = 6;

  /// It begins where the last one ended, or earlier if the links' clock has gone back.
  TimeRange window;
  /// No leader had told the rings yet which timestamps were used before this host started.
  bool is_unsure = false;
  std::vector<FoundHit> hits;  ///< Ascending.
  std::vector<Unsearched> unsearched;

  friend bool operator==(const HitSlice&, const HitSlice&) = default;
};

/// It names the same slice for good.
struct SliceName {
  uint64_t series = 0;  ///< Drawn at random when a finder finds no slices of an earlier one.
  uint64_t number = 0;

  friend auto operator<=>(const SliceName&, const SliceName&) = default;
};

/// It is answered once there is a slice, or after this long.
inline constexpr Duration longest_wait_for_slices = 250ms;
inline constexpr uint64_t max_slices_reply_bytes = 1U << 20;

struct AskSlices {
  static constexpr MessageKind kind = 240;
  static constexpr FormatVersion added_in = 6;
  /// From this one on, or from the oldest if it is gone.
  std::optional<SliceName> next;
  /// Otherwise, or if `next` is of another series: those that end after this. With neither, only new ones.
  std::optional<DetectorTime> since;
  uint64_t most_bytes = 0;  ///< One slice is sent whatever its size.
};

struct Slices {
  static constexpr MessageKind kind = 241;
  SliceName first;             ///< Or, if there are none, the one to ask for next.
  std::vector<Bytes> encoded;  ///< Each is a HitSlice.
};

enum class ChannelCondition : uint8_t { good, stuck, screaming, masked };
constexpr ChannelCondition last_of(ChannelCondition /*type*/) {
  return ChannelCondition::masked;
}
std::string_view name_of(ChannelCondition condition);

/// Over about the last second.
struct ChannelFigures {
  double pedestal = 0;
  double noise = 0;    ///< 1.25 times the mean distance from the pedestal: the RMS, if the noise is normal.
  double rate_hz = 0;  ///< Of hits, whether or not they were given.
  ChannelCondition condition = ChannelCondition::good;
};

struct LinkFigures {
  LinkId link;
  std::vector<ChannelFigures> channels;  ///< None if none of its samples were searched.
};

struct AskChannels {
  static constexpr MessageKind kind = 242;
  static constexpr FormatVersion added_in = 6;
  LinkRange links;  ///< Those that the finder does not serve are left out.
};

struct ChannelReport {
  static constexpr MessageKind kind = 243;
  std::vector<LinkFigures> links;
};

}  // namespace pluck
