#include "trigger/model/findings.h"

#include <algorithm>

namespace pluck {

RowSet Findings::lacking() const {
  RowSet rows;
  for (const RowGaps& row : gaps) {
    rows.add(row.place);
  }
  return rows;
}

size_t Findings::gap_count() const {
  size_t count = 0;
  for (const RowGaps& row : gaps) {
    count += row.missing.size();
  }
  return count;
}

void Findings::add_gaps(uint32_t place, std::vector<Gap> missing) {
  if (missing.empty()) {
    return;
  }
  const auto known = std::ranges::find(gaps, place, &RowGaps::place);
  if (known == gaps.end()) {
    gaps.push_back({place, std::move(missing)});
    return;
  }
  // One of the two may have millions.
  if (missing.size() > known->missing.size()) {
    std::swap(missing, known->missing);
  }
  known->missing.insert(known->missing.end(), missing.begin(), missing.end());
}

std::vector<Gap> Findings::take_gaps(uint32_t place) {
  const auto found = std::ranges::find(gaps, place, &RowGaps::place);
  if (found == gaps.end()) {
    return {};
  }
  std::vector<Gap> missing = std::move(found->missing);
  gaps.erase(found);
  return missing;
}

void Findings::add(Findings&& more) {
  if (uses.empty()) {
    uses = std::move(more.uses);
  } else {
    std::ranges::move(more.uses, std::back_inserter(uses));
  }
  for (RowGaps& row : more.gaps) {
    add_gaps(row.place, std::move(row.missing));
  }
}

Findings Findings::copy(RowSet rows) const {
  Findings part;
  for (const PackUse& use : uses) {
    if (use.rows.overlaps(rows)) {
      part.uses.emplace_back(use).rows &= rows;
    }
  }
  std::ranges::copy_if(gaps, std::back_inserter(part.gaps),
                       [rows](const RowGaps& row) { return rows.contains(row.place); });
  return part;
}

Findings Findings::take(RowSet rows) {
  Findings part;
  part.uses.reserve(
      std::ranges::count_if(uses, [rows](const PackUse& use) { return use.rows.overlaps(rows); }));
  for (PackUse& use : uses) {
    if (const RowSet taken = use.rows & rows; !taken.empty()) {
      use.rows -= taken;
      part.uses.push_back({use.rows.empty() ? std::move(use.list) : use.list, use.count, use.listed, taken});
    }
  }
  std::erase_if(uses, [](const PackUse& use) { return use.rows.empty(); });
  for (RowGaps& row : gaps) {
    if (rows.contains(row.place)) {
      part.gaps.push_back({row.place, std::exchange(row.missing, {})});
    }
  }
  drop_empty_entries();
  return part;
}

void Findings::drop_empty_entries() {
  std::erase_if(gaps, [](const RowGaps& row) { return row.missing.empty(); });
}

}  // namespace pluck
