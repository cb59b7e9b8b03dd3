#pragma once

#include <filesystem>

#include "core/range.h"
#include "core/result.h"

namespace pluck {

/// What a volume's index tells of its extent.
struct IndexOutline {
  RunNumber run;
  RangeSet<uint64_t> records;
  bool lists_losses = false;
  bool goes_on = false;  ///< The run, in a later volume.
  DetectorTime livetime_end;
};

Result<IndexOutline> read_index_outline(const std::filesystem::path& path);

}  // namespace pluck
