#include "trigger/sequencer/records/parked_drafts.h"

namespace pluck {

void ParkedDrafts::add(Draft&& draft, Nodes nodes) {
  PLUCK_CHECK(!nodes.awaited.empty());
  const Counts::iterator counted = counts_.try_emplace(std::move(nodes)).first;
  ++counted->second;
  const TriggerId id = draft.rows.front().id;
  rows_ += draft.rows.size();
  const bool is_new = drafts_.emplace(id, Parked{std::move(draft), counted}).second;
  PLUCK_CHECK(is_new);
}

auto ParkedDrafts::drafts_of(const TriggerBatch& batch) const {
  return std::ranges::subrange(drafts_.lower_bound(batch.name()), drafts_.upper_bound(batch.rows.back().id));
}

const Draft* ParkedDrafts::find(const TriggerBatch& batch, uint32_t place) const {
  for (const auto& [first, parked] : drafts_of(batch)) {
    if (parked.draft.rows.set().contains(place)) {
      return &parked.draft;
    }
  }
  return nullptr;
}

RowSet ParkedDrafts::rows_awaiting(const TriggerBatch& batch, const RangeSet<LinkId>& links) const {
  RowSet rows;
  for (const auto& [first, parked] : drafts_of(batch)) {
    rows |= *parked.draft.links == links ? parked.draft.rows.set() : RowSet();
  }
  return rows;
}

std::set<uint32_t> ParkedDrafts::awaited() const {
  std::set<uint32_t> all;
  for (const auto& [nodes, count] : counts_) {
    all.insert(nodes.awaited.begin(), nodes.awaited.end());
  }
  return all;
}

bool ParkedDrafts::review() {
  const auto has_one_back = [this](const Counts::value_type& entry) {
    return !std::ranges::all_of(entry.first.blamed,
                                std::bind_front(&ReadoutWatch::is_unreachable, &readouts_));
  };
  if (excluded_ != log_.state().excluded || write_offs_ != promises_.write_offs() ||
      (!due_from_ && std::ranges::any_of(counts_, has_one_back))) {
    excluded_ = log_.state().excluded;
    write_offs_ = promises_.write_offs();
    due_from_ = TriggerId{};
  }
  return due_from_.has_value();
}

std::optional<Draft> ParkedDrafts::take_due() {
  const auto next = due_from_ ? drafts_.lower_bound(*due_from_) : drafts_.end();
  if (next == drafts_.end()) {
    due_from_.reset();
    return std::nullopt;
  }
  due_from_ = next->first + 1;
  Parked parked = std::move(drafts_.extract(next).mapped());
  rows_ -= parked.draft.rows.size();
  if (--parked.nodes->second == 0) {
    counts_.erase(parked.nodes);
  }
  return std::move(parked.draft);
}

}  // namespace pluck
