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

/// Every page's header has this many at most, at about 17 bytes each.
inline constexpr size_t max_eras = 16;

struct Lineage {
  ClusterId cluster;
  std::vector<Era> eras;  ///< The latest, oldest first. None in a log of version 1.
  /// Positions before those eras that the log was found to go through: the newest pages of the version 1
  /// folders that the cluster began with, one for each writer, and the stamps of folders that were long away.
  std::vector<LogPosition> adopted;

  /// In the latest era.
  LogPosition position(LogPlace place) const;
  /// Whether this history certainly went through the position. It is taken to reach all of its latest era.
  bool includes(const LogPosition& position) const;
  /// The same, or the position is of this cluster and older than the eras that are listed.
  bool may_include(const LogPosition& position) const;
  /// Whether this history certainly left `era` before that page. A disk has such a page if it is from another
  /// history, or was not heard when the next era began.
  bool left_out(EraId era, LogPlace page) const;
  /// Why a folder that has reached the position may not serve this history, as the end of a sentence about
  /// it.
  std::optional<std::string> objection_to(const LogPosition& position) const;
  /// 0 if the run is older than the eras that are listed.
  RunId id_of(RunNumber run) const;

  /// Adds an era. The first also gives the cluster its identity.
  void begin(const Era& era);

  friend bool operator==(const Lineage&, const Lineage&) = default;
};

}  // namespace pluck
