#include "records/livetime.h"

#include <array>
#include <set>

namespace pluck {
namespace {

constexpr std::array causes_by_precedence{DeadCause::paused, DeadCause::leaderless, DeadCause::storage,
                                          DeadCause::backlog, DeadCause::module};
/// Triggers are still taken then, so an exclusion comes before these.
constexpr std::array failures_to_deliver{DeadCause::readout, DeadCause::link};

void switch_from(DetectorTime at, bool on, TimeSet& set) {
  const TimeRange from_then_on{at, DetectorTime::max()};
  if (on) {
    set.add(from_then_on);
  } else {
    set.remove(from_then_on);
  }
}

}  // namespace

void RunHistory::add(const RunEvent& event) {
  if (event.run == run_) {
    latest_ = std::max(latest_, event.at);
    std::visit([&](const auto& what) { note(event.at, what); }, event.what);
  }
}

void RunHistory::note(DetectorTime at, const PhaseChanged& change) {
  stopped_ = change.phase == RunPhase::stopped;
  if (stopped_ || change.phase == RunPhase::stopping) {
    ended_at_ = ended_at_.value_or(std::max(at, started_at_));
  } else {
    switch_from(at, change.phase == RunPhase::paused, dead_[{.cause = DeadCause::paused}]);
  }
}

/// Leaders repeat what holds, which begins no new spell.
void RunHistory::note(DetectorTime at, const PrescalesChanged& change) {
  for (const TypePrescale& prescale : change.prescales) {
    prescales_.try_emplace(prescale.type, 1, PrescaleSpell{prescale.type, 1, {started_at_, started_at_}, 1});
  }
  for (auto& [type, spells] : prescales_) {
    const auto found = std::ranges::find(change.prescales, type, &TypePrescale::type);
    const uint32_t factor = found == change.prescales.end() ? 1 : found->factor;
    if (factor == spells.back().factor) {
      continue;
    }
    const DetectorTime from = std::max(at, spells.back().during.begin);
    spells.back().during.end = from;
    if (spells.back().during.empty() && spells.back().first_number == change.next_number) {
      spells.pop_back();
    }
    spells.push_back({type, factor, {from, from}, change.next_number});
  }
}

void RunHistory::note(DetectorTime at, const ExclusionsChanged& change) {
  for (LinkId link; link.value < detector_.links(); ++link) {
    if (change.excluded.contains(link) || excluded_.contains(link)) {
      switch_from(at, change.excluded.contains(link), excluded_[link]);
    }
  }
}

void RunHistory::note(DetectorTime /*at*/, const DeadTime& dead) {
  const Inhibit inhibit{dead.cause, dead.module, dead.type};
  dead_[inhibit].add(dead.during);
  end_spell(inhibit, dead.during.end);
}

void RunHistory::note(DetectorTime at, const DeadTimeBegan& spell) {
  dead_.try_emplace(spell.inhibit);
  open_spells_.try_emplace(spell.inhibit, at);
}

void RunHistory::note(DetectorTime at, const AccountingBegan& accounting) {
  if (accounting.unmeasured_since) {
    unmeasured_outages_.push_back({std::min(*accounting.unmeasured_since, at), at});
  }
  while (!open_spells_.empty()) {
    end_spell(open_spells_.begin()->first, at);
  }
  for (auto& [type, during] : shared_) {
    switch_from(at, false, during);
  }
  for (const std::string& type : accounting.shared_types) {
    switch_from(at, true, shared_[type]);
  }
}

void RunHistory::note(DetectorTime /*at*/, const SearchGaps& search) {
  is_self_triggered_ = true;
  Inhibit inhibit{.cause = DeadCause::unsearched, .type = std::string(cluster_type)};
  shared_.try_emplace(*inhibit.type);  // It has figures of its own, though it may never have a share.
  const RangeSet<ModuleId> all{{{ModuleId{0}, ModuleId{detector_.modules}}}};
  for (const auto& [during, modules] : search.gaps) {
    if ((all - modules).empty()) {
      inhibit.module.reset();
      dead_[inhibit].add(during);
      continue;
    }
    for (const Range<ModuleId> some : (modules & all).ranges) {
      for (inhibit.module = some.begin; *inhibit.module < some.end; ++*inhibit.module) {
        dead_[inhibit].add(during);
      }
    }
  }
}

void RunHistory::end_spell(const Inhibit& inhibit, DetectorTime at) {
  if (const auto spell = open_spells_.extract(inhibit)) {
    dead_[spell.key()].add({spell.mapped(), at});
  }
}

Livetime RunHistory::livetime(DetectorTime now, LivetimeDetail detail) const {
  Livetime result{
      .run = run_, .span = {started_at_, ended_at_.value_or(std::max(now, latest_))}, .open = !stopped_};
  result.unmeasured_outages = unmeasured_outages_;
  for (const auto& [type, spells] : prescales_) {
    result.prescales.insert(result.prescales.end(), spells.begin(), spells.end());
    TimeRange& last = result.prescales.back().during;
    last.end = std::max(last.begin, result.span.end);
  }
  std::set<std::string> types{""};
  for (const auto& [type, during] : shared_) {
    types.insert(type);
  }
  for (const auto& [inhibit, during] : dead_) {
    types.insert(inhibit.type.value_or(""));
  }
  for (const std::string& type : types) {
    TypeLivetime& of_type = result.types.emplace_back(type, account(result.span, std::nullopt, type));
    Intervals intervals;
    if (detail == LivetimeDetail::intervals) {
      of_type.intervals.emplace();
    }
    for (ModuleId module; module.value < detector_.modules; ++module) {
      of_type.modules.push_back(account(result.span, module, type, of_type.intervals ? &intervals : nullptr));
    }
    for (auto& [stretch, modules] : intervals) {
      of_type.intervals->push_back({stretch.first, stretch.second, std::move(modules)});
    }
  }
  for (const auto& [link, during] : excluded_) {
    result.excluded_links[link] = length_of(during & TimeSet{{result.span}});
  }
  return result;
}

TimeAccount RunHistory::account(TimeRange span, std::optional<ModuleId> module, const std::string& type,
                                Intervals* intervals) const {
  TimeSet live{{span}};
  const auto shrink_to = [&](TimeSet left, std::string_view cause) {
    for (const TimeRange during : (intervals != nullptr ? live - left : TimeSet{}).ranges) {
      (*intervals)[{during, cause}].add({module.value(), *module + 1});
    }
    const Duration lost = length_of(live) - length_of(left);
    live = std::move(left);
    return lost;
  };
  TimeAccount account;
  for (const DeadCause cause : causes_by_precedence) {
    account.dead[cause] = shrink_to(without(live, cause, module, type), name_of(cause));
  }
  const LinkRange links = module ? detector_.links_of(*module) : LinkRange{{}, LinkId{detector_.links()}};
  account.excluded = shrink_to(live - excluded_throughout(links, live), "excluded");
  for (const DeadCause cause : failures_to_deliver) {
    account.dead[cause] = shrink_to(without(live, cause, module, type), name_of(cause));
  }
  if (constexpr DeadCause cause = DeadCause::unsearched; is_self_triggered_) {
    account.dead[cause] = shrink_to(without(live, cause, module, type), name_of(cause));
  }
  account.live = length_of(live);
  account.large_backlog = account.live - length_of(without(live, DeadCause::large_backlog, module, type));
  return account;
}

TimeSet RunHistory::dead_time_of(const Inhibit& inhibit) const {
  const auto ended = dead_.find(inhibit);
  TimeSet dead = ended == dead_.end() ? TimeSet{} : ended->second;
  if (const auto open = open_spells_.find(inhibit); open != open_spells_.end()) {
    switch_from(open->second, true, dead);
  }
  return dead;
}

TimeSet RunHistory::without(TimeSet live, DeadCause cause, std::optional<ModuleId> module,
                            const std::string& type) const {
  for (const std::optional<ModuleId> where : {std::optional<ModuleId>(), module}) {
    live = live - dead_time_of({cause, where, std::nullopt}) - dead_time_of({cause, where, type});
    // While a type has no share, it is one of the others.
    if (const auto shared = shared_.find(type); shared != shared_.end()) {
      live = live - (dead_time_of({cause, where, ""}) - shared->second);
    }
  }
  return live;
}

TimeSet RunHistory::excluded_throughout(LinkRange links, TimeSet during) const {
  for (LinkId link = links.begin; link < links.end; ++link) {
    const auto found = excluded_.find(link);
    if (found == excluded_.end()) {
      return {};
    }
    during = during & found->second;
  }
  return during;
}

}  // namespace pluck
