#pragma once

#include <optional>
#include <string>
#include <vector>

#include "blob/blob_store.h"
#include "blob/dump_places.h"
#include "format/dump.h"

namespace pluck {

/// What dumps still ask of one readout node, in bytes of samples.
struct WriterLoad {
  uint64_t unwritten = 0;
  uint64_t uncopied = 0;  ///< With the unwritten ones.
  double rate = 0;        ///< A second, of the links in question.
};

/// What a new dump adds. Times are from now.
struct DumpDemand {
  std::vector<WriterLoad> loads;  ///< By readout node.
  Range<Duration> window;
};

/// The disks and the writers at one moment, and whether they would take a dump. Like ordinary admission it
/// counts on no compression.
struct DumpCapacity {
  const Config& config;
  std::span<const DumpPlace> places;  ///< By readout node, as are the next two.
  std::vector<uint64_t> speeds;       ///< 0 if it is not known.
  std::vector<WriterLoad> owed;       ///< To the open dumps.
  std::vector<PackRoom> rooms;        ///< By storage node.
  uint64_t assured_bytes = 0;         ///< For two copies anywhere, beside the unsaved ordinary triggers.

  /// The room for two copies that the open dumps still need.
  uint64_t owed_bytes() const;
  /// With empty disks and no open dump.
  DumpCapacity at_best() const;
  /// Nothing if it fits.
  std::optional<std::string> lack_for(const DumpDemand& demand) const;
  /// The longest that would fit, of those that begin with it and have the same links.
  Duration longest_like(const DumpDemand& demand) const;
  /// `rates` are those of all links, by readout node.
  DumpRoom room(std::span<const double> rates) const;
};

}  // namespace pluck
