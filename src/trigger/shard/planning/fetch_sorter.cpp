#include "trigger/shard/planning/fetch_sorter.h"

#include <ranges>

#include "core/limit.h"

namespace pluck {
namespace {

/// A batch takes no more rows once it has this many, or this many modules in them.
constexpr Limit most_fetch_rows{"rows of a shard's batch", 1024};
constexpr Limit most_fetch_modules{"modules in a shard's batch", 8192};
/// Triggers with so many different terms may take turns, and still fill their batches.
constexpr size_t open_batches = 8;
constexpr size_t usual_modules_per_row = 2;

/// One that has room for a row. So many more may follow.
FetchBatch& batch_for(const FetchTerms& terms, size_t rows_left, std::vector<FetchBatch>& batches) {
  for (FetchBatch& batch : batches | std::views::reverse | std::views::take(open_batches)) {
    if (batch.terms == terms && batch.rows.size() < most_fetch_rows() &&
        batch.modules.size() < most_fetch_modules()) {
      return batch;
    }
  }
  FetchBatch& batch = batches.emplace_back(terms);
  if (batches.size() == 1) {
    batch.rows.reserve(std::min(rows_left, most_fetch_rows()));
    batch.modules.reserve(usual_modules_per_row * batch.rows.capacity());
  }
  return batch;
}

}  // namespace

FetchSorter::FetchSorter(const Geometry& detector, const ShardBlock& block)
    : detector_(detector), is_own_(detector.modules) {
  for (const ModuleId module : block.modules) {
    is_own_[module.value] = 1;
  }
}

std::vector<FetchBatch> FetchSorter::batches_of(std::span<const FetchOrder> orders) {
  size_t rows_left = 0;
  for (const FetchOrder& order : orders) {
    rows_left += order.rows.size();
  }
  std::vector<FetchBatch> batches;
  for (const FetchOrder& order : orders) {
    FetchTerms terms{.cohort = order.rows.batch().cohort, .only = order.only};
    for (const uint32_t place : order.rows.set()) {
      terms.held = std::chrono::floor<HeldTime>(
          std::clamp<Duration>(order.given_at - order.rows[place].ripe_at, 0s, 1h));
      add(order, place, batch_for(terms, rows_left--, batches));
    }
  }
  return batches;
}

void FetchSorter::add(const FetchOrder& order, uint32_t place, FetchBatch& batch) {
  const TriggerRow& row = order.rows[place];
  uint16_t wanted = 0;
  // Whose module it is cannot be guessed, so each is written, and the next overwrites another shard's.
  own_.resize(std::max(own_.size(), row.modules.size()));
  auto end = own_.begin();
  for (const ModuleId module : row.modules) {
    if (order.only == nullptr || order.only->overlaps(detector_.links_of(module))) {
      ++wanted;
      *end = module;
      end += is_own_[module.value];
    }
  }
  batch.modules.insert(batch.modules.end(), own_.begin(), end);
  batch.end_row({.id = row.id,
                 .samples = row.samples,
                 .all_modules = wanted,
                 .has_share = row.share > 0 || row.overtakes,
                 .place = static_cast<uint8_t>(place),
                 .fetch = order.number});
}

}  // namespace pluck
