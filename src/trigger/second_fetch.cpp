#include "trigger/second_fetch.h"

namespace pluck {
namespace {

/// To compare more would hold up the leader.
constexpr size_t most_gaps = 4096;
constexpr Duration round_interval = 10ms;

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

SecondFetch::SecondFetch(World& world, PackMender& mender, Budget& budget, Hooks hooks)
    : world_(world), mender_(mender), budget_(budget), hooks_(std::move(hooks)) {}

void SecondFetch::on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing) {
  if (!first_records_.empty() && is_under_way(trigger.id)) {
    conclude(trigger.id, std::move(first_records_.extract(trigger.id).mapped()), packs, std::move(missing));
    return;
  }
  if (missing.size() > most_gaps || !mender_.is_in_doubt(packs, trigger.packs_since)) {
    hooks_.record(trigger.id, packs, std::move(missing));
    return;
  }
  std::erase_if(missing, [](const Gap& gap) { return gap.range.empty(); });
  merge_gaps(missing);
  first_records_.emplace(
      trigger.id, FirstRecord{KeptPacks(packs), std::move(missing), trigger.packs_since, world_.now()});
  if (hooks_.is_room_short()) {
    mending_.push_back(trigger.id);
  } else {
    hooks_.plan(trigger.id);
  }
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
      use(id, std::move(first_records_.extract(id).mapped()));
    } else if (verdict == PackMender::Verdict::lost || mender_.is_hopeless(first.made_at)) {
      hooks_.plan(id);
    } else {
      mending_.push_back(id);
    }
  }
  return mending_.empty() ? never : next_round_;
}

void SecondFetch::conclude(TriggerId id, FirstRecord first, RecordPacks packs, std::vector<Gap> missing) {
  if (missing.size() <= most_gaps &&
      std::ranges::all_of(missing, [&](const Gap& gap) { return lies_within(gap, first.missing); })) {
    hooks_.record(id, packs, std::move(missing));
  } else {
    use(id, std::move(first));
  }
}

void SecondFetch::use(TriggerId id, FirstRecord first) {
  std::vector<const PackRef*> own;
  own.reserve(first.packs.own.size());
  for (const PackRef& pack : first.packs.own) {
    own.push_back(&pack);
  }
  hooks_.record(id, {own, first.packs.lists}, std::move(first.missing));
}

}  // namespace pluck
