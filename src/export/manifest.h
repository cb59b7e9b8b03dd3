// The list of an export's files. A file belongs to the export once the manifest lists it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "records/losses.h"
#include "records/record.h"

namespace pluck {

/// Of the manifest and the HDF5 files together.
inline constexpr int64_t export_format = 1;

enum class ExportLayout : uint8_t { groups, tables };

/// The selected records from one trigger number to another. With no record, both numbers are 0.
struct ExportFile {
  uint64_t index = 0;
  uint64_t first_trigger = 0;
  uint64_t last_trigger = 0;
  uint64_t records = 0;
  uint64_t bytes = 0;
  std::string sha256;
  Losses losses;  ///< Of its own range of triggers, when it was written.

  friend bool operator==(const ExportFile&, const ExportFile&) = default;
};

/// Members that hold JSON are on one line, as they are in the files' attributes.
struct Manifest {
  RunNumber run;
  DetectorTime started_at;  ///< For a run without an identity, tells it from others of the same number.
  std::string configuration;
  std::string selection;
  std::string livetime;
  bool finished = false;  ///< Whether the run has stopped, and every selected record is in a file.
  std::vector<ExportFile> files;
  Losses losses;  ///< All that the export lacks because the cluster had lost it.
  RunId run_id;
  /// A head that has every record of the files. A backup that was made in the run has its identity too.
  std::optional<LogPosition> read_at;
  ExportLayout layout = ExportLayout::groups;
  /// Dumps that were passed over since they were not saved yet. Their files come out of turn.
  RangeSet<uint64_t> awaited_dumps;

  bool is_of(const RunInfo& info) const {
    const bool both_have_ids = run_id != RunId{} && info.id != RunId{};
    return run == info.number && (both_have_ids ? run_id == info.id : started_at == info.started_at);
  }
  /// The ranges of the files. An export owes every other number, unless the selection rejects it.
  RangeSet<uint64_t> listed_triggers() const;
  /// The number after all the files that lie before this one.
  uint64_t next_trigger(uint64_t before = UINT64_MAX) const;
};

std::string id_text(uint64_t id);
std::string configuration_json(const RunSettings& settings);
std::string selection_json(const RecordQuery& query);

/// The names of all of a run's files start with this, so several runs can share a folder.
std::string file_prefix(RunNumber run);
std::string file_name(RunNumber run, uint64_t index);
std::string manifest_name(RunNumber run);

Result<> save_manifest(const std::filesystem::path& folder, const Manifest& manifest);
Result<Manifest> load_manifest(const std::filesystem::path& folder, RunNumber run);

}  // namespace pluck
