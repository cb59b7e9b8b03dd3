#include "log/damaged_volumes.h"

#include "log/volumes.h"

namespace pluck {
namespace {

constexpr size_t max_suspect_ranges = 256;
constexpr size_t max_ranges_of_the_oldest = 64;
/// It belongs to no run, and its entry stands for those that had to make room.
constexpr VolumeId the_oldest{};

TriggerRange triggers_of(RunNumber run) {
  return {trigger_id(run, 0), trigger_id(run + 1, 0)};
}

size_t count_ranges(std::span<const DamagedVolume> volumes) {
  size_t count = 0;
  for (const DamagedVolume& volume : volumes) {
    count += volume.records.exact.ranges.size() + volume.records.rough.ranges.size();
  }
  return count;
}

void make_room(std::vector<DamagedVolume>& all) {
  while (count_ranges(all) > max_damaged_ranges) {
    if (all.front().volume != the_oldest) {
      all.insert(all.begin(), DamagedVolume{the_oldest});
    }
    RangeSet<TriggerId>& rough = all.front().records.rough;
    rough.add(all.at(1).records.exact);
    rough.add(all.at(1).records.rough);
    rough.coarsen(max_ranges_of_the_oldest);
    all.erase(all.begin() + 1);
  }
}

bool is_of_this_history(const LogState& state, const LostRecords* told) {
  return told != nullptr && !told->triggers.empty() && state.lineage.includes(told->audited);
}

}  // namespace

DamagedRecords as_damaged(RunNumber run, const RangeSet<uint64_t>& numbers) {
  DamagedRecords records;
  for (const auto [begin, end] : (numbers & RangeSet<uint64_t>{{{1, max_trigger_number + 1}}}).ranges) {
    (records.exact.ranges.size() < DamagedRecords::most_exact_ranges ? records.exact : records.rough)
        .add({trigger_id(run, 0) + begin, trigger_id(run, 0) + end});
  }
  records.rough.coarsen(DamagedRecords::most_rough_ranges);
  return records;
}

RangeSet<uint64_t> numbers_in(const RangeSet<TriggerId>& triggers, RunNumber run) {
  const TriggerRange all = triggers_of(run);
  RangeSet<uint64_t> numbers;
  for (const TriggerRange range : triggers.ranges) {
    if (const TriggerRange own = range & all; !own.empty()) {
      numbers.add({own.begin - all.begin, own.end - all.begin});
    }
  }
  return numbers;
}

void note_damaged(LogState& state, Range<VolumeId> volumes, const DamagedRecords& records) {
  if (state.version < decltype(state.volumes.version_6)::added_in) {
    return;
  }
  const RunNumber run = run_of(volumes.begin);
  // They come from a client, so nothing says that they keep to the limits.
  DamagedRecords own = as_damaged(run, numbers_in(records.exact, run));
  own.rough.add(records.rough & RangeSet<TriggerId>{{triggers_of(run)}});
  own.rough.coarsen(DamagedRecords::most_rough_ranges);

  std::vector<DamagedVolume>& all = state.volumes.damaged;
  const auto is_replaced = [&](const DamagedVolume& volume) { return volumes.contains(volume.volume); };
  const auto place = std::ranges::find_if(all, is_replaced) - all.begin();
  std::erase_if(all, is_replaced);
  if (!all.empty() && all.front().volume == the_oldest && volumes == volumes_of(run)) {
    all.front().records.rough.remove(triggers_of(run));
  }
  if (!own.exact.empty() || !own.rough.empty()) {
    all.insert(all.begin() + place, {volumes.begin, std::move(own)});
  }
  make_room(all);
}

bool list_the_same_damage(const VolumeLog& one, const VolumeLog& other) {
  const auto contents = [](const DamagedVolume& each) {
    return std::tie(each.volume, each.records.exact, each.records.rough);
  };
  return std::ranges::equal(one.damaged, other.damaged, {}, contents, contents);
}

DamagedRecords damaged_of(const LogState& state, RunNumber run) {
  const RangeSet<TriggerId> own{{triggers_of(run)}};
  DamagedRecords records;
  for (const DamagedVolume& volume : state.volumes.damaged) {
    records.exact.add(volume.records.exact & own);
    records.rough.add(volume.records.rough & own);
  }
  return records;
}

std::optional<bool> has_lost_samples_since(const LogState& state, const LostRecords* told,
                                           TriggerId trigger) {
  bool is_in_doubt = false;
  for (const DamagedVolume& volume : state.volumes.damaged) {
    if (volume.records.exact.contains(trigger)) {
      return true;
    }
    is_in_doubt = is_in_doubt || volume.records.rough.contains(trigger);
  }
  if (is_of_this_history(state, told) && told->triggers.contains(trigger)) {
    return true;
  }
  // A rough range may span records that the storage nodes still have, and the monitor answers for those.
  return is_in_doubt && (state.released.contains(run_of(trigger)) || !unarchived_volume_of(state, trigger))
             ? std::nullopt
             : std::optional(false);
}

RangeSet<TriggerId> suspects_among(const LogState& state, const LostRecords* told) {
  RangeSet<TriggerId> suspects;
  if (!is_of_this_history(state, told)) {
    return suspects;
  }
  const std::vector<TriggerRange>& ranges = told->triggers.ranges;
  const size_t joined = (ranges.size() + max_suspect_ranges - 1) / max_suspect_ranges;
  for (size_t first = 0; first < ranges.size(); first += joined) {
    suspects.add({ranges[first].begin, ranges[std::min(first + joined, ranges.size()) - 1].end});
  }
  return suspects;
}

}  // namespace pluck
