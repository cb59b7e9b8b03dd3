#include "trigger/shard/dispatch/relief.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace pluck {
namespace {

/// Six late parts in a row reach the limit, and so does a third of all parts in the long run.
constexpr double parts_in_average = 16;
constexpr double most_late_share = 0.3;
constexpr double most_resting_share = 0.4;
/// With more, over half a byte would cross the network for each one kept.
constexpr size_t hosts_per_relieved = 4;
/// A host whose own parts take this long is relieved all the same.
constexpr Duration longest_own_time = 100ms;
/// Pulls that take longer are falling behind.
constexpr Duration longest_pulled_time = 200ms;
constexpr int times_in_average = 8;
/// A spared host takes the place of a relieved one only if it is this much slower.
constexpr double least_lead = 1.25;
/// A part is slow if it takes half again as long as is usual in its batch, and this much more.
constexpr Duration slow_margin = 8ms;
constexpr size_t least_parts_to_compare = 3;
constexpr Duration shortest_spell = 2s;
constexpr Duration longest_spell = 32s;
constexpr int relapse_factor = 4;

/// Others would have waited as long for the links.
Duration own_time(const Part& part) {
  return part.whole_time - part.lag_time;
}

/// A part that is larger than the usual one may take that many times as long.
bool is_slow_beside(const Part& usual, const Part& part) {
  const double times_larger = static_cast<double>(part.pack.blob.size) /
                              static_cast<double>(std::max<uint64_t>(usual.pack.blob.size, 1));
  return seconds(own_time(part) - slow_margin) > 1.5 * std::max(times_larger, 1.0) * seconds(own_time(usual));
}

}  // namespace

void Relief::note_times(const ReadoutGroup& group, const Job& job, std::span<const Part> parts) {
  if (is_bulk(job.job_class)) {
    return;
  }
  for (const Part& part : parts) {
    if (part.builder < builders_.size() && part.deferred.empty()) {
      Builder& builder = builders_[part.builder];
      Duration& time = job.relieved.contains(part.builder) ? builder.pulled_time : builder.own_time;
      time += (own_time(part) - time) / times_in_average;
    }
  }
  if (!resting_.empty()) {
    choose_relieved(group);
  }
}

void Relief::choose_relieved(const ReadoutGroup& group) {
  absl::InlinedVector<std::pair<double, uint32_t>, 8> slow;
  for (const uint32_t index : group.builders) {
    if (resting_.contains(index) && !builders_[index].has_failed) {
      slow.emplace_back(seconds(builders_[index].own_time) * (spared_.contains(index) ? 1 : least_lead),
                        index);
    }
  }
  std::ranges::sort(slow, std::greater{});
  size_t relieved = 0;
  for (const uint32_t index : std::views::values(slow)) {
    const Builder& builder = builders_[index];
    // Builders of version 5 give no times, and know of no spared hosts.
    const bool is_wanted = relieved < std::max<size_t>(1, group.builders.size() / hosts_per_relieved) ||
                           builder.own_time > longest_own_time || builder.own_time == 0ns;
    if (is_wanted && builder.pulled_time <= std::max(builder.own_time, longest_pulled_time)) {
      spared_.remove({index, index + 1});
      ++relieved;
    } else {
      spared_.add({index, index + 1});
    }
  }
}

void Relief::count_batch(const ReadoutGroup& group, JobClass job_class, std::span<const Part> parts,
                         Instant now) {
  absl::InlinedVector<const Part*, 16> judged;
  for (const Part& part : parts) {
    // Others would do no better with the links of a readout node that is out.
    if (part.builder < builders_.size() && part.deferred.empty() && !resting_.contains(part.builder)) {
      judged.push_back(&part);
    }
  }
  // Bulk parts wait for other work on purpose. Builders of version 5 give no times.
  const bool has_standard =
      !is_bulk(job_class) && judged.size() >= least_parts_to_compare && judged.front()->whole_time > 0ns;
  const size_t middle = (judged.size() - 1) / 2;
  if (has_standard) {
    std::ranges::stable_sort(judged, {}, [](const Part* part) { return own_time(*part); });
  }
  // The slowest go first, since few may be relieved.
  for (const Part* part : std::views::reverse(judged)) {
    const bool is_slow = has_standard ? is_slow_beside(*judged[middle], *part) : part->was_late;
    double& share = builders_[part->builder].late_share;
    share += ((is_slow ? 1 : 0) - share) / parts_in_average;
    if (share > most_late_share && has_room(group)) {
      begin_spell(part->builder, now);
      choose_relieved(group);
    }
  }
}

bool Relief::has_room(const ReadoutGroup& group) const {
  const auto count =
      std::ranges::count_if(group.builders, [this](uint32_t builder) { return resting_.contains(builder); });
  return count == 0 ||
         static_cast<double>(count + 1) <= most_resting_share * static_cast<double>(group.builders.size());
}

void Relief::relieve(uint32_t index, Instant now) {
  if (!resting_.contains(index)) {
    begin_spell(index, now);
  }
  builders_[index].has_failed = true;
  spared_.remove({index, index + 1});
}

void Relief::begin_spell(uint32_t index, Instant now) {
  Builder& builder = builders_[index];
  const bool has_relapsed = now < builder.rests_until + builder.spell;
  const Duration spell =
      has_relapsed ? std::min(relapse_factor * builder.spell, longest_spell) : shortest_spell;
  builder = {.spell = spell, .rests_until = now + spell, .own_time = builder.own_time};
  resting_.add({index, index + 1});
  spdlog::info("builder-{} is slow, so others do some of its work for {} s", index, spell / 1s);
}

void Relief::review(Instant now) {
  for (const Range<uint32_t> range : std::exchange(resting_, {}).ranges) {
    for (uint32_t index = range.begin; index < range.end; ++index) {
      if (now < builders_[index].rests_until) {
        resting_.add({index, index + 1});
      } else {
        spared_.remove({index, index + 1});
      }
    }
  }
}

}  // namespace pluck
