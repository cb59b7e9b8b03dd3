// What a readout node finds wrong with the flow of its links.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/message.h"

namespace pluck {

enum class LinkTrouble : uint8_t {
  late,           ///< It is behind, and is waited for. It loses nothing.
  skipping,       ///< It goes on, but leaves samples out.
  stalled,        ///< It sends nothing.
  clock_behind,   ///< Its timestamps are too old to be waited for, or to be written.
  clock_ahead,    ///< Its timestamps are too new to be written.
  clock_set_back  ///< It went back with its host's clock, to timestamps that it has used.
};
constexpr LinkTrouble last_of(LinkTrouble /*type*/) {
  return LinkTrouble::clock_set_back;
}
constexpr bool is_wrong_clock(LinkTrouble trouble) {
  return trouble >= LinkTrouble::clock_behind;
}

/// Why a link's timestamps are not believed. See LinkClock.
enum class Doubt : uint8_t {
  none,
  unsteady,         ///< They have not kept step with the count for long enough.
  out_of_reach,     ///< They are too far from the host's clock.
  stepped,          ///< They have stepped against the count, and not to the host's clock.
  count_went_back,  ///< They are new, but their boot and count are not.
};
constexpr Doubt last_of(Doubt /*type*/) {
  return Doubt::count_went_back;
}

/// A link that is further behind is named to the leader, which may have excluded it.
inline constexpr Duration usual_link_lag = 40ms;

inline constexpr size_t max_told_gaps = 32;
inline constexpr size_t max_retold_gaps = 4;

/// A link that is in trouble, has lately lost samples, or is further behind than links usually are.
struct LinkProgress {
  LinkId link;
  SampleIndex answerable;  ///< A fetch that ends here or earlier will not be answered "not yet".
  std::optional<LinkTrouble> trouble;
  Duration lasted{};  ///< The trouble so far, by the steady clock.
  /// The link's clock less its host's. For clock_set_back, the host's clock less the last timestamp used.
  Duration offset{};
  /// For how long, by the steady clock, samples have been due that it has neither written nor left out.
  Duration unreported{};
  /// The link's count of lost samples: the last that an earlier leader was told, and the present one. Empty
  /// unless it has lately left some out.
  Range<uint64_t> losses;
  SampleIndex lost_until;     ///< Where the last of them ended.
  bool is_scattered = false;  ///< Whether those since the last answer are in several gaps.

  Since<3> version_3;
  std::vector<SampleRange> gaps;  ///< Those gaps, ascending, unless there are over max_told_gaps.
  /// For a new leader: the last long gaps that earlier ones were told of, and may have died with. They are
  /// given as times from now, so they are negative.
  std::vector<Range<Duration>> retold;

  Since<4> version_4;
  Doubt doubt = Doubt::none;  ///< While it writes nothing.
  bool is_trustable = false;  ///< Whether TrustLink would end that.

  Since<5> version_5;
  int64_t count_offset = 0;  ///< If so, the timestamp less the count of the samples that have `offset`.
};

struct AskLinkTroubles {
  static constexpr MessageKind kind = 26;
};

/// An operator's word that the link's present time is right. It has no answer.
struct TrustLink {
  static constexpr MessageKind kind = 28;
  LinkId link;

  Since<5> version_5;
  /// As in LinkProgress. No other is believed. Nothing stands for that of the last dropped samples.
  std::optional<int64_t> count_offset;
};

struct LinkTroubles {
  static constexpr MessageKind kind = 27;
  std::vector<LinkProgress> links;  ///< Ascending.
  /// How far the links' time is ahead of the host's clock, if that was set back under them.
  Duration host_lag{};

  Since<5> version_5;
  std::vector<LinkId> not_as_trusted;  ///< Their believed offset is not the one of their last TrustLink.
};

/// Such as "37.0 s ahead of" or "0.25 s behind".
std::string offset_in_words(Duration offset);

/// Sentences that name the links whose clocks are off, with the offsets. `clock_offset` is the configured
/// one.
std::vector<std::string> describe_clocks(const LinkTroubles& troubles, Duration clock_offset);

}  // namespace pluck
