#include "trigger/model/key_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/limit.h"
#include "trigger/model/budget.h"

namespace pluck {
namespace {

/// Slices of about 17 ms.
constexpr int slice_bits = 24;
constexpr Limit most_doubted_ranges{"doubted ranges of keys", 256, 2};

int64_t slice_of(DetectorTime t) {
  return nanoseconds(t) >> slice_bits;
}

TimeRange times_of(int64_t slice) {
  return {detector_time(slice << slice_bits), detector_time((slice + 1) << slice_bits)};
}

uint64_t hash_of(const void* data, size_t size, uint64_t so_far) {
  return XXH3_64bits_withSeed(data, size, so_far);
}

uint64_t hash_of(std::initializer_list<int64_t> numbers, uint64_t so_far) {
  return hash_of(numbers.begin(), numbers.size() * sizeof(int64_t), so_far);
}

struct SelectorHash {
  uint64_t so_far;

  uint64_t operator()(const ListedModules& listed) const {
    const ModuleList modules = sorted_once_each(listed.modules);
    return hash_of(modules.data(), modules.size() * sizeof(ModuleId), so_far);
  }
  uint64_t operator()(AllModules /*all*/) const { return so_far; }
  uint64_t operator()(RandomModules random) const { return hash_of({random.count}, so_far); }
  uint64_t operator()(SequentialModules sequential) const { return hash_of({sequential.count}, so_far); }
  uint64_t operator()(const ActiveModules& active) const {
    uint64_t in_any_order = 0;
    for (const Hit& hit : active.hits) {
      in_any_order += hash_of({hit.link.value, nanoseconds(hit.t), hit.charge}, 0);
    }
    return hash_of({static_cast<int64_t>(in_any_order), active.neighbours}, so_far);
  }
};

}  // namespace

uint64_t fingerprint_of(const Decision& decision) {
  const auto kind = static_cast<int64_t>(decision.selector.index());
  const uint64_t type = hash_of(decision.type.data(), decision.type.size(), 0);
  const uint64_t window =
      hash_of({decision.before.count(), decision.after.count(), decision.dump ? ~kind : kind}, type);
  return std::visit(SelectorHash{window}, decision.selector);
}

KeyIndex::Slice* KeyIndex::find_slice(DetectorTime t) {
  if (!recent_ || recent_->first != slice_of(t)) {
    const auto found = slices_.find(slice_of(t));
    recent_.emplace(slice_of(t), found == slices_.end() ? nullptr : &found->second);
  }
  return recent_->second;
}

const KeyIndex::Entry* KeyIndex::find(const DecisionId& id) {
  const Slice* slice = find_slice(id.t);
  if (slice == nullptr) {
    return nullptr;
  }
  const auto found = slice->entries.find(id.hash);
  return found == slice->entries.end() ? nullptr : &found->second;
}

bool KeyIndex::rules_out(DetectorTime t, uint32_t trace) {
  const Slice* slice = find_slice(t);
  return (doubted_.empty() || t >= doubted_.ranges.back().end || !doubted_.contains(t)) &&
         (slice == nullptr || slice->traces.empty() || !slice->traces.contains(trace));
}

/// A flood calls this nine times for each decision that is accepted.
[[gnu::flatten]] bool KeyIndex::is_surely_new(DetectorTime t, uint32_t trace) {
  const Slice* slice = find_slice(t);
  return (slice == nullptr || !slice->entries.contains(trace)) && rules_out(t, trace);
}

void KeyIndex::prefetch(const DecisionId& id) {
  if (recent_ && recent_->first == slice_of(id.t) && recent_->second != nullptr) {
    recent_->second->entries.prefetch(id.hash);
  }
}

void KeyIndex::add(const DecisionId& id, TriggerId trigger, uint64_t fingerprint) {
  if (find_slice(id.t) == nullptr) {
    const auto before = slices_.find(slice_of(id.t) - 1);
    const size_t expected = before == slices_.end() ? 0 : before->second.entries.size();
    Slice& slice = slices_[slice_of(id.t)];
    slice.entries.reserve(expected);
    now_ = now_.value_or(id.t);
    slice.born = elapsed_ + (std::clamp(id.t, *now_, *now_ + max_lead) - *now_);
    recent_.reset();
  }
  Slice& slice = *find_slice(id.t);
  const bool is_new = slice.entries.emplace(id.hash, Entry{trigger, fingerprint >> 1}).second;
  PLUCK_CHECK(is_new);
  ++slice.unsaved;
  ++added_;
}

void KeyIndex::mark_saved(const DecisionId& id, bool complete) {
  Slice& slice = *find_slice(id.t);
  --slice.unsaved;
  if (!complete) {
    slice.entries.at(id.hash).incomplete = 1;
  }
}

void KeyIndex::give_up(const DecisionId& id) {
  Slice& slice = *find_slice(id.t);
  --slice.unsaved;
  slice.entries.erase(id.hash);
  slice.traces.insert(trace_of(id.hash));
}

void KeyIndex::forget(DetectorTime now, Duration retention) {
  const DetectorTime before = std::exchange(now_, now).value_or(now);
  elapsed_ += std::clamp(now, before, before + 2 * retention) - before;
  recent_.reset();
  auto next = slices_.lower_bound(sweep_from_);
  // It keeps up at any rate, and costs less than the adding did.
  for (Budget budget(Budget::for_a_loop + std::exchange(added_, 0));
       next != slices_.end() && !budget.is_spent();) {
    const auto place = next++;
    Slice& slice = place->second;
    budget.spend(4);
    const Duration age = elapsed_ - slice.born;
    if (slice.unsaved == 0 && age > retention) {
      doubted_.add(times_of(place->first));
      slices_.erase(place);
    } else if (slice.unsaved == 0 && age > retention / 4 && !slice.entries.empty()) {
      budget.spend(slice.entries.size());
      slice.traces.reserve(slice.traces.size() + slice.entries.size());
      for (const auto& [hash, entry] : std::exchange(slice.entries, {})) {
        slice.traces.insert(trace_of(hash));
      }
    }
  }
  sweep_from_ = next == slices_.end() ? INT64_MIN : next->first;
  if (doubted_.ranges.size() > most_doubted_ranges()) {
    doubted_.coarsen(most_doubted_ranges() / 2);
  }
}

}  // namespace pluck
