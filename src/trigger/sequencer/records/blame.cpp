#include "trigger/sequencer/records/blame.h"

namespace pluck {
namespace {

constexpr size_t most_remembered_sets = 256;

void add(uint32_t node, ReadoutList& nodes) {
  if (const auto place = std::ranges::lower_bound(nodes, node); place == nodes.end() || *place != node) {
    nodes.insert(place, node);
  }
}

}  // namespace

Blame Blames::of(TriggerId id, const std::vector<Gap>& missing) const {
  const size_t readouts = readouts_.modules().readouts().size();
  Blame blame;
  uint32_t last = UINT32_MAX;
  bool may_owe = false;
  for (const Gap& gap : missing) {
    if (gap.reason != GapReason::readout_unreachable || gap.range.empty()) {
      continue;
    }
    const uint32_t node = deal(gap.link, config_.detector, config_.layout, readouts);
    if (std::exchange(last, node) != node) {
      add(node, blame.blamed);
      if (!readouts_.is_unreachable(node)) {
        add(node, blame.back);
      }
      may_owe = promises_.is_promised(node, id);
    }
    if (may_owe && !log_.excluded.contains(gap.link)) {
      add(node, blame.owing);
      may_owe = false;
    }
  }
  return blame;
}

std::vector<Blame> Blames::of(const Rows& rows, const Findings& found) const {
  std::vector<Blame> blames;
  for (const auto& [place, missing] : found.gaps) {
    Blame own = of(rows[place].id, missing);
    if (own.blamed.empty()) {
      continue;
    }
    const auto same = std::ranges::find_if(
        blames, [&](const Blame& other) { return other.blamed == own.blamed && other.owing == own.owing; });
    (same == blames.end() ? blames.emplace_back(std::move(own)) : *same).rows.add(place);
  }
  return blames;
}

SharedLinks Blames::links_of(const ReadoutList& nodes) {
  if (links_by_nodes_.size() > most_remembered_sets) {
    links_by_nodes_.clear();
  }
  SharedLinks& links = links_by_nodes_[nodes];
  if (links == nullptr) {
    links = std::make_shared<const RangeSet<LinkId>>(
        readouts_.links_of([&](uint32_t node) { return std::ranges::binary_search(nodes, node); }));
  }
  return links;
}

}  // namespace pluck
