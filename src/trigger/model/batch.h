#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/page.h"
#include "log/decision_id.h"
#include "net/world.h"
#include "trigger/model/sums.h"

namespace pluck {

enum class Validity : uint8_t {
  valid,
  bad_selector,  ///< By the batch's settings. It may still be the retry of a decision of an earlier run.
  malformed
};

/// Decisions, with all the work done that does not depend on the decisions before them. Each is a *row*, and
/// has one element in every column. One decision is a batch of one.
///
/// A batch never changes once it is shared, so any thread may read it. What is learnt about its rows later,
/// such as their trigger numbers or which are still open, is kept beside it by the thread that learns it.
struct Batch {
  /// Rows of one session, in the order in which it sent them.
  struct Part {
    Peer session;
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  struct Traits {
    Validity validity = Validity::valid;
    bool is_dump = false;
    bool takes_all = false;  ///< Whether its selector is that of all modules, which it does not list here.
    uint32_t share = 0;      ///< 0, or 1 + the place of its type in Config::shares.
    /// The count of a sequential selector, or else 0. Its modules depend on the cursor, so it has none here.
    uint32_t sequential = 0;
  };

  uint32_t size() const { return ids.size(); }
  /// Ascending.
  std::span<const ModuleId> modules_of(uint32_t row) const {
    return std::span(modules).subspan(module_starts[row], module_starts[row + 1] - module_starts[row]);
  }
  /// Whatever its selector is.
  uint32_t count_modules_of(uint32_t row) const {
    return traits[row].takes_all ? settings->detector.modules
                                 : traits[row].sequential + modules_of(row).size();
  }
  /// The decision, as it goes into a page.
  ByteView encoded_of(uint32_t row) const {
    return encoded.view().subspan(encoded_starts[row], encoded_starts[row + 1] - encoded_starts[row]);
  }

  std::shared_ptr<const RunSettings> settings;  ///< By which the modules were selected.
  std::vector<Part> parts;                      ///< They cover all rows. No session has two.

  std::vector<uint64_t> tags;
  std::vector<Traits> traits;
  std::vector<uint16_t> types;  ///< Places in `type_names`.
  // A malformed row has zeros in these four.
  std::vector<DecisionId> ids;
  std::vector<uint64_t> fingerprints;
  std::vector<TimeRange> windows;
  std::vector<SampleRange> samples;

  // The lists of all rows, end to end. Each column of starts has one more element, which is the end.
  std::vector<uint32_t> module_starts{0};
  std::vector<ModuleId> modules;
  std::vector<uint32_t> encoded_starts{0};
  Bytes encoded;

  std::vector<std::string> type_names;                  ///< Each once. A malformed row has the empty one.
  absl::flat_hash_map<uint32_t, std::string> problems;  ///< Of the rows that are not valid.
  /// At least those of the valid rows. Nothing if one of them is a dump, or lasts for minutes.
  std::optional<Sums> sums = Sums{};
};

using SharedBatch = std::shared_ptr<const Batch>;

}  // namespace pluck
