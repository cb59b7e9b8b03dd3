#include "trigger/shard/planning/planned_batch.h"

namespace pluck {

PlannedBatch::PlannedBatch(FetchBatch rows, uint64_t round, SharedWindow* window)
    : rows_(std::move(rows)), round_(round), window_(window) {
  constexpr size_t usual_uses = 16;
  PLUCK_CHECK(size() > 0 && size() <= UINT16_MAX);
  states_.reserve(size());
  uses_.reserve(std::min(rows_.modules.size(), usual_uses));
  edges_.reserve(std::min<size_t>(rows_.modules.size(), 3 * size()));
}

void PlannedBatch::compact() {
  FetchBatch rows{rows_.terms};
  std::vector<State> states;
  std::vector<uint32_t> edges;
  std::vector<Use> uses(uses_.size());
  std::vector<uint16_t> new_rows(size());
  for (uint32_t row = 0; row < size(); ++row) {
    if (is_open(row)) {
      new_rows[row] = states.size();
      states.push_back({static_cast<uint32_t>(edges.size()), states_[row].open, states_[row].is_held_up});
      for (const uint32_t use : edges_of(row)) {
        edges.push_back(use);
        uses[use].source = uses_[use].source;
      }
      std::ranges::copy(modules_of(row), std::back_inserter(rows.modules));
      rows.end_row(rows_.rows[row]);
    }
  }
  PLUCK_CHECK(rows.rows.size() + retired_ == size());
  for (uint32_t use = 0; use < uses.size(); ++use) {
    for (const uint16_t row : uses_[use].waiting) {
      uses[use].waiting.push_back(new_rows[row]);
    }
  }
  rows_ = std::move(rows);
  states_ = std::move(states);
  edges_ = std::move(edges);
  uses_ = std::move(uses);
  retired_ = 0;
}

}  // namespace pluck
