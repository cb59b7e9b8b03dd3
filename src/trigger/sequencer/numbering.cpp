#include "trigger/sequencer/numbering.h"

namespace pluck {
namespace {

/// A batch goes into one page, and a decision may have megabytes of hits. The last one may pass this.
constexpr size_t most_decision_bytes = 1U << 20;
/// A porter's core has just written the batch, so each line of each column is a miss.
constexpr uint32_t rows_per_prefetch = 32;

void prefetch_rows(const Batch& batch, uint32_t begin) {
  if (begin >= batch.size()) {
    return;
  }
  const uint32_t count = std::min(rows_per_prefetch, batch.size() - begin);
  prefetch(&batch.tags[begin], count);
  prefetch(&batch.traits[begin], count);
  prefetch(&batch.ids[begin], count);
  prefetch(&batch.fingerprints[begin], count);
  prefetch(&batch.windows[begin], count);
  prefetch(&batch.samples[begin], count);
  prefetch(&batch.module_starts[begin], count);
  prefetch(&batch.encoded_starts[begin], count);
  // Where their modules begin is not in the cache yet.
  const size_t per_row = batch.modules.size() / batch.size() + 1;
  const size_t first = batch.modules.size() * begin / batch.size();
  prefetch(batch.modules.data() + first, std::min(per_row * count, batch.modules.size() - first));
}

}  // namespace

Numbering::Numbering(const Geometry& detector, const LogState& log, Hooks hooks)
    : detector_(detector),
      log_(log),
      hooks_(std::move(hooks)),
      all_modules_(sequential_modules(detector.modules, detector, 0)) {}

TriggerId Numbering::add(const Batch& batch, uint32_t row, Peer session, bool overtakes) {
  if (decisions_.owners.empty() || decisions_.owners.back().view().data() != batch.encoded.view().data()) {
    decisions_.owners.push_back(batch.encoded);
  }
  if (row == 0) {
    prefetch_rows(batch, 0);
  }
  if (row % rows_per_prefetch == 0) {
    prefetch_rows(batch, row + rows_per_prefetch);
  }
  const Batch::Traits& traits = batch.traits[row];
  TriggerRow& trigger = maker_.next_row();
  trigger.samples = batch.samples[row];
  trigger.modules = traits.takes_all ? all_modules_ : batch.modules_of(row);
  trigger.window = batch.windows[row];
  trigger.decision = batch.ids[row];
  trigger.waiter = {session, batch.tags[row]};
  trigger.share = traits.share;
  trigger.overtakes = overtakes;
  return add(trigger, batch.encoded_of(row), traits.sequential);
}

TriggerId Numbering::add(Waiter waiter, const Candidate& candidate, bool overtakes) {
  TriggerRow& trigger = maker_.next_row();
  trigger = {.samples = candidate.samples,
             .modules = candidate.modules,
             .window = candidate.window,
             .decision = candidate.id,
             .waiter = waiter,
             .share = static_cast<uint16_t>(candidate.share),
             .overtakes = overtakes};
  return add(trigger, decisions_.owners.emplace_back(Bytes::copy_of(candidate.encoded)).view(),
             candidate.sequential);
}

TriggerId Numbering::add(TriggerRow& row, ByteView encoded, uint32_t sequential) {
  const uint32_t before = decisions_.cursor_after = cursor();
  ModuleList in_turn;
  if (sequential > 0) {
    row.modules = in_turn = sequential_modules(sequential, detector_, before, log_.uninstalled);
    decisions_.cursor_after =
        cursor_after(SequentialModules{sequential}, detector_, before, log_.uninstalled);
  }
  const TriggerId id = row.id = next();
  row.ripe_at = hooks_.ripe_at(row);
  row.decision_bytes = encoded.size();
  decisions_.entries.emplace_back(encoded, before);
  decisions_.bytes += encoded.size();
  maker_.add_next_row();
  if (maker_.is_full() || decisions_.bytes >= most_decision_bytes) {
    flush();
  }
  return id;
}

void Numbering::flush() {
  if (maker_.empty()) {
    return;
  }
  const Cohort cohort = hooks_.cohort_of(next() - 1);
  const Rows rows = maker_.finish(cohort, false);
  BatchDecisions decisions = std::exchange(decisions_, {});
  decisions_.entries.reserve(rows.size());
  hooks_.on_batch(rows, std::move(decisions));
}

}  // namespace pluck
