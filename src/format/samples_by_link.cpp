#include "format/samples_by_link.h"

namespace pluck {

SamplesByLink::SamplesByLink(std::span<const LinkStretch> stretches) {
  for (const LinkStretch& stretch : stretches) {
    add(stretch);
  }
}

void SamplesByLink::add(LinkId link, SampleRange range) {
  if (!range.empty()) {
    sets_[link].add(range);
  }
}

void SamplesByLink::add(const LinkStretch& stretch) {
  for_each_link(stretch, [&](LinkId link) { add(link, stretch.range); });
}

void SamplesByLink::remove(const LinkStretch& stretch) {
  for_each_link(stretch, [&](LinkId link) {
    if (const auto found = sets_.find(link); found != sets_.end()) {
      found->second.remove(stretch.range);
      if (found->second.empty()) {
        sets_.erase(found);
      }
    }
  });
}

uint64_t SamplesByLink::samples() const {
  uint64_t count = 0;
  for (const auto& [link, set] : sets_) {
    count += length_of(set);
  }
  return count;
}

std::vector<LinkStretch> SamplesByLink::stretches() const {
  std::map<SampleRange, RangeSet<LinkId>> links_by_range;
  for (const auto& [link, set] : sets_) {
    for (const SampleRange range : set.ranges) {
      links_by_range[range].add({link, link + 1});
    }
  }
  std::vector<LinkStretch> all;
  all.reserve(links_by_range.size());
  for (auto& [range, links] : links_by_range) {
    all.push_back({std::move(links), range});
  }
  return all;
}

SamplesByLink operator-(const SamplesByLink& all, const SamplesByLink& removed) {
  SamplesByLink left;
  for (const auto& [link, set] : all.sets_) {
    const auto found = removed.sets_.find(link);
    if (SampleSet rest = found == removed.sets_.end() ? set : set - found->second; !rest.empty()) {
      left.sets_.emplace_hint(left.sets_.end(), link, std::move(rest));
    }
  }
  return left;
}

}  // namespace pluck
