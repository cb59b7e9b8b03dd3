#include "trigger/model/candidate.h"

#include "format/trigger_messages.h"
#include "log/selection.h"

namespace pluck {
namespace {

/// More than the longest valid list of hits takes.
constexpr size_t max_encoded_bytes = 2U << 20;
/// So the lists of waiting decisions take at most 16 times their encoded bytes.
constexpr size_t kept_modules_per_byte = 4;
constexpr uint64_t work_per_draw = 4;

void examine(const Decision& decision, const RunSettings& settings, const Config& config,
             Candidate& candidate) {
  if (const Result<> checked = check_decision(decision); !checked) {
    candidate.validity = Candidate::Validity::malformed;
    candidate.problem = checked.error().message;
    return;
  }
  candidate.id = DecisionId::of(decision);
  candidate.fingerprint = fingerprint_of(decision);
  candidate.is_dump = decision.dump;
  candidate.window = decision.window();
  candidate.samples = config.detector.samples_in(candidate.window);
  candidate.share = share_of(decision.type, config);

  Result<ModuleList> modules = select_modules(decision, settings, 0);
  if (modules && candidate.encoded.size() > max_encoded_bytes) {
    modules = bad_input("modules: the list is too long");
  }
  if (!modules) {
    candidate.validity = Candidate::Validity::bad_selector;
    candidate.problem = modules.error().message;
  } else if (const auto* sequential = std::get_if<SequentialModules>(&decision.selector)) {
    candidate.sequential = sequential->count;
  } else if (modules->size() <= kept_modules_per_byte * candidate.encoded.size()) {
    candidate.modules = std::move(*modules);
  }
}

}  // namespace

uint32_t share_of(const std::string& type, const Config& config) {
  const auto found = std::ranges::find(config.shares, type, &TypeShare::type);
  return found == config.shares.end() ? 0 : found - config.shares.begin() + 1;
}

std::optional<Candidate> read_candidate(Decoder& decoder, const RunSettings& settings, const Config& config) {
  const ByteView before = decoder.rest();
  Decision decision;
  decoder.get(decision);
  std::optional<Candidate> candidate;
  if (decoder.ok()) {
    candidate.emplace().encoded = before.first(before.size() - decoder.rest().size());
    examine(decision, settings, config, *candidate);
  }
  return candidate;
}

uint64_t complete_selection(Candidate& candidate, const RunSettings& settings) {
  if (candidate.validity != Candidate::Validity::valid || candidate.sequential > 0 ||
      !candidate.modules.empty()) {
    return 0;
  }
  Decoder decoder(candidate.encoded);
  Decision decision;
  decoder.get(decision);
  Result<ModuleList> modules = select_modules(decision, settings, 0);
  PLUCK_CHECK(decoder.ok() && modules.has_value());
  candidate.modules = std::move(*modules);
  return std::holds_alternative<RandomModules>(decision.selector) ? work_per_draw * candidate.modules.size()
                                                                  : 0;
}

bool read_candidates(ByteView submit, const RunSettings& settings, const Config& config,
                     std::vector<Candidate>& candidates) {
  Decoder decoder(submit);
  uint64_t count = 0;
  decoder.get(count);
  if (!decoder.ok() || count > max_submit_decisions) {
    return false;
  }
  candidates.reserve(count);
  for (; count > 0; --count) {
    uint64_t tag = 0;
    decoder.get(tag);
    std::optional<Candidate> candidate = read_candidate(decoder, settings, config);
    if (!candidate) {
      return false;
    }
    candidates.emplace_back(std::move(*candidate)).tag = tag;
  }
  return decoder.rest().empty();
}

}  // namespace pluck
