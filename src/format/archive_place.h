// Where the log says that archived runs are.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/range.h"
#include "core/units.h"

namespace pluck {

struct ArchiveFolder {
  uint64_t id = 0;   ///< Random, from the folder's mark.
  std::string path;  ///< Absolute.

  friend bool operator==(const ArchiveFolder&, const ArchiveFolder&) = default;
};

struct ArchivePlace {
  std::vector<ArchiveFolder> folders;  ///< Two, ascending by id.
  RangeSet<RunNumber> runs;            ///< Their volumes are verified in both.

  friend bool operator==(const ArchivePlace&, const ArchivePlace&) = default;
};

}  // namespace pluck
