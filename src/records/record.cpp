#include "records/record.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr uint64_t slice_bytes_per_module = 16U << 20;

}  // namespace

RangeSet<uint64_t> open_dumps_of(const LogState& state, RunNumber run) {
  RangeSet<uint64_t> numbers;
  for (const OpenDump& dump : state.dumps.open) {
    if (const TriggerId trigger = dump.accepted.trigger; run_of(trigger) == run) {
      numbers.add({number_of(trigger), number_of(trigger) + 1});
    }
  }
  return numbers;
}

std::string not_saved_yet(const RangeSet<uint64_t>& dumps) {
  const uint64_t others = length_of(dumps) - 1;
  return fmt::format("dump {} {} not saved yet, and `pluck status` shows the progress",
                     dumps.ranges.front().begin, others == 0 ? "is" : fmt::format("and {} more are", others));
}

Result<> check_not_released(const RunInfo& run) {
  if (run.released) {
    return failure("run {} has been released, so its samples are only in its exports{}", run.number,
                   run.archive && !run.stands_alone()
                       ? ", and in any volumes that were archived before; --archive reads those"
                       : "");
  }
  if (run.archive && !run.archive->has_volumes) {
    const std::string lacks = run.archive->lacks();
    return failure("the samples of run {} are in {}, but {}", run.number, run.archive->place,
                   lacks.empty()
                       ? "the volumes there are not known to be of this history; --archive reads them"
                       : lacks);
  }
  return {};
}

Result<> check_whole(const RunInfo& run, const Losses& losses) {
  const std::shared_ptr<const InArchive> archive =
      run.latest_archive ? run.latest_archive->known() : run.archive;
  if (!archive || losses.empty()) {
    return losses.check(run.number);
  }
  const std::string lacks = archive->lacks();
  return loss("run {} lacks data, of which {} has no good copy: {}{}{}", run.number, archive->place,
              losses.in_words(), lacks.empty() ? "" : "; ", lacks);
}

std::span<const Gap> Record::missing_on(LinkId link) const {
  return std::ranges::equal_range(missing, link, {}, &Gap::link);
}

LinkRuns Excerpt::links_of(ModuleId module, const Geometry& detector) const {
  const LinkRange all = detector.links_of(module);
  if (links.empty()) {
    return {all};
  }
  LinkRuns runs;
  for (auto range = std::ranges::upper_bound(links.ranges, all.begin, {}, &LinkRange::end);
       range != links.ranges.end() && range->begin < all.end; ++range) {
    runs.push_back(*range & all);
  }
  return runs;
}

LinkRuns Record::links(const Geometry& detector) const {
  LinkRuns runs;
  for (const ModuleId module : accepted.modules) {
    std::ranges::copy(excerpt.links_of(module, detector), std::back_inserter(runs));
  }
  return runs;
}

uint64_t Record::fragments(const Geometry& detector) const {
  return excerpt.links.empty() ? accepted.modules.size() * detector.links_per_module
                               : count_links(links(detector));
}

uint64_t Record::sample_bytes(const Geometry& detector) const {
  return fragments(detector) * detector.samples_in(stretch()).size() * detector.sample_bytes();
}

uint64_t count_links(const LinkRuns& runs, LinkId end) {
  uint64_t count = 0;
  for (const LinkRange run : runs) {
    count += (run & LinkRange{{}, end}).size();
  }
  return count;
}

SampleRanges spans_between(SampleRange window, std::span<const Gap> gaps) {
  SampleRanges spans;
  for (const Gap& gap : gaps) {
    const SampleRange before{window.begin, std::min(window.end, gap.range.begin)};
    if (!before.empty()) {
      spans.push_back(before);
    }
    window.begin = std::max(window.begin, gap.range.end);
  }
  if (!window.empty()) {
    spans.push_back(window);
  }
  return spans;
}

std::vector<Gap> gaps_within(SampleRange window, std::span<const Gap> gaps) {
  std::vector<Gap> parts;
  for (const Gap& gap : gaps) {
    if (gap.range.overlaps(window)) {
      parts.push_back({gap.link, gap.range & window, gap.reason});
    }
  }
  return parts;
}

std::vector<Record> slices_of(Record record, const Geometry& detector) {
  const uint64_t samples = slice_bytes_per_module / (detector.sample_bytes() * detector.links_per_module) + 1;
  const Duration length = detector.sample_period * static_cast<int64_t>(samples);
  std::vector<Record> slices;
  for (TimeRange rest = record.stretch(); rest.size() > length; record.excerpt.between = rest) {
    Record& slice = slices.emplace_back(Record{record.accepted, record.saved, record.packs});
    slice.dump = record.dump;
    slice.excerpt = {record.excerpt.links, {rest.begin, rest.begin + length}};
    rest.begin += length;
    record.accepted.decision.selector = AllModules{};  // Hits would be copied with each slice.
    std::ranges::copy_if(record.missing, std::back_inserter(slice.missing),
                         [&, window = detector.samples_in(slice.stretch())](const Gap& gap) {
                           return slices.size() == 1 || gap.range.overlaps(window);
                         });
  }
  slices.push_back(std::move(record));
  return slices;
}

Result<> RecordQuery::check_fits(const RunInfo& run) const {
  const uint32_t links = run.settings.detector.links();
  if (!excerpt.links.empty() && excerpt.links.ranges.back().end.value > links) {
    return bad_input("run {} has links 0 to {}", run.number, links - 1);
  }
  return {};
}

bool RecordQuery::matches(const Accepted& accepted, const Geometry& detector) const {
  const Decision& decision = accepted.decision;
  const TimeRange window = decision.window();
  const auto is_selected = [&](ModuleId module) {
    return std::ranges::binary_search(accepted.modules, module);
  };
  const auto has_link = [&](ModuleId module) { return excerpt.links.overlaps(detector.links_of(module)); };
  return (numbers.empty() || numbers.contains(number_of(accepted.trigger))) &&
         (!time || (window.end > time->begin && window.begin < time->end)) &&
         (!type || *type == decision.type) && (!key || *key == decision.key) &&
         dump.value_or(decision.dump) == decision.dump &&
         (modules.empty() || std::ranges::any_of(modules, is_selected)) && window.overlaps(excerpt.between) &&
         (excerpt.links.empty() || std::ranges::any_of(accepted.modules, has_link));
}

bool RecordQuery::may_match(const RangeSet<DetectorTime>& windows) const {
  return (!time || windows.overlaps(*time) || windows.contains(time->begin)) &&
         (excerpt.between == Excerpt::all_time || windows.overlaps(excerpt.between));
}

RecordQuery RecordQuery::with_clock_offset(Duration offset) const {
  const Duration later = offset - dates.clock_offset;
  const auto move = [later](TimeRange& range, std::array<bool, 2> are_dates) {
    for (const auto& [end, is_date] : {std::pair(&range.begin, are_dates[0]), {&range.end, are_dates[1]}}) {
      if (is_date) {
        *end = std::max(DetectorTime{},
                        std::min(*end, DetectorTime::max() - std::max(later, Duration{})) + later);
      }
    }
  };
  RecordQuery query = *this;
  if (query.time) {
    move(*query.time, dates.of_time);
  }
  move(query.excerpt.between, dates.of_excerpt);
  query.dates.clock_offset = offset;
  return query;
}

RecordQuery RecordQuery::from(uint64_t first) const {
  const RangeSet<uint64_t> later{{{first, max_trigger_number + 1}}};
  RecordQuery rest = *this;
  rest.numbers = numbers.empty() ? later : numbers & later;
  if (rest.numbers.empty()) {
    rest.numbers.add({0, 1});  // No trigger has this number, while an empty set would mean all.
  }
  return rest;
}

size_t footprint(const Decision& decision) {
  size_t bytes = sizeof decision + decision.key.size() + decision.type.size();
  if (const auto* active = std::get_if<ActiveModules>(&decision.selector)) {
    bytes += active->hits.size() * (sizeof(Hit) + 1);
  } else if (const auto* listed = std::get_if<ListedModules>(&decision.selector)) {
    bytes += listed->modules.size() * (sizeof(ModuleId) + 1);
  }
  return bytes;
}

size_t footprint(const Record& record) {
  return sizeof record + footprint(record.accepted.decision) +
         record.accepted.modules.size() * sizeof(ModuleId) + record.packs.size() * sizeof(PackRef) +
         record.missing.size() * sizeof(Gap) + record.excerpt.links.ranges.size() * sizeof(LinkRange) +
         (record.dump ? record.dump->manifests.size() * sizeof(ManifestRef) : 0);
}

}  // namespace pluck
