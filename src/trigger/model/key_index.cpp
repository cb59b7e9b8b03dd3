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
/// 300 MB, or all of the usual retention at 700 kHz. One retry without an entry costs two pages of the log.
constexpr Limit most_entries{"entries of saved keys", 1U << 23};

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

KeyIndex::Entry* KeyIndex::Slice::find(DecisionId::Hash hash) {
  const auto place = places.find(trace_of(hash));
  if (place == places.end()) {
    return nullptr;
  }
  if (place->second >= first_place && entries[place->second - first_place].first == hash) {
    return &entries[place->second - first_place].second;
  }
  const auto twin = twins.find(hash);
  return twin == twins.end() ? nullptr : &twin->second;
}

bool KeyIndex::Slice::add_first(DecisionId::Hash hash, Entry entry) {
  if (!places.try_emplace(trace_of(hash), first_place + entries.size()).second) {
    return false;
  }
  entries.emplace_back(hash, entry);
  return true;
}

void KeyIndex::Slice::drop_entries() {
  first_place += std::exchange(entries, {}).size();
  decltype(twins)().swap(twins);
}

size_t KeyIndex::usual_room() {
  return most_entries();
}

KeyIndex::Slice* KeyIndex::find_slice(DetectorTime t) {
  Shortcut& shortcut = shortcut_to(slice_of(t));
  if (shortcut.first != slice_of(t) || shortcut.second == nullptr) [[unlikely]] {
    const auto found = slices_.find(slice_of(t));
    if (found == slices_.end()) {
      return nullptr;
    }
    shortcut = {found->first, &found->second};
  }
  return shortcut.second;
}

KeyIndex::Slice& KeyIndex::open_slice(DetectorTime t) {
  if (Slice* known = find_slice(t)) [[likely]] {
    return *known;
  }
  const auto before = slices_.find(slice_of(t) - 1);
  const size_t expected = before == slices_.end() ? 0 : before->second.entries.size();
  Slice& slice = slices_[slice_of(t)];
  slice.places.reserve(expected);
  slice.entries.reserve(expected + expected / 8);
  now_ = now_.value_or(t);
  slice.born = elapsed_ + (std::clamp(t, *now_, *now_ + max_lead) - *now_);
  return slice;
}

const KeyIndex::Entry* KeyIndex::find(const DecisionId& id) {
  Slice* slice = find_slice(id.t);
  return slice == nullptr ? nullptr : slice->find(id.hash);
}

bool KeyIndex::rules_out(const DecisionId& id) {
  const Slice* slice = find_slice(id.t);
  if (slice != nullptr) {
    const auto place = slice->places.find(trace_of(id.hash));
    if (place != slice->places.end() && place->second < slice->first_place) {
      return false;
    }
  }
  return !is_doubted(id.t);
}

/// A flood calls this nine times for each decision that is accepted.
[[gnu::flatten]] bool KeyIndex::is_surely_new(DetectorTime t, uint32_t trace) {
  const Slice* slice = find_slice(t);
  return (slice == nullptr || !slice->places.contains(trace)) && !is_doubted(t);
}

void KeyIndex::prefetch(const DecisionId& id) {
  if (const auto [number, slice] = shortcut_to(slice_of(id.t));
      number == slice_of(id.t) && slice != nullptr) {
    slice->places.prefetch(trace_of(id.hash));
  }
}

void KeyIndex::add(const DecisionId& id, TriggerId trigger, uint64_t fingerprint) {
  Slice& slice = open_slice(id.t);
  if (const Entry entry{trigger, fingerprint >> 1}; !slice.add_first(id.hash, entry)) {
    PLUCK_CHECK(slice.find(id.hash) == nullptr);
    slice.twins.emplace(id.hash, entry);
  }
  ++slice.unsaved;
  ++entries_;
}

[[gnu::flatten]] bool KeyIndex::add_if_surely_new(const DecisionId& id, TriggerId trigger,
                                                  uint64_t fingerprint) {
  if (is_doubted(id.t)) {
    return false;
  }
  Slice& slice = open_slice(id.t);
  const bool is_new = slice.add_first(id.hash, {trigger, fingerprint >> 1});
  slice.unsaved += is_new ? 1 : 0;
  entries_ += is_new ? 1 : 0;
  return is_new;
}

void KeyIndex::mark_saved(const DecisionId& id, bool complete) {
  Slice& slice = *find_slice(id.t);
  --slice.unsaved;
  if (!complete) {
    Entry* entry = slice.find(id.hash);
    PLUCK_CHECK(entry != nullptr);
    entry->incomplete = 1;
  }
}

void KeyIndex::give_up(const DecisionId& id) {
  Slice& slice = *find_slice(id.t);
  --slice.unsaved;
  entries_ -= slice.size();
  const uint32_t place = std::exchange(slice.places.at(trace_of(id.hash)), Slice::no_place);
  if (place >= slice.first_place) {
    slice.twins.insert(slice.entries[place - slice.first_place]);
  }
  slice.twins.erase(id.hash);
  entries_ += slice.size();
}

void KeyIndex::forget(DetectorTime now, Duration retention, size_t room) {
  const DetectorTime before = std::exchange(now_, now).value_or(now);
  elapsed_ += std::clamp(now, before, before + 2 * retention) - before;
  auto next = slices_.lower_bound(sweep_from_);
  for (Budget budget; next != slices_.end() && !budget.is_spent();) {
    const auto place = next++;
    Slice& slice = place->second;
    budget.spend(4);
    const Duration age = elapsed_ - slice.born;
    if (slice.unsaved == 0 && age > retention) {
      doubted_.add(times_of(place->first));
      shortcut_to(place->first) = {};
      entries_ -= slice.size();
      slices_.erase(place);
    } else if (slice.unsaved == 0 && age > retention / 4 && entries_ > room) {
      entries_ -= slice.size();
      slice.drop_entries();
    }
  }
  sweep_from_ = next == slices_.end() ? INT64_MIN : next->first;
  if (doubted_.ranges.size() > most_doubted_ranges()) {
    doubted_.coarsen(most_doubted_ranges() / 2);
  }
}

}  // namespace pluck
