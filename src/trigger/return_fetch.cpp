#include "trigger/return_fetch.h"

#include "trigger/planning/task_gaps.h"

namespace pluck {
namespace {

constexpr size_t most_remembered_sets = 256;

std::vector<ListedPacks> as_lists(RecordPacks packs) {
  std::vector<ListedPacks> lists(packs.lists.begin(), packs.lists.end());
  std::vector<PackRef> own;
  own.reserve(packs.own.size());
  for (const PackRef* pack : packs.own) {
    own.push_back(*pack);
  }
  if (const auto count = static_cast<uint32_t>(own.size()); count > 0) {
    lists.push_back({std::make_shared<const std::vector<PackRef>>(std::move(own)), count});
  }
  return lists;
}

/// A sample of the links that were planned again is missing only if neither attempt got it.
std::vector<Gap> missing_after_both(const std::vector<Gap>& first, std::vector<Gap> second,
                                    const RangeSet<LinkId>& planned_again) {
  std::erase_if(second, [](const Gap& gap) { return gap.range.empty(); });
  merge_gaps(second);
  std::vector<Gap> missing;
  for (const Gap& gap : first) {
    if (planned_again.contains(gap.link)) {
      add_gaps(second, {gap.link, gap.link + 1}, gap.range, missing);
    } else {
      missing.push_back(gap);
    }
  }
  return missing;
}

}  // namespace

ReturnFetch::ReturnFetch(const Config& config, const ReadoutWatch& readouts, Hooks hooks)
    : config_(config), readouts_(readouts), hooks_(std::move(hooks)) {}

std::set<uint32_t> ReturnFetch::nodes_back(const std::vector<Gap>& missing) const {
  std::set<uint32_t> nodes;
  for (const Gap& gap : missing) {
    if (gap.reason == GapReason::readout_unreachable && !gap.range.empty()) {
      if (const uint32_t node = config_.readout_of(gap.link); !readouts_.is_given_up(node)) {
        nodes.insert(node);
      }
    }
  }
  return nodes;
}

SharedLinks ReturnFetch::links_of(const std::set<uint32_t>& nodes) {
  if (links_by_nodes_.size() > most_remembered_sets) {
    links_by_nodes_.clear();
  }
  SharedLinks& links = links_by_nodes_[nodes];
  if (links == nullptr) {
    links = std::make_shared<const RangeSet<LinkId>>(
        readouts_.links_of([&](uint32_t node) { return nodes.contains(node); }));
  }
  return links;
}

void ReturnFetch::on_record(TriggerId id, RecordPacks packs, std::vector<Gap> missing) {
  if (put_aside_.empty() || !put_aside_.contains(id)) {
    pass_on_or_put_aside(id, packs, std::move(missing));
    return;
  }
  PutAside first = std::move(put_aside_.extract(id).mapped());
  first.lists.insert(first.lists.end(), packs.lists.begin(), packs.lists.end());
  pass_on_or_put_aside(id, {packs.own, first.lists},
                       missing_after_both(first.missing, std::move(missing), *first.planned_again));
}

void ReturnFetch::pass_on_or_put_aside(TriggerId id, RecordPacks packs, std::vector<Gap> missing) {
  const std::set<uint32_t> nodes = nodes_back(missing);
  if (nodes.empty()) {
    hooks_.record(id, packs, std::move(missing));
    return;
  }
  const SharedLinks links = links_of(nodes);
  put_aside_[id] = {links, as_lists(packs), std::move(missing)};
  hooks_.plan(id, links);
}

}  // namespace pluck
