#include "trigger/second_fetch.h"

#include "trigger/planning/task_gaps.h"

namespace pluck {
namespace {

/// To compare more holds up the leader, so such a record is planned again only as a last resort.
constexpr size_t most_gaps = 4096;
constexpr Duration round_interval = 10ms;

int64_t samples_in(const std::vector<Gap>& gaps) {
  int64_t samples = 0;
  for (const Gap& gap : gaps) {
    samples += gap.range.empty() ? 0 : gap.range.size();
  }
  return samples;
}

/// What neither attempt got. Both are merged. The first reason stands, unless it blames a node, which may
/// have answered since.
std::vector<Gap> missing_in_both(const std::vector<Gap>& first, const std::vector<Gap>& second) {
  std::vector<Gap> missing;
  for (const Gap& gap : first) {
    const size_t known = missing.size();
    add_gaps(second, {gap.link, gap.link + 1}, gap.range, missing);
    for (Gap& added : std::span(missing).subspan(known)) {
      added.reason = gap.reason == GapReason::readout_unreachable ? added.reason : gap.reason;
    }
  }
  return missing;
}

}  // namespace

SecondFetch::SecondFetch(World& world, PackMender& mender, Budget& budget, Hooks hooks)
    : world_(world), mender_(mender), budget_(budget), hooks_(std::move(hooks)) {}

void SecondFetch::on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing) {
  if (!first_records_.empty() && is_under_way(trigger.id)) {
    conclude(trigger.id, std::move(first_records_.extract(trigger.id).mapped()), packs, std::move(missing));
    return;
  }
  if (!mender_.is_in_doubt(packs, trigger.packs_since)) {
    hooks_.record(trigger.id, packs, std::move(missing));
    return;
  }
  const bool is_long = missing.size() > most_gaps;
  first_records_.emplace(
      trigger.id, FirstRecord{KeptPacks(packs), std::move(missing), trigger.packs_since, world_.now()});
  if (is_long || hooks_.is_room_short()) {
    mending_.push_back(trigger.id);
  } else {
    plan_again(trigger.id);
  }
}

void SecondFetch::plan_again(TriggerId id) {
  std::vector<Gap>& missing = first_records_.at(id).missing;
  std::erase_if(missing, [](const Gap& gap) { return gap.range.empty(); });
  merge_gaps(missing);
  hooks_.plan(id);
}

Instant SecondFetch::step() {
  if (left_in_round_ == 0 && world_.now() >= next_round_ && !mending_.empty()) {
    left_in_round_ = mending_.size();
    next_round_ = world_.now() + round_interval;
  }
  for (; left_in_round_ > 0 && !budget_.is_spent(); --left_in_round_) {
    const TriggerId id = mending_.front();
    mending_.pop_front();
    const FirstRecord& first = first_records_.at(id);
    budget_.spend_on_trigger(first.missing.size());
    const PackMender::Verdict verdict = mender_.judge(first.packs, run_of(id), first.packs_since);
    if (verdict == PackMender::Verdict::two_copies) {
      FirstRecord mended = std::move(first_records_.extract(id).mapped());
      hooks_.record_mended(id, {pointers_to(mended.packs.own), mended.packs.lists},
                           std::move(mended.missing));
    } else if (verdict == PackMender::Verdict::lost || mender_.is_hopeless(first.made_at)) {
      plan_again(id);
    } else {
      mending_.push_back(id);
    }
  }
  return mending_.empty() ? never : next_round_;
}

void SecondFetch::conclude(TriggerId id, FirstRecord first, RecordPacks packs, std::vector<Gap> missing) {
  // So that many gaps cost little, only those are sorted whose links have some in the first record too.
  const int64_t lacked_by_second = samples_in(missing);
  std::vector<Gap> comparable;
  std::ranges::copy_if(missing, std::back_inserter(comparable), [&](const Gap& gap) {
    return !gap.range.empty() && std::ranges::binary_search(first.missing, gap.link, {}, &Gap::link);
  });
  const bool has_no_others = samples_in(comparable) == lacked_by_second;
  merge_gaps(comparable);
  std::vector<Gap> in_both = missing_in_both(first.missing, comparable);
  const int64_t lacked_by_both = samples_in(in_both);
  if (has_no_others && samples_in(comparable) == lacked_by_both) {
    hooks_.record(id, packs, std::move(in_both));
    return;
  }
  std::vector<const PackRef*> own = pointers_to(first.packs.own);
  // Even if the second has nothing more, it may have the only copy of what was in a lost pack.
  own.insert(own.end(), packs.own.begin(), packs.own.end());
  first.packs.lists.insert(first.packs.lists.end(), packs.lists.begin(), packs.lists.end());
  hooks_.record(id, {own, first.packs.lists}, std::move(in_both));
}

}  // namespace pluck
