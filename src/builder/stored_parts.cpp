#include "builder/stored_parts.h"

namespace pluck {

StoredParts::Description StoredParts::describe(const Job& job, const Part& part) {
  constexpr uint64_t weight_per_part = 16;
  constexpr uint64_t weight_per_module = 2;
  Description described{{.run = job.run,
                         .run_id = job.run_id,
                         .links = part.links - part.deferred,
                         .gaps = part.gaps,
                         .volume = job.volume},
                        encode(job.wanted, newest_version)};
  described.weight = weight_per_part + described.links.ranges.size() + 2 * part.gaps.size();
  for (const ModuleRanges& wanted : job.wanted) {
    described.weight += weight_per_module + wanted.ranges.size();
    described.end = wanted.ranges.empty() ? described.end : std::max(described.end, wanted.ranges.back().end);
  }
  return described;
}

void StoredParts::add(Description part, Instant began) {
  if (part.weight > max_stored_parts_weight / 4) {
    return;  // It has so many gaps that it would push out all the others.
  }
  weight_ += part.weight;
  entries_.push_back({std::move(part), began});
  for (; weight_ > max_stored_parts_weight; entries_.pop_front()) {
    weight_ -= entries_.front().part.weight;
  }
}

StoredPartList StoredParts::list(const AskStoredParts& ask, Instant now) const {
  StoredPartList list{ask.epoch};
  uint64_t weight = 0;
  for (const auto& [part, began] : entries_) {
    if (part.end > ask.first_needed && weight + part.weight <= ask.most_weight) {
      weight += part.weight;
      list.parts.push_back(static_cast<const StoredPart&>(part));
      list.parts.back().wanted = decode<std::vector<ModuleRanges>>(part.encoded_wanted.view()).value();
      list.parts.back().age = now - began;
    }
  }
  return list;
}

}  // namespace pluck
