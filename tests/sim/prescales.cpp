#include "sim/prescales.h"

#include "sim/trial.h"
#include "trigger/sequencer/intake/menu.h"

namespace pluck::sim {
namespace {

bool takes(const std::vector<TypePrescale>& prescales, const Decision& decision) {
  Menu menu({});
  menu.set_prescales(prescales);
  return decision.dump || menu.line_of(decision.type).takes(DecisionId::of(decision));
}

ConfigSource source_with(const Config& config, std::string_view table) {
  return table.empty() ? config.source : ConfigSource{fmt::format("[admission]\nprescales = {}\n", table)};
}

}  // namespace

bool may_be_prescaled(const Attempt& attempt, const Ledger& ledger) {
  std::vector<TypePrescale> held;
  for (const LoggedPage& page : ledger.pages()) {
    for (const RunEvent& event : page.events) {
      const auto* change = std::get_if<PrescalesChanged>(&event.what);
      if (change != nullptr || std::holds_alternative<RunStarted>(event.what)) {
        if (page.committed_at >= attempt.sent_at && !takes(held, attempt.decision)) {
          return true;
        }
        held = change != nullptr ? change->prescales : std::vector<TypePrescale>();
      }
    }
  }
  return !takes(held, attempt.decision);
}

void require_triggers_to_fit_prescales(Trial& trial) {
  std::map<TriggerId, std::vector<TypePrescale>> from;
  for (const LoggedPage& page : trial.ledger.pages()) {
    for (const RunEvent& event : page.events) {
      if (const auto* change = std::get_if<PrescalesChanged>(&event.what)) {
        from[trigger_id(event.run, change->next_number)] = change->prescales;
      }
    }
  }
  for (const auto& [id, trigger] : trial.ledger.triggers()) {
    if (auto held = from.upper_bound(id); held != from.begin() && run_of((--held)->first) == run_of(id)) {
      trial.findings.require(takes(held->second, trigger.accepted.decision), "prescales",
                             "{} is not among those that its prescale takes", name_of(id));
    }
  }
}

Reconfigure applying_prescales(const Config& config, std::string_view from, std::string_view to) {
  Reconfigure command{checksum_of(source_with(config, from)), configured_by(config)};
  command.next.source = source_with(config, to);
  return command;
}

void keep_changing_prescales(Trial& trial, const Lifetime& lifetime) {
  SimRandom& random = trial.loop.random();
  trial.loop.after(random.between(0s, 700ms), lifetime.guard([&] {
    const auto table = [&] { return random.one_of<std::string_view>({"", "{}", "{beam = 7}"}); };
    const std::string_view from = table();
    trial.command(applying_prescales(trial.config, from, table()));
    keep_changing_prescales(trial, lifetime);
  }));
}

}  // namespace pluck::sim
