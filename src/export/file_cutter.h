#pragma once

#include <map>
#include <optional>

#include "export/manifest.h"

namespace pluck {

struct FileLimits {
  uint64_t bytes = uint64_t{256} << 20;
  /// HDF5's work grows with fragments, and each file has one writer. In tables the links of a module count as
  /// one.
  uint64_t fragments = 250'000;
  /// Whether a file of tables grows past `bytes` while the next would have to repeat much of it.
  bool is_elastic = true;
};

/// Decides which records share a file, before any is written. A record is never split, so one that exceeds a
/// limit by itself has a file of its own. So has a dump.
class FileCutter {
 public:
  FileCutter(const Geometry& detector, FileLimits limits, uint64_t first_index,
             ExportLayout layout = ExportLayout::groups)
      : detector_(detector), limits_(limits), layout_(layout), open_{.index = first_index} {}

  /// Records but for dumps come in ascending order, and no file spans a number that is kept `apart`. Returns
  /// the file that this one did not fit into.
  std::optional<ExportFile> add(const Record& record, const RangeSet<uint64_t>& apart = {});
  /// Ends the open file, even if it has no record.
  ExportFile cut();

  const ExportFile& open_file() const { return open_; }

 private:
  FileLimits cost_of(const Record& record) const;
  bool is_too_large(const Record& record, uint64_t bytes) const;

  Geometry detector_;
  FileLimits limits_;
  ExportLayout layout_;
  std::map<ModuleId, SampleSet> held_;  ///< In tables: what further records of the open file may share.
  ExportFile open_;
  bool has_dump_ = false;
  FileLimits used_{0, 0};
};

}  // namespace pluck
