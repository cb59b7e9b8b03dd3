// What builders and the leader say to readout nodes.
#pragma once

#include <vector>

#include "core/uptime.h"
#include "format/link_trouble.h"
#include "format/message.h"
#include "format/pack.h"

namespace pluck {

inline constexpr uint64_t max_fetch_bytes = 4U << 20;

enum class Delivery : uint8_t {
  raw,
  /// The builder will copy the samples from the rings itself. The reply has no payload, and says only which
  /// pieces are not there yet.
  in_place,
  compressed  ///< Each piece comes as a pack would hold it.
};
constexpr Delivery last_of(Delivery /*type*/) {
  return Delivery::compressed;
}

/// Asks for samples. Replies may come in any order.
///
/// A fetch also claims its ranges, until a Keep that supersedes it: one of a later epoch, or one of the same
/// epoch whose `through` is at least `last_trigger`.
struct Fetch {
  static constexpr MessageKind kind = 10;
  uint64_t request = 0;
  Epoch epoch;
  TriggerId last_trigger;
  std::vector<Piece> pieces;  ///< At most max_fetch_bytes in all.
  Delivery delivery = Delivery::raw;
  SampleRange overdue;  ///< Ranges that end in here are not waited for.
};

/// The payload is the bytes of the pieces, one after another.
struct Fetched {
  static constexpr MessageKind kind = 11;
  uint64_t request = 0;
  /// One for each piece. Nothing means "not yet": a link that is still running has not got that far, even
  /// after a short wait.
  std::vector<std::optional<PieceContents>> pieces;
  std::vector<uint64_t> stored_sizes;  ///< One for each piece if they are compressed, as in StoredPiece.

  Since<6> version_6;
  Duration waited{};  ///< For the links to write the samples.
};

/// Ranges of samples on all the links of a module.
struct ModuleRanges {
  ModuleId module;
  std::vector<SampleRange> ranges;
};

/// Makes a Keep speak of only some spans of time. Outside them the node's claims stay as they are.
struct KeepChanges {
  /// The serial of a Keep of this epoch that the node has answered, and that the changes build on. With 0
  /// they build on nothing, and the spans of all parts together are all of time.
  uint64_t base = 0;
  std::vector<ModuleRanges> spans;
  /// Until the last part, the node only gathers the changes, and `through` means nothing.
  bool is_last = true;
};

/// Orders the Keeps of one history.
struct KeepRank {
  Epoch epoch;
  uint64_t serial = 0;

  friend auto operator<=>(const KeepRank&, const KeepRank&) = default;
};

inline constexpr size_t max_recorded_ranges = 4;

/// Closes the earliest holes until the times fit a Keep. A late one may be the present, after a leap ahead.
template <class Time>
void fit_recorded(RangeSet<Time>& times) {
  if (times.ranges.size() > max_recorded_ranges) {
    times.add({times.ranges.front().begin, times.ranges[times.ranges.size() - max_recorded_ranges].end});
  }
}

/// Changes whenever a node's timestamps may come to name other samples than before.
struct Pass {
  std::optional<Duration> rings;  ///< The beginning of Kept::served.
  uint64_t reuses = 0;

  friend bool operator==(const Pass&, const Pass&) = default;
};

/// The times of which records may have, or yet get, the samples of a node.
struct Recorded {
  RangeSet<DetectorTime> times;
  /// Then they are older than any rings that have not had a Keep.
  bool is_from_before_cold_start = false;

  Since<5> version_5;
  bool has_triggers = false;  ///< Whether the log has ever accepted one.
};

/// The leader's claims: all that unsaved triggers up to `through` need from this node, in whole frames,
/// ascending. It replaces the Keep before it, and is ignored unless its epoch and serial are the highest so
/// far. The leader sends one several times a second, and claims no more of a link than fits in Config::hold.
struct Keep {
  static constexpr MessageKind kind = 12;
  Epoch epoch;
  uint64_t serial = 0;
  TriggerId through;
  std::vector<ModuleRanges> claims;

  Since<2> version_2;
  std::optional<KeepChanges> changes;

  Since<3> version_3;
  /// If set, a node whose claims outrank this Keep says so, unless they have just this rank. Those it drops:
  /// they are from another history, since etcd has confirmed the leader after it heard of them.
  std::optional<KeepRank> overrules;
  Duration lead{};  ///< Of the node's clock over detector time. Zero if they agree.
  Recorded recorded;

  Since<5> version_5;
  /// The last that the leader knows of, which has no rings before the node's first answer. A leader of an
  /// earlier version is taken to know what it has been sent.
  std::optional<Pass> heard;
  /// While triggers are taken: about where the windows of those after `through` will lie.
  std::optional<DetectorTime> next_windows;
};

/// A node keeps its claims in shared memory as one Keep of this version, which has no `changes`.
inline constexpr FormatVersion stored_keep_version = 1;

/// That Keep has room for max_body_bytes. So a node with this many unsaved windows, each counted once for
/// each of the node's modules that it names, is given no more.
inline constexpr int64_t max_claimed_windows = 1'800'000;

struct ModuleProgress {
  ModuleId module;
  /// As in LinkProgress, for the module's links that Kept::links does not list.
  SampleIndex answerable;
};

/// Answers a Keep that was not ignored, once its claims would survive a restart of the process.
struct Kept {
  static constexpr MessageKind kind = 13;
  Epoch epoch;
  uint64_t serial = 0;
  TriggerId through;  ///< At most the Keep's. It stays behind a late window until that is saved or held.
  DetectorTime clock;
  std::vector<ModuleProgress> modules;  ///< Each module that the node has a link of.
  /// The node lacks what the Keep's changes build on, and has taken none of them.
  bool lacks_base = false;
  std::vector<LinkProgress> links;  ///< Ascending, and usually none.

  Since<3> version_3;
  /// Rises with each addition to `repeated`.
  uint64_t reuses = 0;
  /// The node has ignored the Keep, and only `epoch` and `serial` mean anything besides.
  std::optional<KeepRank> outranked_by;
  /// The timestamps that its links may have used a second time, ascending.
  std::vector<SampleRange> repeated;
  Uptime uptime;  ///< When `clock` was read.
  /// From when its rings were first served until then, by its host's steady clock.
  std::optional<Range<Duration>> served;

  Since<5> version_5;
  bool has_shut_rings = false;  ///< They give no samples until Keep::heard names them.

  Since<6> version_6;
  /// Keep::through of the claims in force, which have arrived whether or not they are acknowledged yet.
  std::optional<TriggerId> in_force;
  /// At least those of them that a link had overwritten by then. They are in each answer until they end.
  std::vector<ModuleRanges> gone;
};

}  // namespace pluck
