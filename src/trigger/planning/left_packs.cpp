#include "trigger/planning/left_packs.h"

#include <spdlog/spdlog.h>

#include "trigger/planning/coverage.h"

namespace pluck {
namespace {

/// For a builder to finish the packs that it has in hand, and answer.
constexpr Duration longest_gathering = longest_listing_delay + 100ms;
/// A reader fetches the index of each. Packs that small take less room as one than they have taken.
constexpr size_t most_packs_for_a_job = 1024;
constexpr FormatVersion first_listing_version = 3;

SampleSet as_set(std::vector<SampleRange> ranges) {
  std::ranges::sort(ranges);
  SampleSet set;
  for (const SampleRange range : ranges) {
    set.add(range);
  }
  return set;
}

}  // namespace

LeftPacks::LeftPacks(const TriggerContext& context, const LogWriter& log, const ClaimBook& claims,
                     const ReadoutWatch& readouts)
    : context_(context), log_(log), claims_(claims), readouts_(readouts) {}

std::optional<SampleIndex> LeftPacks::first_needed() const {
  std::optional<SampleIndex> first;
  for (ModuleId module; module.value < context_.config.detector.modules; ++module) {
    if (const std::optional<SampleIndex> own = claims_.first_claimed(module)) {
      first = std::min(*own, first.value_or(*own));
    }
  }
  return first;
}

void LeftPacks::ask() {
  const std::optional<SampleIndex> first = first_needed();
  if (!first) {
    return;
  }
  state_ = State::gathering;
  asked_at_ = context_.world.now();
  const std::span<const Node> builders = context_.builders.nodes();
  const AskStoredParts ask{log_.epoch(), *first, max_stored_parts_weight / builders.size()};
  for (const Node& builder : builders) {
    const Peer peer = peer_of(builder);
    if (context_.world.is_open(peer) && context_.world.version_of(peer) >= first_listing_version) {
      context_.world.send(peer, ask);
      awaited_.insert(builder.index);
    }
  }
}

void LeftPacks::on_list(uint32_t builder, StoredPartList list) {
  if (is_gathering() && list.epoch == log_.epoch() && awaited_.erase(builder) > 0) {
    std::ranges::move(list.parts, std::back_inserter(parts_));
  }
}

bool LeftPacks::has_all_answers() const {
  const auto answers = [this](uint32_t builder) { return context_.builders.has_answered_for(builder, 0ns); };
  const auto is_unheard = [](const ReadoutState& readout) {
    return readout.answers == 0 && !readout.silent_since;
  };
  return std::ranges::none_of(awaited_, answers) &&
         (parts_.empty() || std::ranges::none_of(readouts_.modules().readouts(), is_unheard));
}

void LeftPacks::step() {
  if (state_ == State::none) {
    return;
  }
  const Duration elapsed = context_.world.now() - asked_at_;
  if (is_gathering() && (elapsed >= longest_gathering || has_all_answers())) {
    begin_use();
  }
  // By then every window with samples from before the takeover has been planned. What its tasks have taken
  // is shared for a while longer.
  const Duration sharing = Coverage::length(context_.config);
  const Duration in_use = longest_gathering + sharing + context_.config.longest_lag();
  if (elapsed > in_use + sharing) {
    forget();
  } else if (elapsed > in_use) {
    parts_ = {};
    modules_.clear();
  }
}

/// A timestamp names a sample only if its link has used it once, which only its readout node can tell.
void LeftPacks::begin_use() {
  state_ = State::in_use;
  const RangeSet<LinkId> known_links = readouts_.links_of([this](uint32_t node) {
    const ReadoutState& readout = readouts_.modules().readouts()[node];
    return readout.answers > 0 && readout.last.reuses == 0;
  });
  for (uint32_t place = 0; place < parts_.size(); ++place) {
    index(place, known_links);
  }
  if (!parts_.empty()) {
    spdlog::info("room is short, so records may name {} packs of earlier leaders", parts_.size());
  }
}

void LeftPacks::index(uint32_t place, const RangeSet<LinkId>& known_links) {
  const Config& config = context_.config;
  StoredPart& part = parts_[place];
  if (part.age < 0ns || part.age > std::chrono::years{1}) {
    return;
  }
  part.links = part.links & known_links;
  merge_gaps(part.gaps);
  stored_since_ = std::min(stored_since_, asked_at_ - part.age);
  // A pack that is older than its samples has them from before the clocks were set back.
  const DetectorTime latest = readouts_.detector_now() - part.age + config.buffer;
  const SampleRange possible = config.detector.samples_in({DetectorTime{}, std::max(latest, DetectorTime{})});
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

void LeftPacks::forget() {
  state_ = State::none;
  parts_ = {};
  modules_.clear();
  stored_since_ = never;
}

std::map<uint32_t, SampleSet> LeftPacks::parts_with(ModuleId module, const SampleSet& wanted) const {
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

bool LeftPacks::speaks_for(const StoredPart& part, LinkId link) const {
  return part.links.contains(link) && !log_.state().excluded.contains(link);
}

bool LeftPacks::strike_out(const StoredPart& part, const SampleSet& ranges, Lacking& lacking) const {
  bool had_any = false;
  for (auto& [link, samples] : lacking) {
    if (!speaks_for(part, link)) {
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

void LeftPacks::strike_out_gaps(const std::map<uint32_t, SampleSet>& parts, Lacking& lacking,
                                std::vector<Gap>& gaps) const {
  for (auto& [link, samples] : lacking) {
    if (samples.empty()) {
      continue;
    }
    std::vector<SampleRange> unsent;
    for (const auto& [place, ranges] : parts) {
      if (!speaks_for(parts_[place], link)) {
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
void LeftPacks::take_from(Order& order) {
  // The lost end of a log may have released the run.
  if (modules_.empty() || log_.state().cut_short.contains(order.job.run)) {
    return;
  }
  Job& job = order.job;
  const RunId run_id = log_.state().lineage.id_of(job.run);
  TakenPacks taken;
  std::map<uint32_t, uint32_t> places_in_taken;
  std::vector<Gap> gaps;
  std::vector<ModuleRanges> still_wanted;
  RangeSet<LinkId> lacking_links;
  for (const auto& [module, ranges] : job.wanted) {
    const SampleSet wanted = as_set(ranges);
    const LinkRange links = context_.config.detector.links_of(module);
    Lacking lacking;
    for (LinkId link = links.begin; link < links.end; ++link) {
      if (job.only.empty() || job.only.contains(link)) {
        lacking[link] = wanted;
      }
    }
    std::map<uint32_t, SampleSet> parts = parts_with(module, wanted);
    std::erase_if(parts, [&](const auto& entry) {
      return parts_[entry.first].run != job.run || parts_[entry.first].run_id != run_id;
    });
    bool has_taken_all = true;
    for (const auto& [place, stored] : parts) {
      const StoredPart& part = parts_[place];
      const bool fits = taken.packs.size() < most_packs_for_a_job || places_in_taken.contains(place);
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
    return;
  }
  job.wanted = std::move(still_wanted);
  job.only = std::move(lacking_links);
  PLUCK_CHECK(std::ranges::is_sorted(taken.uses, {}, &TakenPacks::Use::module));
  taken_[order.task] = {std::move(taken), std::move(gaps)};
}

void LeftPacks::add_to(Progress& progress) {
  if (const auto taken = taken_.extract(progress.task)) {
    progress.taken = std::make_shared<const TakenPacks>(std::move(taken.mapped().packs));
    progress.gaps.insert(progress.gaps.end(), taken.mapped().gaps.begin(), taken.mapped().gaps.end());
  }
}

}  // namespace pluck
