#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/source.h"
#include "core/result.h"
#include "records/losses.h"

namespace pluck {

/// Counts every fault, and keeps the words of the first few.
struct Faults {
  static constexpr size_t max_described = 20;
  uint64_t count = 0;
  std::vector<std::string> described;

  void add(std::string description) {
    if (++count <= max_described) {
      described.push_back(std::move(description));
    }
  }
  void add_first(std::string description) {
    ++count;
    described.insert(described.begin(), std::move(description));
    described.resize(std::min(described.size(), max_described));
  }
};

/// One of `count` parts of the work, for a run that is too large for one machine to read. Every part checks
/// the whole log. The samples are dealt out in blocks of triggers, and the copies by the page that first
/// names them.
struct VerifyPart {
  static constexpr uint64_t block_triggers = 1024;
  uint32_t index = 0;
  uint32_t count = 1;

  bool has_trigger(uint64_t number) const { return (number - 1) / block_triggers % count == index; }
  bool has_page(uint64_t number) const { return number % count == index; }
};

/// The first three counts are of the whole run, and the others of the part that was checked.
struct VerifyReport {
  uint64_t accepted = 0;
  uint64_t records = 0;  ///< Fewer than `accepted` is a fault only once the run has stopped.
  uint64_t incomplete = 0;
  uint64_t records_checked = 0;
  uint64_t pages = 0;
  uint64_t packs = 0;
  uint64_t single_rack_blobs = 0;  ///< Those of them with two good copies, but in one rack. That is no fault.
  uint64_t fragments = 0;
  uint64_t sample_bytes = 0;
  std::string archive;          ///< Such as "the archive in /a", if the run is in one.
  uint64_t archive_files = 0;   ///< How many of its files were checked, in all folders.
  bool values_checked = false;  ///< Whether the links were simulated, so that each sample was recomputed.
  Losses losses;                ///< They count as one fault.
  Faults faults;

  bool ok() const { return faults.count == 0; }
};

struct VerifyOptions {
  unsigned threads = 0;  ///< Or 0 to fit the machine.
  VerifyPart part;
  /// Called a few times a second, on the caller's thread, with the number of records read so far.
  std::function<void(uint64_t records)> on_progress;
};

/// Checks that each accepted trigger has one record, that each page and pack has two good copies, and every
/// sample. Of an archived run it checks each file in each folder, in place of the copies. What it finds is in
/// the report; an error means that it could not start.
Result<VerifyReport> verify_run(const Source& source, RunNumber run, const VerifyOptions& options = {});

}  // namespace pluck
