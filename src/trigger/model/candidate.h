#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/codec.h"
#include "format/page.h"
#include "trigger/model/key_index.h"

namespace pluck {

/// A decision with all the work done that does not depend on the decisions before it, which can therefore be
/// done on another thread.
struct Candidate {
  enum class Validity : uint8_t {
    valid,
    bad_selector,  ///< By today's settings. It may still be the retry of a decision of an earlier run.
    malformed
  };

  uint64_t tag = 0;
  Validity validity = Validity::valid;
  bool is_modest = false;  ///< Whether its session is. The Judge sets it.
  bool is_dump = false;
  uint32_t share = 0;  ///< As in Trigger.
  DecisionId id;
  uint64_t fingerprint = 0;
  TimeRange window;
  SampleRange samples;
  /// The count of a sequential selector, whose modules depend on the cursor, or else 0.
  uint32_t sequential = 0;
  /// Empty for a valid decision whose list would take many times the memory of its own bytes, until
  /// complete_selection().
  ModuleList modules;
  ByteView encoded;     ///< The decision, in the message that brought it.
  std::string problem;  ///< Unless it is valid.
};

/// As in Trigger.
uint32_t share_of(const std::string& type, const Config& config);

/// Reads one decision. Nothing if the bytes are malformed.
std::optional<Candidate> read_candidate(Decoder& decoder, const RunSettings& settings, const Config& config);

/// Gives a valid candidate its modules, if it lacks them. `settings` are those that it was read with. Returns
/// the work, in the units of a Budget.
uint64_t complete_selection(Candidate& candidate, const RunSettings& settings);

/// Adds the decisions in the body of a Submit to `candidates`. False if it is malformed.
bool read_candidates(ByteView submit, const RunSettings& settings, const Config& config,
                     std::vector<Candidate>& candidates);

}  // namespace pluck
