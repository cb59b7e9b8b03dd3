#include "trigger/model/rows.h"

#include "core/limit.h"
#include "core/result.h"

namespace pluck {
namespace {

constexpr Limit most_rows{"rows of a batch of triggers", RowSet::capacity};
/// The last row may pass it.
constexpr Limit most_windows{"windows of a batch of triggers", 2048};

}  // namespace

size_t TriggerBatchMaker::row_limit() {
  return most_rows();
}

size_t TriggerBatchMaker::window_limit() {
  return most_windows();
}

Rows TriggerBatchMaker::finish(Cohort cohort, bool is_inherited) {
  PLUCK_CHECK(size_ > 0 && size_ <= RowSet::capacity);
  auto batch = std::make_shared<TriggerBatch>();
  batch->cohort = cohort;
  batch->is_inherited = is_inherited;
  batch->modules = modules_;
  const ModuleId* next = batch->modules.data();
  batch->rows.assign(rows_.begin(), rows_.begin() + std::exchange(size_, 0));
  for (TriggerRow& row : batch->rows) {
    row.modules = {next, row.modules.size()};
    next += row.modules.size();
  }

  modules_.clear();
  return Rows(std::move(batch));
}

}  // namespace pluck
