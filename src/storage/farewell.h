// What a storage node leaves behind when its folder and its bookmark are both taken from under it (T11).
//
// A move to another filesystem is a copy and then a deletion, and the node saves on in between. Nothing in
// the copy can tell of that, and the node does not know where it lies. So it writes its page note once more,
// to a place that does not depend on the configuration. The copied bookmark's era leads there. Every cold
// start, and so a salvage, begins another era.
#pragma once

#include <filesystem>

#include "core/result.h"
#include "format/lineage.h"

namespace pluck {

class Farewell {
 public:
  Farewell(std::string_view node, EraId era, const std::filesystem::path& parent = "/var/tmp");

  // Both block.
  Result<> write(LogPlace acknowledged) const;
  std::optional<LogPlace> read() const;

 private:
  std::filesystem::path path_;
};

}  // namespace pluck
