// A volume is a stretch of the log's pages, and the packs of one run's records in them. Its manifest is
// written last, and never replaced by another.
//
// A page's catalog names only earlier pages, and an entry that overlaps the stretch names a page within it.
// So a scan from the volume's last page that wants nothing before its first needs no other volume.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/volume_file.h"
#include "records/losses.h"
#include "records/record.h"

namespace pluck {

/// Run numbers repeat after a restore, and clusters may share a folder, so the name has more.
struct VolumeName {
  ClusterId cluster;  ///< 0 if version 1 wrote the page that closed it.
  RunNumber run;
  uint32_t number = 1;  ///< Within the run, from 1.
  EraId era;            ///< Of the page that closed it, as in LogPosition.
  /// From 1 for a further folder with blobs that the volume lists as lost, and that have come back since.
  uint32_t supplement = 0;

  friend auto operator<=>(const VolumeName&, const VolumeName&) = default;
};

struct VolumeManifest {
  VolumeName name;
  /// For reading the volume with no cluster. Its head is the last of `pages`, and its lineage has only the
  /// name's cluster and era. It is `open` if more volumes follow, and `released` if the volume has no packs
  /// since the run was released before.
  RunInfo run;
  std::optional<DetectorTime> stopped_at;    ///< When the run ceased to take triggers, if it is not `open`.
  std::optional<std::string> configuration;  ///< The file that was in force, if the log had it.
  Range<PageNumber> pages;                   ///< All but the lost ones are here. Volumes may overlap.
  Range<uint64_t> triggers;                  ///< The numbers of its records.
  uint64_t records = 0;
  uint64_t incomplete = 0;
  TimeRange windows;  ///< From the earliest of its records' windows to the latest.
  Losses losses;      ///< What the cluster had lost when the volume was written.
  std::vector<VolumeFile> files;
  /// The dumps among `triggers`. A volume of dumps has only their records, and any other volume all but
  /// those.
  RangeSet<uint64_t> dumps;
  uint32_t format = volume_format;

  bool has_samples() const { return !run.released; }
  bool is_last() const { return !run.open; }
};

std::string volume_manifest_text(const VolumeManifest& manifest);
/// The error is of the kind `lost` if the text is damaged, and not if it is of a later format.
Result<VolumeManifest> parse_volume_manifest(std::string_view text);

}  // namespace pluck
