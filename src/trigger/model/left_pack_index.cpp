#include "trigger/model/left_pack_index.h"

#include "core/limit.h"

namespace pluck {
namespace {

/// A reader fetches the index of each. Packs that small take less room as one than they have taken.
constexpr Limit most_packs_for_a_job{"packs that a job takes over", 1024};

SampleSet as_set(std::vector<SampleRange> ranges) {
  std::ranges::sort(ranges);
  SampleSet set;
  for (const SampleRange range : ranges) {
    set.add(range);
  }
  return set;
}

}  // namespace

void LeftPackIndex::add(StoredPart stored, SampleRange possible) {
  const auto place = static_cast<uint32_t>(parts_.size());
  StoredPart& part = parts_.emplace_back(std::move(stored));
  merge_gaps(part.gaps);
  for (const auto& [id, ranges] : std::exchange(part.wanted, {})) {
    for (const SampleRange range : ranges) {
      if (!range.empty() && (range & possible) == range) {
        Module& module = modules_[id];
        module.stretches.emplace(range.begin, Stretch{range.end, place});
        module.longest = std::max(module.longest, range.size());
      }
    }
  }
}

std::map<uint32_t, SampleSet> LeftPackIndex::parts_with(ModuleId module, const SampleSet& wanted) const {
  std::map<uint32_t, SampleSet> parts;
  const auto found = modules_.find(module);
  if (found == modules_.end()) {
    return parts;
  }
  const auto& [stretches, longest] = found->second;
  // Each stretch is looked at once, since both ascend.
  auto next = stretches.begin();
  for (const SampleRange range : wanted.ranges) {
    if (next != stretches.end() && next->first < range.begin - longest) {
      next = stretches.lower_bound(range.begin - longest);
    }
    for (; next != stretches.end() && next->first < range.end; ++next) {
      if (const SampleRange stretch{next->first, next->second.end}; wanted.overlaps(stretch)) {
        parts[next->second.part].add(stretch);
      }
    }
  }
  return parts;
}

bool LeftPackIndex::strike_out(const StoredPart& part, const SampleSet& ranges, Lacking& lacking) {
  bool had_any = false;
  for (auto& [link, samples] : lacking) {
    if (!part.links.contains(link)) {
      continue;
    }
    SampleSet gaps;
    for (const Gap& gap : std::ranges::equal_range(part.gaps, link, {}, &Gap::link)) {
      gaps.add(gap.range);
    }
    for (const SampleRange stored : (ranges - gaps).ranges) {
      had_any = had_any || samples.overlaps(stored);
      samples.remove(stored);
    }
  }
  return had_any;
}

void LeftPackIndex::strike_out_gaps(const std::map<uint32_t, SampleSet>& parts, Lacking& lacking,
                                    std::vector<Gap>& gaps) const {
  for (auto& [link, samples] : lacking) {
    if (samples.empty()) {
      continue;
    }
    std::vector<SampleRange> unsent;
    for (const auto& [place, ranges] : parts) {
      if (!parts_[place].links.contains(link)) {
        continue;
      }
      for (const Gap& gap : std::ranges::equal_range(parts_[place].gaps, link, {}, &Gap::link)) {
        if (gap.reason == GapReason::link_gap && ranges.overlaps(gap.range)) {
          unsent.push_back(gap.range);
        }
      }
    }
    if ((samples - as_set(std::move(unsent))).empty()) {
      for (const SampleRange range : std::exchange(samples, {}).ranges) {
        gaps.push_back({link, range, GapReason::link_gap});
      }
    }
  }
}

/// A job asks for the same ranges on all of a module's links, so it may still ask for some that a pack has.
std::optional<LeftPackIndex::Taken> LeftPackIndex::take_from(Job& job, const LogState& log) const {
  // The lost end of a log may have released the run.
  if (modules_.empty() || log.cut_short.contains(job.run)) {
    return std::nullopt;
  }
  const RunId run_id = log.lineage.id_of(job.run);
  TakenPacks taken;
  std::map<uint32_t, uint32_t> places_in_taken;
  std::vector<Gap> gaps;
  std::vector<ModuleRanges> still_wanted;
  RangeSet<LinkId> lacking_links;
  for (const auto& [module, ranges] : job.wanted) {
    const SampleSet wanted = as_set(ranges);
    const LinkRange links = detector_.links_of(module);
    Lacking lacking;
    Lacking excluded;  // No pack speaks for these.
    for (LinkId link = links.begin; link < links.end; ++link) {
      if (job.only.empty() || job.only.contains(link)) {
        (log.excluded.contains(link) ? excluded : lacking)[link] = wanted;
      }
    }
    std::map<uint32_t, SampleSet> parts = parts_with(module, wanted);
    std::erase_if(parts, [&](const auto& entry) {
      const StoredPart& part = parts_[entry.first];
      return part.run != job.run || part.run_id != run_id || part.volume != job.volume;
    });
    bool has_taken_all = true;
    for (const auto& [place, stored] : parts) {
      const StoredPart& part = parts_[place];
      const bool fits = taken.packs.size() < most_packs_for_a_job() || places_in_taken.contains(place);
      has_taken_all = has_taken_all && fits;
      if (fits && strike_out(part, stored, lacking)) {
        const auto [entry, is_new] = places_in_taken.try_emplace(place, taken.packs.size());
        if (is_new) {
          taken.packs.push_back(part.pack);
        }
        taken.uses.push_back({module, entry->second});
      }
    }
    // One pack may have samples that another lacks, as when a readout node lost its rings between them.
    if (has_taken_all) {
      strike_out_gaps(parts, lacking, gaps);
    }
    lacking.merge(excluded);
    SampleSet rest;
    for (const auto& [link, samples] : lacking) {
      if (!samples.empty()) {
        lacking_links.add({link, link + 1});
        rest.add(samples);
      }
    }
    if (!rest.empty()) {
      still_wanted.push_back({module, std::move(rest.ranges)});
    }
  }
  if (taken.packs.empty()) {
    return std::nullopt;
  }
  job.wanted = std::move(still_wanted);
  job.only = std::move(lacking_links);
  PLUCK_CHECK(std::ranges::is_sorted(taken.uses, {}, &TakenPacks::Use::module));
  return Taken{std::move(taken), std::move(gaps)};
}

}  // namespace pluck
