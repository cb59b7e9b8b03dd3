#include "trigger/control/departures.h"

#include "log/unfinished.h"
#include "trigger/model/budget.h"

namespace pluck {

void Departures::begin(Peer peer, uint64_t tag, const Depart& depart) {
  const LogState& state = log_.state();
  std::erase_if(departures_, [&](const Departure& earlier) { return earlier.peer == peer; });
  departures_.push_back(
      {peer, tag, depart.modules, trigger_id(state.run, state.counts.accepted), log_.after_commit()});
  close_modules();
}

void Departures::close_modules() {
  is_closed_.assign(is_closed_.size(), false);
  for (const Departure& departure : departures_) {
    for (const ModuleId module : departure.modules) {
      if (module.value < is_closed_.size()) {
        is_closed_[module.value] = true;
      }
    }
  }
}

/// A trigger that waits only for a node of other modules keeps no host from its maintenance.
bool Departures::is_needed(Departure& departure, const ParkedDrafts& parked) {
  for (Budget budget; !budget.is_spent(); budget.spend(1 + departure.modules.size())) {
    const UnsavedTriggers::Found next = unsaved_.after(departure.passed);
    if (!next || next->id > departure.last_accepted) {
      return false;
    }
    const Draft* const draft = parked.find(next.entry->rows.batch(), next.place);
    if (draft == nullptr || std::ranges::any_of(departure.modules, [&](ModuleId module) {
          return draft->links->overlaps(context_.config.detector.links_of(module));
        })) {
      break;
    }
    departure.passed = next->id;
    departure.mark = log_.after_commit();  // Of its interim record.
  }
  return true;
}

void Departures::step(const ParkedDrafts& parked) {
  const auto has_left = [&](const Departure& departure) { return !context_.world.is_open(departure.peer); };
  if (std::erase_if(departures_, has_left) > 0) {
    close_modules();
  }
  for (Departure& departure : departures_) {
    // A host without a dump's links may have the disks that it goes to, or the leader that holds those back.
    if (departure.tag && !is_needed(departure, parked) && log_.has_reached(departure.mark) &&
        Unfinished(log_.committed_state()).unwritten_dumps == 0) {
      context_.world.send(departure.peer, CommandDone{.tag = *departure.tag,
                                                      .commands = log_.committed_state().commands.count});
      departure.tag.reset();
    }
  }
}

}  // namespace pluck
