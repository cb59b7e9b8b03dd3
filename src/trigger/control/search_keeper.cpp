#include "trigger/control/search_keeper.h"

#include "config/parse.h"

namespace pluck {
namespace {

constexpr Duration furthest_terms = max_lead + 2s;
/// With this many, the last go on as they are.
constexpr size_t most_terms = 32;
constexpr Duration giving_up_interval = 1s;

DetectorTime end_of_terms(const SearchLog& search) {
  return std::max(search.decided_until,
                  search.terms.empty() ? DetectorTime{} : search.terms.back().during.end);
}

}  // namespace

void SearchKeeper::take_up(const Configured& in_force) {
  const std::string& text = in_force.source.text;
  settings_ =
      text == config_.source.text ? config_.self_trigger : self_trigger_in(text, config_).value_or(settings_);
}

SearchGap SearchKeeper::all_of(TimeRange during) const {
  return {during, {{{ModuleId{0}, ModuleId{config_.detector.modules}}}}};
}

void SearchKeeper::begin_run(DetectorTime at, bool is_rolled) {
  const DetectorTime begin = period_begin(at - clock_.lead());
  if (!log_.state().search && (!settings_.is_on() || log_.state().version < NoteSearch::added_in)) {
    return;
  }
  std::optional<SearchLog>& search = log_.change_state().search;
  if (!search) {
    search = SearchLog{begin};
  } else if (!settings_.is_on() && end_of_terms(*search) <= begin) {
    search.reset();
    return;
  } else if (!is_rolled) {
    search->decided_until = std::max(search->decided_until, begin);
  }
  log_.append({log_.state().run, at, SearchGaps{}});
}

/// The latest clusters may not have been submitted yet.
void SearchKeeper::end_run(DetectorTime at) {
  if (const std::optional<SearchLog>& search = log_.state().search) {
    const TimeRange rest{search->decided_until + clock_.lead(), at};
    log_.append({log_.state().run, at, SearchGaps{{all_of(rest)}}});
  }
}

void SearchKeeper::follow_exclusions() {
  if (clock_.is_set() && log_.state().excluded != excluded_) {
    excluded_ = log_.state().excluded;
    excluded_since_ = detector_now();
  }
}

/// Nobody misses the hits of an excluded link.
void SearchKeeper::add_skipped(TimeRange during, std::vector<SearchGap>& gaps) const {
  const auto add = [&](TimeRange part, const RangeSet<uint32_t>& skipped, const RangeSet<LinkId>& excluded) {
    SearchGap gap{part};
    for (const Node& readout : config_.nodes_of(Role::readout)) {
      if (part.empty() || !skipped.contains(readout.index)) {
        continue;
      }
      for (const LinkId link : config_.links_of_readout(readout.index)) {
        if (const ModuleId module = config_.detector.module_of(link); !excluded.contains(link)) {
          gap.modules.add({module, module + 1});
        }
      }
    }
    if (!gap.modules.empty()) {
      gaps.push_back(std::move(gap));
    }
  };
  for (const SearchTerms& terms : log_.state().search.value().terms) {
    if (const TimeRange part = terms.during & during; !part.empty()) {
      const DetectorTime since = std::clamp(excluded_since_, part.begin, part.end);
      add({part.begin, since}, terms.skipped, {});
      add({since, part.end}, terms.skipped, excluded_);
    }
  }
}

void SearchKeeper::step() {
  follow_exclusions();
  if (!is_open(log_.state().phase) || !clock_.is_set() || log_.state().version < NoteSearch::added_in ||
      (!log_.state().search && !settings_.is_on()) || are_disks_full()) {
    return;
  }
  const DetectorTime now = detector_now();
  const std::optional<SearchLog>& search = log_.state().search;
  if (!search) {
    log_.change_state().search = SearchLog{period_begin(now)};
    log_gaps({all_of({DetectorTime{}, now})});
  } else if (end_of_terms(*search) > now + 2 * furthest_terms) {
    // The clocks were set back. Nothing would be searched until they had made that up.
    log_.change_state().search = SearchLog{period_begin(now)};
    log_gaps({all_of({now - config_.buffer - 2 * giving_up_interval, now})});
  } else if (const DetectorTime gone = period_begin(now - config_.buffer - giving_up_interval);
             search->decided_until + giving_up_interval <= gone) {
    decide_until(gone, {all_of({search->decided_until, gone})});
  }
}

Result<> SearchKeeper::note(const NoteSearch& note) {
  if (!is_open(log_.state().phase) || !log_.state().search) {
    return {};
  }
  if (are_disks_full()) {
    return failure("waits for room on the disks");
  }
  const SearchLog& search = *log_.state().search;
  if (note.burst && log_.state().phase == RunPhase::running &&
      (!search.burst || note.burst->t >= search.burst->window.end)) {
    log_.change_state().search->burst = note.burst;
  }
  if (note.decided.contains(search.decided_until) && note.decided.end <= end_of_terms(search)) {
    const TimeRange fresh{search.decided_until, note.decided.end};
    std::vector<SearchGap> gaps;
    for (const auto& [during, modules] : note.gaps) {
      if (during.overlaps(fresh)) {
        gaps.push_back({during & fresh, modules});
      }
    }
    follow_exclusions();
    add_skipped(fresh, gaps);
    decide_until(fresh.end, gaps.size() <= max_search_gaps ? std::move(gaps) : std::vector{all_of(fresh)});
  }
  extend_terms(note);
  return {};
}

void SearchKeeper::decide_until(DetectorTime until, std::vector<SearchGap> gaps) {
  SearchLog& search = log_.change_state().search.value();
  search.decided_until = until;
  std::erase_if(search.terms,
                [&](const SearchTerms& terms) { return terms.during.end + search_memory < until; });
  if (!gaps.empty()) {
    log_gaps(std::move(gaps));
  }
}

void SearchKeeper::extend_terms(const NoteSearch& note) {
  const TimeRange during{end_of_terms(log_.state().search.value()),
                         period_begin(std::min(note.wanted_until, detector_now() + furthest_terms))};
  if (during.empty() || !settings_.is_on()) {
    return;
  }
  std::vector<SearchTerms>& terms = log_.change_state().search->terms;
  const bool goes_on = !terms.empty() && terms.back().during.end == during.begin;
  if (goes_on && (terms.size() >= most_terms ||
                  (terms.back().settings == settings_ && terms.back().skipped == note.skipped))) {
    terms.back().during.end = during.end;
  } else {
    terms.push_back({during, settings_, note.skipped});
  }
}

void SearchKeeper::log_gaps(std::vector<SearchGap> gaps) {
  const Duration lead = clock_.lead();
  for (SearchGap& gap : gaps) {
    gap.during = {gap.during.begin + lead, gap.during.end + lead};
  }
  log_.append({log_.state().run, clock_.now(), SearchGaps{std::move(gaps)}});
}

}  // namespace pluck
