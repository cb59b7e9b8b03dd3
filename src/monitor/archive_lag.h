#pragma once

#include <optional>
#include <string>

#include "client/status.h"
#include "output/json.h"

namespace pluck {

// A monitor node's, of the runs that wait without a volume.
inline constexpr std::string_view waiting_runs_age_metric = "waiting_runs_age_seconds";
inline constexpr std::string_view waiting_runs_bytes_metric = "waiting_runs_bytes";

/// What the archivers still have to do.
struct ArchiveLag {
  uint64_t volumes = 0;        ///< Those that take no more triggers.
  size_t dump_volumes = 0;     ///< Apart from those, since a dump takes long, and holds up no other volume.
  uint64_t runs = 0;           ///< Earlier ones that were never cut. The next two have them too.
  uint64_t bytes = 0;          ///< With those of the open volume.
  Duration age{};              ///< Of the oldest.
  uint64_t fit = 0;            ///< The archivers that can use both folders.
  std::optional<double> room;  ///< In the folder that has less.

  size_t all_volumes() const { return volumes + dump_volumes; }
  /// Each of the runs becomes a volume.
  uint64_t behind() const { return volumes + runs; }
  std::string in_words() const;
  nlohmann::ordered_json json() const;
};

/// Nothing without `[archive]`, or if no trigger node knows the log.
std::optional<ArchiveLag> archive_lag(const ClusterStatus& status, const Config& config);

/// The monitor node's forecast for the first storage disk, if nothing more were freed.
std::optional<double> seconds_until_full(const ClusterStatus& status, const Config& config);

}  // namespace pluck
