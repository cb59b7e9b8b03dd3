#pragma once

#include <map>

#include "format/dump_manifest.h"

namespace pluck {

/// Some samples of each of some links.
class SamplesByLink {
 public:
  SamplesByLink() = default;
  explicit SamplesByLink(std::span<const LinkStretch> stretches);

  void add(LinkId link, SampleRange range);
  void add(const LinkStretch& stretch);
  void remove(const LinkStretch& stretch);

  bool empty() const { return sets_.empty(); }
  uint64_t samples() const;
  /// No set is empty.
  const std::map<LinkId, SampleSet>& sets() const { return sets_; }
  /// One for each range that some link has.
  std::vector<LinkStretch> stretches() const;

  friend SamplesByLink operator-(const SamplesByLink& all, const SamplesByLink& removed);
  friend bool operator==(const SamplesByLink&, const SamplesByLink&) = default;

 private:
  std::map<LinkId, SampleSet> sets_;
};

template <class Visit>
void for_each_link(const LinkStretch& stretch, Visit visit) {
  for (const LinkRange links : stretch.links.ranges) {
    for (LinkId link = links.begin; link < links.end; ++link) {
      visit(link);
    }
  }
}

}  // namespace pluck
