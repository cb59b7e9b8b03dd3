#include "trigger/shard/dispatch/relief.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace pluck {
namespace {

/// Six late parts in a row reach the limit, and so does a third of all parts in the long run.
constexpr double parts_in_average = 16;
constexpr double most_late_share = 0.3;
constexpr size_t builders_per_relieved = 5;
constexpr Duration shortest_spell = 2s;
constexpr Duration longest_spell = 32s;
constexpr int relapse_factor = 4;

}  // namespace

void Relief::count_batch(const ReadoutGroup& group, std::span<const Part> parts, Instant now) {
  const auto is_relieved = [this](uint32_t builder) { return relieved_.contains(builder); };
  for (const Part& part : parts) {
    // Others would do no better with the links of a readout node that is out.
    if (part.builder >= builders_.size() || !part.deferred.empty() || is_relieved(part.builder)) {
      continue;
    }
    double& share = builders_[part.builder].late_share;
    share += ((part.was_late ? 1 : 0) - share) / parts_in_average;
    if (share > most_late_share &&
        std::ranges::count_if(group.builders, is_relieved) * builders_per_relieved < group.builders.size()) {
      relieve(part.builder, now);
    }
  }
}

void Relief::relieve(uint32_t index, Instant now) {
  Builder& builder = builders_[index];
  const bool has_relapsed = now < builder.relieved_until + builder.spell;
  const Duration spell =
      has_relapsed ? std::min(relapse_factor * builder.spell, longest_spell) : shortest_spell;
  builder = {.spell = spell, .relieved_until = now + spell};
  relieved_.add({index, index + 1});
  spdlog::info("builder-{} is slow, so others make its parts for {} s", index, spell / 1s);
}

void Relief::review(Instant now) {
  for (const Range<uint32_t> range : std::exchange(relieved_, {}).ranges) {
    for (uint32_t index = range.begin; index < range.end; ++index) {
      if (now < builders_[index].relieved_until) {
        relieved_.add({index, index + 1});
      }
    }
  }
}

}  // namespace pluck
