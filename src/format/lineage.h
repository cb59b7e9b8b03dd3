// Which cluster, and which of its histories, a page, a folder or a command belongs to.
//
// Run, epoch and page numbers are no identities: emptied folders start them again, and a restored backup
// repeats them. Both take a new etcd cluster, though. So all that is committed through one etcd cluster is
// an era with a random identity, and a history is a list of eras that says where each left the one before.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "format/blob.h"
#include "format/version.h"

namespace pluck {

/// Random, and never 0. Version 1 had none.
using ClusterId = Ordinal<struct ClusterTag, uint64_t>;
using EraId = Ordinal<struct EraTag, uint64_t>;

/// Orders the pages of one history.
struct LogPlace {
  Epoch epoch;
  PageNumber page;

  friend auto operator<=>(const LogPlace&, const LogPlace&) = default;
};

/// A place in the log that no other cluster or history shares. For a page of version 1, the cluster is 0 and
/// the page's writer stands for the era.
struct LogPosition {
  ClusterId cluster;
  EraId era;
  LogPlace place;

  friend bool operator==(const LogPosition&, const LogPosition&) = default;
};

struct Era {
  EraId id;
  LogPlace after;       ///< The end of the era before, or of version 1's log.
  RunNumber first_run;  ///< The number of the first run that it started, or would have started.

  friend bool operator==(const Era&, const Era&) = default;
};

/// A page lists only this many eras, at about 17 bytes each, and as many heads that were given up.
inline constexpr size_t max_eras = 16;

/// Stamps, bookmarks and notes hold it whole. An era's identity fixes all before it, so a page's recent part
/// can be completed from any of them, and no old page is needed.
struct Lineage {
  ClusterId cluster;
  std::vector<Era> eras;  ///< Oldest first. None in a log of version 1.
  /// Positions before those eras that the log was found to go through, such as the newest pages of the
  /// version 1 folders that the cluster began with, one for each writer.
  std::vector<LogPosition> adopted;

  Since<4> version_4;
  /// How far each era had got that an operator has given up, in whole or in part. Latest word last.
  std::vector<LogPosition> given_up;
  RunNumber highest_run_given_up;  ///< Of any of those, in any cluster.

  /// In the latest era.
  LogPosition position(LogPlace place) const;
  /// Where the latest era began. There must be one.
  LogPosition beginning() const { return position(eras.back().after); }
  /// Whether it goes back to the cluster's first era.
  bool is_whole() const;
  /// Whether this history is known to have gone through the position. It is taken to reach all of its latest
  /// era.
  bool includes(const LogPosition& position) const;
  /// The same, or the position lies on the way to a head that was given up.
  bool explains(const LogPosition& position) const;
  /// Whether this history left the era before that page, and nobody has given the page up. A disk has such a
  /// page if it is from another history, or if its leader was deposed before it could commit it.
  bool left_out(const LogPosition& page) const;
  /// Why a folder that has reached the position may not serve this history, as the end of a sentence about
  /// it.
  std::optional<std::string> objection_to(const LogPosition& position) const;
  /// 0 if the run is older than the eras that a page lists.
  RunId id_of(RunNumber run) const;
  /// Whether an era that was given up would have started the run under this identity.
  bool has_given_up(RunNumber run, RunId id) const;
  /// The part that a page lists.
  Lineage recent() const;

  /// Adds an era. The first also gives the cluster its identity.
  void begin(const Era& era);
  /// Adds what `other` knows of this history's past. It may be of any history. Says whether it has gained
  /// eras.
  bool learn(const Lineage& other);
  /// Gives up a head of the history `other`, the way to it, and all that had been given up there.
  void give_up(const LogPosition& head, const Lineage& other);

  friend bool operator==(const Lineage&, const Lineage&) = default;
};

}  // namespace pluck
