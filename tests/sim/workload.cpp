#include "sim/workload.h"

namespace pluck::sim {

Traffic random_traffic(SimRandom& random, const Geometry& detector) {
  const bool wide = detector.channels > 8;
  const auto sometimes = [&](double chance) { return random.chance(0.5) ? chance : 0; };
  return {.every = random.spread(wide ? 50ms : 8ms, 200ms),
          .window = random.spread(1ms, wide ? 20ms : 200ms),
          .hot = sometimes(0.8),
          .late = sometimes(0.15),
          .early = sometimes(0.1),
          .large = wide ? 0.05 : sometimes(0.02),
          .echo = wide ? 0 : sometimes(0.3),
          .burst = sometimes(0.01),
          .retry = sometimes(0.2),
          .conflict = sometimes(0.05),
          .invalid = sometimes(0.02),
          .command_every = random.chance(0.6) ? random.spread(200ms, 4s) : 0s,
          .read_every = random.spread(500ms, 4s)};
}

Workload::Workload(Trial& trial, Traffic traffic)
    : trial_(trial), config_(trial.config), random_(trial.loop.random()), traffic_(traffic) {
  repeat(traffic.every * (1 + trial.volley / 4), &Workload::send);
  repeat(traffic.command_every, &Workload::command);
  repeat(traffic.read_every, &Workload::read);
  repeat(trial.dump_every, &Workload::dump);
}

void Workload::repeat(Duration mean, void (Workload::*work)()) {
  if (mean > 0s) {
    trial_.loop.after(random_.between(0s, 2 * mean), lifetime_.guard([=, this] {
      (this->*work)();
      repeat(mean, work);
    }));
  }
}

void Workload::send() {
  const bool is_volley = trial_.volley > 1;
  const size_t sender = is_volley ? random_.below(trial_.senders.size()) : 0;
  const int64_t usual = is_volley ? random_.between(1, trial_.volley) : 1;
  for (int64_t left = random_.chance(traffic_.burst) ? random_.between(10, 80) : usual; left > 0; --left) {
    // Recent decisions are the ones whose first attempt may still be under way.
    const size_t reach = std::min(sent_.size(), random_.one_of<size_t>({1, 10, sent_.size()}));
    Decision decision = fresh_decision();
    if (reach > 0 && random_.chance(traffic_.retry)) {
      decision = random_.pick(std::span(sent_).last(reach));
    } else if (reach > 0 && random_.chance(traffic_.conflict)) {
      decision = variant_of(random_.pick(std::span(sent_).last(reach)));
    } else if (reach > 0 && traffic_.echo > 0 && random_.chance(traffic_.echo)) {
      const TimeRange last = sent_.back().window();
      const Duration play = last.size() / 100;
      decision.t = last.begin + random_.between(-play, play);
      decision.before = 0ns;
      decision.after = last.size() + random_.between(-play, play);
    }
    sent_.push_back(decision);
    trial_.submit(std::move(decision), is_volley ? sender : random_.below(trial_.senders.size()));
  }
}

void Workload::dump() {
  Decision decision{.key = fmt::format("d{}", dumps_.size()),
                    .t = trial_.loop.clock() + random_.one_of<Duration>({0s, 0s, -1s, 2s}),
                    .before = random_.between(0ns, config_.ring_length()),
                    .after = random_.spread(50ms, 2 * (config_.buffer + config_.hold)),
                    .selector = random_.chance(0.5) ? AllModules{} : random_selector(),
                    .dump = true};
  if (!dumps_.empty() && random_.chance(0.3)) {
    decision = random_.pick(dumps_);
    decision.dump = random_.chance(0.8);
  }
  dumps_.push_back(decision);
  trial_.submit(std::move(decision), random_.below(trial_.senders.size()));
}

Decision Workload::fresh_decision() {
  const bool large = random_.chance(traffic_.large);
  const Duration length =
      large ? random_.spread(100ms, 2 * config_.hold) : random_.spread(20us, traffic_.window);
  const Duration before = random_.between(0ns, length);
  DetectorTime end = trial_.loop.clock();
  if (random_.chance(traffic_.late)) {
    end -= random_.between(0ns, 2 * config_.buffer);
  } else if (random_.chance(traffic_.early)) {
    end += random_.spread(1ms, 12s);
  }
  return {.key = fmt::format("k{}", sent_.size()),
          .t = end - length + before,
          .before = before,
          .after = length - before,
          .type = random_.chance(0.2) ? "beam" : "",
          .selector = random_selector()};
}

/// The same key with another time is another decision. With the same time, any difference is a conflict.
Decision Workload::variant_of(Decision decision) {
  switch (random_.below(4)) {
    case 0:
      decision.t += 1ns;
      break;
    case 1:
      decision.after += 1ns;
      break;
    case 2:
      decision.type = decision.type.empty() ? "beam" : "";
      break;
    default:
      decision.selector = random_selector();
  }
  return decision;
}

Selector Workload::random_selector() {
  const Geometry& detector = config_.detector;
  const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(random_.below(limit)); };
  if (random_.chance(traffic_.invalid)) {
    return random_.one_of<Selector>({ListedModules{{ModuleId{detector.modules}}}, RandomModules{0},
                                     RandomModules{detector.modules + 1}, SequentialModules{0}});
  }
  if (random_.chance(traffic_.hot)) {
    return ListedModules{{ModuleId{0}}};
  }
  const auto hit = [&] { return Hit{LinkId{below(detector.links())}, trial_.loop.clock(), below(2000)}; };
  return random_.one_of<Selector>(
      {ListedModules{{ModuleId{below(detector.modules)}, ModuleId{below(detector.modules)}}}, AllModules{},
       RandomModules{1 + below(detector.modules)}, SequentialModules{1 + below(detector.modules)},
       ActiveModules{{hit(), hit()}, below(2)}});
}

/// Several commands may be under way at once, so some are out of date and fail.
void Workload::command() {
  trial_.command(random_action(trial_.ledger.state()));
}

Action Workload::random_action(const LogState& state) {
  if (state.phase == RunPhase::stopped || state.phase == RunPhase::stopping) {
    return StartRun{state.run + 1};
  }
  if (state.phase == RunPhase::paused && random_.chance(0.7)) {
    return SetPhase{state.run, RunPhase::running};
  }
  const LinkId link{static_cast<uint32_t>(random_.below(config_.detector.links()))};
  const LinkRange all_links{LinkId{0}, LinkId{config_.detector.links()}};
  Reconfigure other_selection{checksum_of(config_.source), configured_by(config_)};
  other_selection.next.selection.seed += state.counts.accepted;
  return random_.one_of<Action>(
      {other_selection, RollRun{state.run + 1}, RollRun{state.run + 1}, SetPhase{state.run, RunPhase::paused},
       SetPhase{state.run, RunPhase::stopped}, SetExcluded{{link, link + 1}, true},
       SetExcluded{all_links, false},
       ReleaseRun{RunNumber{static_cast<uint32_t>(random_.between(1, state.run.value))},
                  state.lineage.position({})}});
}

/// Reads a few triggers, mostly of the newest, which are the ones that a takeover could undo.
void Workload::read() {
  const LogState& state = trial_.ledger.state();
  if (trial_.reader.idle() && state.run.value > 0) {
    const uint64_t first =
        1 + (random_.chance(0.7) ? state.counts.saved - std::min<uint64_t>(state.counts.saved, 5)
                                 : random_.below(state.counts.accepted + 1));
    RecordQuery query;
    query.numbers.add({first, first + 20});
    trial_.read(state.run, query);
  }
}

}  // namespace pluck::sim
