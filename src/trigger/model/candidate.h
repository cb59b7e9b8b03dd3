#pragma once

#include <optional>
#include <string>

#include "format/codec.h"
#include "log/selection.h"
#include "trigger/model/batch.h"
#include "trigger/model/key_index.h"

namespace pluck {

/// One row of a Batch, while it is in hand: on its way into the columns, or before the Judge.
struct Candidate : Batch::Traits {
  bool is_modest = false;  ///< Whether its session is. The Judge sets it.
  DecisionId id;
  uint64_t fingerprint = 0;
  TimeRange window;
  SampleRange samples;
  ModuleList modules;  ///< The Judge sets those of a sequential selector.
  ByteView encoded;
  std::string problem;  ///< Unless it is valid.
};

/// It must be valid. A sequential selector may have its modules or not.
inline Sums sums_of(const Candidate& row) {
  const int64_t length = whole_frames(row.samples).size();
  const int64_t modules = std::max<int64_t>(row.sequential, std::ssize(row.modules));
  const Range<ModuleId> hull = row.modules.empty()
                                   ? Range<ModuleId>{ModuleId{0}, ModuleId{INT32_MAX}}
                                   : Range<ModuleId>{row.modules.front(), row.modules.back() + 1};
  return {1, modules, length, length * modules, row.encoded.size(), row.window, hull, row.share > 0};
}

/// As in Batch::Traits.
uint32_t share_of(const std::string& type, const Config& config);

/// Reads one decision, whose bytes the row then points to. Nothing if they are malformed.
std::optional<Candidate> read_row(Decoder& decoder, ModuleSelection& selection, const Config& config);

/// The batch must outlive it.
Candidate row_of(const Batch& batch, uint32_t row);

}  // namespace pluck
