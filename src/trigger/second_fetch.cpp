#include "trigger/second_fetch.h"

namespace pluck {
namespace {

/// To compare more would hold up the leader.
constexpr size_t most_gaps = 4096;

/// `gaps` are merged.
bool lies_within(const Gap& gap, const std::vector<Gap>& gaps) {
  const auto end_of = [](const Gap& each) { return std::pair(each.link, each.range.end); };
  SampleIndex reached = gap.range.begin;
  for (auto next = std::ranges::upper_bound(gaps, std::pair(gap.link, reached), {}, end_of);
       reached < gap.range.end && next != gaps.end() && next->link == gap.link &&
       next->range.begin <= reached;
       ++next) {
    reached = next->range.end;
  }
  return reached >= gap.range.end;
}

}  // namespace

SecondFetch::SecondFetch(const TriggerContext& context, Hooks hooks)
    : blobs_(context.blobs), hooks_(std::move(hooks)) {}

Instant SecondFetch::doubted_at(const PackRef& pack) const {
  return std::max(blobs_.doubted_at(pack.blob.first_copy), blobs_.doubted_at(pack.blob.second_copy));
}

Instant SecondFetch::doubted_at(const PackList& list) {
  const auto [known, is_new] = doubts_of_lists_.try_emplace(list, Instant::min());
  if (is_new) {
    for (const PackRef& pack : *list) {
      known->second = std::max(known->second, doubted_at(pack));
    }
  }
  return known->second;
}

bool SecondFetch::is_in_doubt(RecordPacks packs, Instant since) {
  return blobs_.last_doubt() >= since &&
         (std::ranges::any_of(packs.own, [&](const PackRef* pack) { return doubted_at(*pack) >= since; }) ||
          std::ranges::any_of(packs.lists,
                              [&](const ListedPacks& each) { return doubted_at(each.list) >= since; }));
}

void SecondFetch::on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing) {
  if (!first_records_.empty() && is_under_way(trigger.id)) {
    conclude(trigger.id, std::move(first_records_.extract(trigger.id).mapped()), packs, std::move(missing));
  } else if (is_in_doubt(packs, trigger.ripe_at) && missing.size() <= most_gaps && !hooks_.is_room_short()) {
    FirstRecord& first = first_records_[trigger.id];
    for (const PackRef* pack : packs.own) {
      first.packs.push_back(*pack);
    }
    first.lists.assign(packs.lists.begin(), packs.lists.end());
    first.missing = std::move(missing);
    std::erase_if(first.missing, [](const Gap& gap) { return gap.range.empty(); });
    merge_gaps(first.missing);
    hooks_.plan(trigger);
  } else {
    hooks_.record(trigger.id, packs, std::move(missing));
  }
}

void SecondFetch::conclude(TriggerId id, FirstRecord first, RecordPacks packs, std::vector<Gap> missing) {
  if (missing.size() <= most_gaps &&
      std::ranges::all_of(missing, [&](const Gap& gap) { return lies_within(gap, first.missing); })) {
    hooks_.record(id, packs, std::move(missing));
    return;
  }
  std::vector<const PackRef*> own;
  own.reserve(first.packs.size());
  for (const PackRef& pack : first.packs) {
    own.push_back(&pack);
  }
  hooks_.record(id, {own, first.lists}, std::move(first.missing));
}

}  // namespace pluck
