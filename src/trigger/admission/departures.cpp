#include "trigger/admission/departures.h"

#include "log/unfinished.h"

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

void Departures::step() {
  const auto has_left = [&](const Departure& departure) { return !context_.world.is_open(departure.peer); };
  if (std::erase_if(departures_, has_left) > 0) {
    close_modules();
  }
  for (Departure& departure : departures_) {
    const Trigger* const oldest = unsaved_.first();
    // A host without a dump's links may have the disks that it goes to, or the leader that holds those back.
    if (departure.tag && log_.has_reached(departure.mark) &&
        Unfinished(log_.committed_state()).unwritten_dumps == 0 &&
        (oldest == nullptr || oldest->id > departure.last_accepted)) {
      context_.world.send(departure.peer, CommandDone{.tag = *departure.tag,
                                                      .commands = log_.committed_state().commands.count});
      departure.tag.reset();
    }
  }
}

}  // namespace pluck
