#include "trigger/model/candidate.h"

namespace pluck {
namespace {

/// More than the longest valid list of hits takes.
constexpr size_t max_encoded_bytes = 2U << 20;

void examine(const Decision& decision, ModuleSelection& selection, const Config& config, Candidate& row) {
  if (const Result<> checked = check_decision(decision); !checked) {
    row.validity = Validity::malformed;
    row.problem = checked.error().message;
    return;
  }
  row.id = DecisionId::of(decision);
  row.fingerprint = fingerprint_of(decision);
  row.is_dump = decision.dump;
  row.window = decision.window();
  row.samples = config.detector.samples_in(row.window);
  row.share = share_of(decision.type, config);

  Result<ModuleList> modules = selection.of(decision, 0);
  if (modules && row.encoded.size() > max_encoded_bytes) {
    modules = bad_input("modules: the list is too long");
  }
  if (!modules) {
    row.validity = Validity::bad_selector;
    row.problem = modules.error().message;
  } else if (const auto* sequential = std::get_if<SequentialModules>(&decision.selector)) {
    row.sequential = sequential->count;
  } else {
    row.takes_all =
        std::holds_alternative<AllModules>(decision.selector) && modules->size() == config.detector.modules;
    row.modules = std::move(*modules);
  }
}

}  // namespace

uint32_t share_of(const std::string& type, const Config& config) {
  const auto found = std::ranges::find(config.shares, type, &TypeShare::type);
  return found == config.shares.end() ? 0 : found - config.shares.begin() + 1;
}

std::optional<Candidate> read_row(Decoder& decoder, ModuleSelection& selection, const Config& config) {
  const ByteView before = decoder.rest();
  Decision decision;
  decoder.get(decision);
  std::optional<Candidate> row;
  if (decoder.ok()) {
    row.emplace().encoded = before.first(before.size() - decoder.rest().size());
    examine(decision, selection, config, *row);
  }
  return row;
}

Candidate row_of(const Batch& batch, uint32_t row) {
  const std::span<const ModuleId> modules = batch.modules_of(row);
  const Geometry& detector = batch.settings->detector;
  return {batch.traits[row],
          false,
          batch.ids[row],
          batch.fingerprints[row],
          batch.windows[row],
          batch.samples[row],
          batch.traits[row].takes_all ? sequential_modules(detector.modules, detector, 0)
                                      : ModuleList(modules.begin(), modules.end()),
          batch.encoded_of(row),
          batch.traits[row].validity == Validity::valid ? std::string() : batch.problems.at(row)};
}

}  // namespace pluck
