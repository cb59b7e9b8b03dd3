#include "builder/stored_parts.h"

namespace pluck {
namespace {

/// What it takes in memory, counted in ranges.
uint64_t weight_of(const StoredPart& part) {
  constexpr uint64_t per_part = 16;
  constexpr uint64_t per_module = 2;
  uint64_t weight = per_part + part.links.ranges.size() + 2 * part.gaps.size();
  for (const ModuleRanges& wanted : part.wanted) {
    weight += per_module + wanted.ranges.size();
  }
  return weight;
}

}  // namespace

StoredPart StoredParts::describe(const Job& job, const Part& part) {
  return {.run = job.run,
          .run_id = job.run_id,
          .wanted = job.wanted,
          .links = part.links - part.deferred,
          .gaps = part.gaps,
          .volume = job.volume};
}

void StoredParts::add(StoredPart part, Instant began) {
  SampleIndex end;
  for (const ModuleRanges& wanted : part.wanted) {
    end = wanted.ranges.empty() ? end : std::max(end, wanted.ranges.back().end);
  }
  if (weight_of(part) > max_stored_parts_weight / 4) {
    return;  // It has so many gaps that it would push out all the others.
  }
  weight_ += weight_of(part);
  entries_.push_back({std::move(part), began, end});
  for (; weight_ > max_stored_parts_weight; entries_.pop_front()) {
    weight_ -= weight_of(entries_.front().part);
  }
}

StoredPartList StoredParts::list(const AskStoredParts& ask, Instant now) const {
  StoredPartList list{ask.epoch};
  uint64_t weight = 0;
  for (const auto& [part, began, end] : entries_) {
    if (end > ask.first_needed && weight + weight_of(part) <= ask.most_weight) {
      weight += weight_of(part);
      list.parts.push_back(part);
      list.parts.back().age = now - began;
    }
  }
  return list;
}

}  // namespace pluck
