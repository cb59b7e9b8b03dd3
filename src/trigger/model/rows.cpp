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
  // Nearly all rows have fewer modules than this, and a fixed number of bytes is filled at one go.
  constexpr size_t stride = 16;
  batch->places.resize(modules_.size() + stride);
  uint8_t* places = batch->places.data();
  for (uint8_t place = 0; TriggerRow & row : batch->rows) {
    const size_t count = row.modules.size();
    for (size_t filled = 0; filled < count; filled += stride) {
      std::fill_n(places + filled, stride, place);
    }
    places += count;
    row.modules = {std::exchange(next, next + count), count};
    if (batch->runs.empty() || batch->runs.back().session != row.waiter.session) {
      batch->runs.push_back({row.waiter.session});
    }
    batch->runs.back().rows.add(place++);
  }
  batch->places.resize(modules_.size());

  modules_.clear();
  return Rows(std::move(batch));
}

}  // namespace pluck
