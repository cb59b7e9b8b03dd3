#include "trigger/readouts/module_watch.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "ring/ring_writer.h"
#include "trigger/readouts/detector_clock.h"

namespace pluck {
namespace {

constexpr Duration least_arrears = 100ms;
/// Nodes are asked in turn, so a well one's answer may be this old, and older for each node that there is.
constexpr Duration usual_answer_age = 200ms;
constexpr Duration answer_age_per_node = 150us;

/// The repeated timestamps that the node's clock is going through.
std::optional<SampleRange> repeat_of(const ReadoutState& readout, const Geometry& detector) {
  for (const SampleRange range : readout.last.repeated) {
    if (range.contains(detector.sample_from(readout.last.clock)) && range.begin >= SampleIndex{0} &&
        range.end <= detector.sample_from(end_of_time)) {
      return range;
    }
  }
  return std::nullopt;
}

std::optional<Outage::Cause> cause_of(std::optional<LinkTrouble> trouble) {
  if (!trouble || trouble == LinkTrouble::late || trouble == LinkTrouble::skipping) {
    return std::nullopt;
  }
  return is_wrong_clock(*trouble) ? Outage::Cause::wrong_clock : Outage::Cause::link_stalled;
}

/// How many of so many lost samples are in none of the gaps. Nothing if those cannot be among them.
std::optional<int64_t> beside_its_gaps(const LinkProgress& link, int64_t samples) {
  if (link.gaps.size() > max_told_gaps) {
    return std::nullopt;
  }
  for (const SampleRange gap : link.gaps) {
    if (gap.empty() || gap.begin < SampleIndex{0} || gap.end > link.lost_until || gap.size() > samples) {
      return std::nullopt;
    }
    samples -= gap.size();
  }
  return samples;
}

}  // namespace

ModuleWatch::ModuleWatch(const Config& config, std::span<const ReadoutState> readouts)
    : config_(config),
      longest_lag_(config.longest_lag()),
      readouts_(readouts),
      known_losses_(config.detector.links()),
      counted_from_(config.detector.links()),
      was_retold_(config.detector.links()) {
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    modules_.push_back({parts_of<Part>(runs)});
  }
}

void ModuleWatch::review(Instant now, const RangeSet<LinkId>& excluded) {
  if (excluded != excluded_) {
    change_exclusions(excluded, now);
  }
  review_arrears(now);
  const bool has_trouble = std::ranges::any_of(readouts_, [this](const ReadoutState& readout) {
    return readout.silent_since || readout.work.failing_since ||
           (!readout.last.repeated.empty() && repeat_of(readout, config_.detector)) || readout.lead != 0ns ||
           !readout.last.links.empty();
  });
  if (!std::exchange(had_trouble_, has_trouble) && !has_trouble) {
    return;
  }
  wrong_clocks_.clear();
  clocks_differ_ = false;
  std::vector<Part*> in_use;
  for (Module& module : modules_) {
    in_use.clear();
    for (Part& part : module.parts) {
      if (excluded.empty() || !(part.links - excluded).empty()) {
        in_use.push_back(&part);
      }
    }
    review_clocks(module, in_use);
    review_outage(module, in_use, now, excluded);
  }
}

/// What a link reports after its exclusion is passed over, and waiting triggers do without its samples.
void ModuleWatch::change_exclusions(const RangeSet<LinkId>& excluded, Instant now) {
  for (const ReadoutState& readout : readouts_) {
    for (const Arrears arrears : arrears_of(readout)) {
      if (has_taken_over_ && excluded.contains(arrears.link)) {
        write_off(arrears, now);
      }
    }
  }
  const RangeSet<LinkId> included = std::exchange(excluded_, excluded) - excluded;
  std::ranges::for_each(included.ranges, [&](LinkRange links) { count_from(links, now); });
}

std::vector<Arrears> ModuleWatch::arrears_of(const ReadoutState& readout) const {
  std::vector<Arrears> arrears;
  for (const LinkProgress& link : readout.last.links) {
    if (link.unreported > least_arrears && !cause_of(link.trouble) &&
        link.link.value < counted_from_.size() && !excluded_.contains(link.link)) {
      arrears.push_back(
          {link.link, std::max(readout.read_at - link.unreported, counted_from_[link.link.value])});
    }
  }
  if (const auto overdue = overdue_.find(&readout); overdue != overdue_.end()) {
    for (const LinkId link : overdue->second) {
      if (std::ranges::count(arrears, link, &Arrears::link) == 0) {
        arrears.push_back({link, std::max(readout.read_at, counted_from_[link.value])});
      }
    }
  }
  return arrears;
}

void ModuleWatch::review_arrears(Instant now) {
  const Instant due = now - usual_answer_age - answer_age_per_node * std::ssize(readouts_);
  const auto is_overdue = [due](const ReadoutState& readout) {
    return readout.answers > 0 && readout.answered_at < due && !readout.silent_since;
  };
  overdue_.clear();
  if (std::ranges::any_of(readouts_, is_overdue)) {
    for (const Part& part : modules_ | std::views::transform(&Module::parts) | std::views::join) {
      const ReadoutState& readout = readouts_[part.readout];
      if (const auto links = is_overdue(readout) ? part.links - excluded_ : RangeSet<LinkId>{};
          !links.empty()) {
        overdue_[&readout].push_back(links.ranges.front().begin);
      }
    }
  }
  size_t behind = 0;
  for (const ReadoutState& readout : readouts_) {
    behind += arrears_of(readout).size();
  }
  has_new_arrears_ = std::exchange(links_behind_, behind) < behind || has_new_arrears_;
}

void ModuleWatch::write_off(Arrears arrears, Instant until, DeadCause cause) {
  const Skip skip{.module = config_.detector.module_of(arrears.link),
                  .during = {arrears.since, until},
                  .known_at = never,
                  .cause = cause};
  if (!skip.during.empty() && (skips_.empty() || skips_.back() != skip)) {
    skips_.push_back(skip);
  }
}

void ModuleWatch::note_new_rings(uint32_t readout, const ReadoutState& before, Instant served_since) {
  for (const Arrears arrears : arrears_of(before)) {
    write_off(arrears, served_since);
  }
  for (const Module& module : modules_) {
    if (const auto part = std::ranges::find(module.parts, readout, &Part::readout);
        part != module.parts.end()) {
      write_off({part->links.ranges.front().begin, std::max(before.read_at, counted_from(*part))},
                served_since, DeadCause::readout);
    }
  }
}

void ModuleWatch::take_over(Instant from, std::span<const Arrears> arrears) {
  has_taken_over_ = true;
  for (LinkId link; link.value < counted_from_.size(); ++link) {
    const auto found = std::ranges::lower_bound(arrears, link, {}, &Arrears::link);
    count_from({link, link + 1},
               found != arrears.end() && found->link == link ? std::min(from, found->since) : from);
  }
}

void ModuleWatch::review_clocks(Module& module, std::span<Part* const> parts) {
  const auto leads =
      parts | std::views::transform([this](const Part* part) { return readouts_[part->readout].lead; });
  const auto [least, most] =
      parts.empty() ? std::ranges::minmax_result<Duration>{} : std::ranges::minmax(leads);
  if (clocks_differ(least, module.least_lead) || clocks_differ(most, module.most_lead)) {
    ++clock_changes_;
  }
  module.least_lead = least;
  module.most_lead = most;
  clocks_differ_ = clocks_differ_ || least != 0ns || most != 0ns;
}

void ModuleWatch::review_outage(Module& module, std::span<Part* const> parts, Instant now,
                                const RangeSet<LinkId>& excluded) {
  module.outage.reset();
  const auto note = [&](Outage::Cause cause, Instant since) {
    if (!module.outage || std::pair(cause, since) < std::pair(module.outage->cause, module.outage->since)) {
      module.outage = {cause, since};
    }
  };
  for (Part* part : parts) {
    const ReadoutState& readout = readouts_[part->readout];
    if (readout.silent_since) {
      const Instant since = readout.answers > 0 ? *readout.silent_since : readout.read_at;
      note(Outage::Cause::readout_silent, std::max(since, counted_from(*part)));
      continue;
    }
    if (readout.work.failing_since) {
      note(Outage::Cause::readout_silent, std::max(*readout.work.failing_since, counted_from(*part)));
    }
    // A host that is ahead by the buffer has overwritten each sample by the time that it is taken.
    if (readout.answers > 0 && (readout.lead < -longest_lag_ || readout.lead > config_.buffer)) {
      part->clock_wrong_since = part->clock_wrong_since.value_or(now);
      note(Outage::Cause::wrong_clock, *part->clock_wrong_since);
      note_wrong_host(*part);
      continue;
    }
    part->clock_wrong_since.reset();
    for (const LinkProgress& link : listed_links(readout, part->links, excluded)) {
      const std::optional<Outage::Cause> cause = cause_of(link.trouble);
      if (cause) {
        const Instant since = std::min(readout.answered_at - link.lasted, readout.read_at - link.unreported);
        note(*cause, std::max(since, counted_from_[link.link.value]));
      }
      if (cause == Outage::Cause::wrong_clock) {
        const bool was_set_back = link.trouble == LinkTrouble::clock_set_back;
        note_wrong_clock({{link.link, link.link + 1},
                          was_set_back ? WrongClock::Whose::host_set_back : WrongClock::Whose::link,
                          link.offset});
      }
    }
    if (const std::optional<SampleRange> repeat = repeat_of(readout, config_.detector)) {
      for (const LinkRange links : part->links.ranges) {
        note_wrong_clock(
            {links, WrongClock::Whose::host_set_back, -repeat->size() * config_.detector.sample_period});
      }
    }
    // A smaller lead comes out of the buffer, once it is more than the ring's margin.
    if (readout.answers > 0 && readout.lead > config_.ring_length() - config_.buffer) {
      note_wrong_host(*part);
    }
  }
}

void ModuleWatch::note_wrong_host(const Part& part) {
  for (const LinkRange links : part.links.ranges) {
    note_wrong_clock({links, WrongClock::Whose::host, readouts_[part.readout].lead});
  }
}

void ModuleWatch::count_from(LinkRange links, Instant from) {
  for (LinkId link = links.begin; link < links.end && link.value < counted_from_.size(); ++link) {
    counted_from_[link.value] = std::max(counted_from_[link.value], from);
  }
}

/// The earliest for its links that are not excluded.
Instant ModuleWatch::counted_from(const Part& part) const {
  Instant from = never;
  for (const LinkRange links : part.links.ranges) {
    for (LinkId link = links.begin; link < links.end; ++link) {
      from = excluded_.contains(link) ? from : std::min(from, counted_from_[link.value]);
    }
  }
  return from;
}

ModuleWatch::Reports ModuleWatch::reports_of(ModuleId id) const {
  Reports reports;
  for (const Part& part : modules_[id.value].parts) {
    const ReadoutState& readout = readouts_[part.readout];
    const bool is_silent = readout.silent_since && readout.answered_at <= *readout.silent_since;
    const auto note = [&](Instant until, bool is_out) {
      Instant& earliest = is_silent ? reports.nodes_until : reports.links_until;
      earliest = std::min(earliest, until);
      reports.awaited_from = std::min(reports.awaited_from, is_silent || is_out ? never : until);
    };
    note(std::max(readout.read_at - usual_link_lag, counted_from(part)), false);
    for (const LinkProgress& link : listed_links(readout, part.links, excluded_)) {
      note(std::max(readout.read_at - link.unreported, counted_from_[link.link.value]),
           cause_of(link.trouble).has_value());
    }
  }
  return reports;
}

void ModuleWatch::note_losses(const ReadoutState& readout) {
  const Geometry& detector = config_.detector;
  for (const SampleRange range : readout.last.repeated) {
    repeated_.add(range);
  }
  for (const LinkProgress& link : readout.last.links) {
    note_retold(readout, link);
    if (link.losses.empty() || link.link.value >= detector.links() ||
        !SampleRange{{}, detector.sample_from(end_of_time)}.contains(link.lost_until)) {
      continue;
    }
    // A count that is not in the range is of an earlier process, or of rings that are gone.
    const uint64_t known = std::exchange(known_losses_[link.link.value], link.losses.end);
    const uint64_t from = link.losses.begin <= known && known <= link.losses.end ? known : link.losses.begin;
    const auto samples =
        static_cast<int64_t>(std::min<uint64_t>(link.losses.end - from, link.lost_until.value));
    if (excluded_.contains(link.link)) {
      continue;
    }
    // The host's clock may have gone back since the loss.
    const Instant end = readout.read_at +
                        std::min(detector.time_of(link.lost_until) - readout.last.clock, max_link_clock_lead);
    const auto note = [&](SampleRange gap, bool is_scattered) {
      const auto instant = [&](SampleIndex sample) {
        return end - (link.lost_until - sample) * detector.sample_period;
      };
      const Skip skip{detector.module_of(link.link),
                      {std::max(instant(gap.begin), counted_from_[link.link.value]), instant(gap.end)},
                      is_scattered};
      // Links whose losses agree to the sample have the same gaps.
      if (!skip.during.empty() && (skips_.empty() || skips_.back() != skip)) {
        skips_.push_back(skip);
      }
    };
    const std::optional<int64_t> unplaced = beside_its_gaps(link, samples);
    if (unplaced) {
      std::ranges::for_each(link.gaps, [&](SampleRange gap) { note(gap, false); });
    }
    note({link.lost_until - unplaced.value_or(samples), link.lost_until}, link.is_scattered);
  }
}

/// The node repeats them for a while, in case an answer is lost.
void ModuleWatch::note_retold(const ReadoutState& readout, const LinkProgress& link) {
  if (link.retold.empty() || link.retold.size() > max_retold_gaps || link.link.value >= was_retold_.size() ||
      was_retold_[link.link.value] || excluded_.contains(link.link)) {
    return;
  }
  was_retold_[link.link.value] = true;
  for (const Range<Duration> gap : link.retold) {
    if (-end_of_time.time_since_epoch() / 2 < gap.begin && gap.begin < gap.end && gap.end <= 0ns) {
      skips_.push_back({.module = config_.detector.module_of(link.link),
                        .during = {readout.read_at + gap.begin, readout.read_at + gap.end},
                        .known_at = readout.read_at + gap.end + link.unreported});
    }
  }
}

std::vector<Gap> ModuleWatch::gaps_for_repeats(std::span<const ModuleId> modules, SampleRange samples,
                                               const RangeSet<LinkId>& left_out) const {
  if (!repeated_.overlaps(samples)) {
    return {};
  }
  for (const ModuleId module : modules) {
    for (const Part& part : modules_[module.value].parts) {
      const RangeSet<LinkId> links = part.links - left_out;
      for (const SampleRange range : readouts_[part.readout].last.repeated) {
        if (const SampleRange both = range & samples; !both.empty() && !links.empty()) {
          return {Gap{links.ranges.front().begin, {both.begin, both.begin + 1}, GapReason::link_gap}};
        }
      }
    }
  }
  return {};
}

void ModuleWatch::note_wrong_clock(WrongClock wrong) {
  if (!wrong_clocks_.empty()) {
    WrongClock& last = wrong_clocks_.back();
    if (last.links.end == wrong.links.begin && last.whose == wrong.whose &&
        std::chrono::abs(last.offset - wrong.offset) < 1s) {
      last.links.end = wrong.links.end;
      return;
    }
  }
  wrong_clocks_.push_back(wrong);
}

bool ModuleWatch::is_reachable(ModuleId id) const {
  return std::ranges::none_of(modules_[id.value].parts, [this](const Part& part) {
    return readouts_[part.readout].silent_since.has_value();
  });
}

TimeRange ModuleWatch::clocks_of(std::span<const ModuleId> modules, DetectorTime now) const {
  TimeRange clocks{now, now};
  for (size_t i = 0; clocks_differ_ && i < modules.size(); ++i) {
    clocks.begin = std::min(clocks.begin, now + modules_[modules[i].value].least_lead);
    clocks.end = std::max(clocks.end, now + modules_[modules[i].value].most_lead);
  }
  return clocks;
}

DetectorTime ModuleWatch::slowest_at(DetectorTime time, std::span<const ModuleId> modules,
                                     DetectorTime now) const {
  const auto rank = [time](DetectorTime clock) {
    return std::pair(clock < time, std::chrono::abs(clock - time));
  };
  DetectorTime best = now;
  for (size_t i = 0; clocks_differ_ && i < modules.size(); ++i) {
    const Module& module = modules_[modules[i].value];
    best = std::ranges::min({best, now + module.least_lead, now + module.most_lead}, {}, rank);
  }
  return best;
}

Duration ModuleWatch::time_until(DetectorTime time, std::span<const ModuleId> modules, DetectorTime now,
                                 Duration expected) const {
  const Duration limit = expected + longest_lag_;
  const Duration common = time - now;
  std::optional<Duration> longest;
  for (size_t i = 0; clocks_differ_ && i < modules.size(); ++i) {
    const Module& module = modules_[modules[i].value];
    for (const Duration wait : {common - module.least_lead, common - module.most_lead}) {
      if (-config_.buffer < wait && wait <= limit) {
        longest = std::max(longest.value_or(wait), wait);
      }
    }
  }
  return std::max(0ns, longest.value_or(common <= limit ? common : 0ns));
}

}  // namespace pluck
